package fastforward_test

import (
	"math/rand/v2"
	"regexp"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

var validity, loss = regexp.MustCompile(`signature_validity: \w+`), regexp.MustCompile(`loss: \d+%`)

// hurriedCase has signatures with less than a TTL left when they are replaced, and little loss.
func hurriedCase(t *testing.T, seed uint64) populationtest.Case {
	c := populationtest.Brief(seed, 24)
	if seed%5 == 0 {
		c = populationtest.Watched(seed, 24)
	}
	p, _ := c.Load(t)
	left := 1 + rand.New(rand.NewPCG(seed, 5011)).Int64N(p.Zone.DNSKEYTTL)
	c.Plan = validity.ReplaceAllString(c.Plan, "signature_validity: "+input.FormatDuration(p.Zone.ResignEvery+left))
	c.Groups = loss.ReplaceAllString(c.Groups, "loss: 0%")
	return c.Recent()
}

func TestCoastingInAHurryChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var landings atomic.Int64
	parallel.For(int(*cases/4), func(n int) {
		seed := *firstCase + uint64(n)
		c := hurriedCase(t, seed)
		work, err := compare(t, c, seed)
		if err != nil {
			t.Errorf("case %d: %v\n%s", seed, err, c.Plan)
		}
		landings.Add(work.secondStarts)
	})
	t.Logf("%d hurried resolvers landed", landings.Load())
	if *cases >= 100 && landings.Load() < int64(*cases/4) {
		t.Error("too few for this test to mean anything")
	}
}

// Here the first probe after a mend fails, and is tried again after a time that hurry has set.
func TestAHurriedResolverLandsBeforeItsMend(t *testing.T) {
	const seed = 506
	if _, err := compare(t, hurriedCase(t, seed), seed); err != nil {
		t.Error(err)
	}
}
