package engine_test

import (
	"flag"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
)

var homeCases = flag.Uint64("home-cases", 10, "random inputs to judge with tallies by home and without")

func TestTalliesByHomeStandForThoseWhomNoDropReaches(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	left := 0
	for input := uint64(25); input < 25+*homeCases; input++ {
		p, people := populationtest.Brief(input, 60).Load(t)
		for kind, job := range []*engine.Job{stormyJob(input, 1), newJob(t, p, people, input)} {
			sites := [][]int{{0, 2}, {1, 2}, {0}}[input%3]
			records, further := job.SharesWithDrops(input, sites), job.SharesWithDrops(^input, sites)
			for _, phases := range []int{min(2, job.Phases()), job.Phases()} {
				spared, plain, homes := job.DecidedBothWays(t.Context(), records, further[:phases], phases/3)
				left += homes
				if !cmp.Equal(plain, spared) {
					t.Errorf("input %d of kind %d (-plain +spared):\n%s", input, kind, cmp.Diff(plain, spared))
				}
			}
		}
	}
	if left == 0 {
		t.Error("nobody was left out")
	}
}
