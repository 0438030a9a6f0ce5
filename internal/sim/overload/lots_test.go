package overload_test

import (
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
)

// Whatever the pace, a fetch is defeated as often as its risk says, and no more often after one that was.
func TestLotsDefeatEachFetchByItselfWithTheChanceGiven(t *testing.T) {
	const resolvers, fetches = 200, 10_000
	for _, chance := range []float64{0.002, 0.031, 0.032, 0.4} {
		for _, gaps := range [][2]int64{{1, 1}, {300, 300}, {300, 302}, {3600, 5}} {
			pace, period := gaps[0], gaps[1]
			missed := overload.Share(chance * float64(overload.All))
			var defeats, pairs float64
			for i := range uint64(resolvers) {
				lots, last := overload.Lots{Key: draw.NewKey(i, nil), Pace: pace}, false
				for n := range int64(fetches) {
					defeated := !lots.Spare(int64(i)+n*period, missed)
					if defeated {
						defeats++
					}
					if defeated && last {
						pairs++
					}
					last = defeated
				}
			}
			for _, count := range [][2]float64{{defeats, chance}, {pairs, chance * chance}} {
				if got, want := count[0], count[1]*resolvers*fetches; math.Abs(got-want) > 4*math.Sqrt(want) {
					t.Errorf("chance %v, pace %d, period %d: got %v, want about %.0f", chance, pace, period, got, want)
				}
			}
		}
	}
}
