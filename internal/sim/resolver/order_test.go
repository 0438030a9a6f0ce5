package resolver_test

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

var (
	orderCases     = flag.Int("order-cases", 40, "random cases in which to reorder every list of upstreams")
	firstOrderCase = flag.Uint64("first-order-case", 1, "seed of the first of those")
)

const anUpstream = `cache\d|\{zipf: \{among: [^}]*\}\}`

var (
	upstreamItem = regexp.MustCompile(anUpstream)
	upstreamList = regexp.MustCompile(`\[(` + anUpstream + `)(, (` + anUpstream + `))+\]`)
)

func TestReorderingUpstreamsChangesNoRecord(t *testing.T) {
	var reordered atomic.Int64
	parallel.For(*orderCases, func(n int) {
		seed := *firstOrderCase + uint64(n)
		c, random := populationtest.Brief(seed, 12).Recent(), rand.New(rand.NewPCG(seed, 1034))
		other := c
		other.Groups = upstreamList.ReplaceAllStringFunc(c.Groups, func(list string) string {
			items := upstreamItem.FindAllString(list, -1)
			for i := 1; i < len(items); i++ { // No item keeps its place.
				j := random.IntN(i)
				items[i], items[j] = items[j], items[i]
			}
			return "[" + strings.Join(items, ", ") + "]"
		})
		if other == c {
			return
		}
		reordered.Add(1)
		got := recordsOf(t, other, seed)
		for i, want := range recordsOf(t, c, seed) {
			if !slices.Equal(got[i], want) {
				t.Errorf("case %d, resolver %d:\nas written %+v\nreordered  %+v", seed, i, want, got[i])
			}
		}
	})
	t.Logf("%d of %d cases had a list to reorder", reordered.Load(), *orderCases)
	if reordered.Load() < int64(*orderCases)/3 {
		t.Error("too few for this test to mean anything")
	}
}

func recordsOf(t *testing.T, c populationtest.Case, seed uint64) [][]verdict.Record {
	p, pop := c.Load(t)
	timeline := must.Have(keyset.Build(p))
	roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, seed))
	return must.Have(reference.Rehearse(t.Context(), timeline, roster)).Records
}
