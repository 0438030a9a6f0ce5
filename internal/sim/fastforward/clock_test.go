package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

const mendedClocks = `
groups:
  - {name: g, count: 30, owner: o, restarts: [{mean_gap: 6d}],
      software: {mix: [{share: 50%, value: bind}, {share: 30%, value: unbound}, {share: 20%, value: knot}]},
      anchors: {mix: [{share: 70%, value: [K1]}, {share: 30%, value: [K1, K2]}]}}
mends:
`

func TestSkippingPastMendsOfAClockChangesNothing(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	offsets := []int{0, 0, 0, 2, 10, 25, 400, -3, -400}
	for n := range *cases/100 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 5011))
		c := populationtest.Case{
			Plan: fmt.Sprintf(leftovers, 21*24, 10*24, 0), Groups: mendedClocks, Inventory: "id,users\nrow0,1\n",
		}
		for hour := random.IntN(200) - 100; hour < 39*24; hour += 1 + random.IntN(400) {
			c.Groups += fmt.Sprintf("  - {owners: [o], from: %dh, clock_offset: %dd}\n",
				hour, offsets[random.IntN(len(offsets))])
		}
		if _, err := compare(t, c, seed); err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c.Groups)
		}
	}
}

// A Knot cache without the new key offers each set that the root has replaced.
const unsetClocks = `
groups:
  - {name: cache, count: 3, software: %s, updates: %s, offline: [{mean_gap: 15d, for: 2h}]}
  - {name: box, count: 12, software: %s, updates: package, upstream: %s, restarts: [{mean_gap: 1d}],
      installs: [{at: {uniform: [0d, 30d]}, anchors: [K1, K2]}], offline: [{mean_gap: 10d, for: 5m}],
      clock_offset: {uniform: [-400d, -5d]}, clock_set_after: {lognormal: {median: 5m, sigma: 2.5}}}
`

func TestClocksThatAreSetAfterEachStartTakeEdges(t *testing.T) {
	var steps, edges int64
	for n := range *cases/60 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 5905))
		oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
		c := populationtest.Case{
			Plan: fmt.Sprintf(leftovers, 72+random.IntN(400), 24+random.IntN(48), 0), Inventory: "id,users\nrow0,1\n",
			Groups: fmt.Sprintf(unsetClocks, oneOf("knot", "knot", "unbound", "bind"), oneOf("manual", "automatic"),
				oneOf("dnsmasq", "resolved", "unbound", "bind", "knot", "powerdns"),
				oneOf("null", "cache", "[cache, cache]")),
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c)
		}
		steps, edges = steps+work.steps, edges+work.edges
	}
	t.Logf("%d steps, of which %d took an edge", steps, edges)
	if *cases >= 300 && edges < steps/3 {
		t.Error("the rules played too many")
	}
}
