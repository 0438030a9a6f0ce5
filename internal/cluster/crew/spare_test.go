package crew_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halvard.example/rollcall/internal/sim/load"
)

const withSpares = 13

func TestSparesHideStallsAndALossAltogether(t *testing.T) {
	var usual time.Duration
	inTheatre(t, withSpares, func(_ *testing.T, th *theatre) { usual = th.mustPerform(calm) })
	inTheatre(t, withSpares, func(t *testing.T, th *theatre) {
		th.offer(withSpares, 2*withSpares-1)
		took := th.mustPerform(func(frontier int64) {
			clear(th.slowness)
			th.slowness[fmt.Sprint(1+frontier%6)] = 4
			switch frontier {
			case exchanges / 4:
				th.mishap["7"] = gone
			case exchanges / 2:
				th.slowness["8"] = frozen
			}
		})
		if took > usual+roundTrip || th.castings != 2*(withSpares-1) {
			t.Errorf("it took %v for %v, and %d castings", took, usual, th.castings)
		}
	})
}

// Copies stall, die and differ, and gatherers die too.
func TestOnlyOneCopysAnswersCountWhateverHappens(t *testing.T) {
	for seed := range *stories / 4 {
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		workers := 3 + random.IntN(24)
		inTheatre(t, workers, func(_ *testing.T, th *theatre) {
			th.offer(workers, 2*workers)
			th.gatherersLife = func() time.Duration { return time.Duration(1+random.IntN(600)) * time.Millisecond }
			anybody := func() string { return fmt.Sprint(1 + random.IntN(2*workers)) }
			th.mustPerform(func(int64) {
				clear(th.slowness)
				clear(th.quirks)
				for range workers / 2 {
					th.slowness[anybody()] = 1 + 5*random.Float64()
				}
				switch random.IntN(8) {
				case 0:
					th.mishap[anybody()] = gone
				case 1, 2:
					th.quirks[anybody()] = load.Rate(1 + random.IntN(99))
				}
			})
		})
	}
}
