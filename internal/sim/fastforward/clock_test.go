package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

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
