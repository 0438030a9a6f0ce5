package troupe

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

func TestNoSecondHasMoreThanItsDialsShow(t *testing.T) {
	const seconds = 1 << 14
	random := rand.New(rand.NewPCG(1, 0))
	var all dials
	for round := range 200 {
		from := random.Int64N(2*keyset.MaxPast) - keyset.MaxPast
		span, periods := keyset.Span{From: from, To: from + seconds}, 1+random.Int32N(12)
		var sums [load.OverBoth][seconds]load.Rate
		for range 300 {
			tries := load.Tries{
				First: int32(from) + random.Int32N(seconds), Period: 7 * (1 + random.Int32N(periods)),
				Weight: random.Uint32N(100), Way: load.Way(1 + random.IntN(len(sums))),
			}
			tries.Last = tries.First + random.Int32N(seconds)
			for at := int64(tries.First); at <= min(int64(tries.Last), span.To-1); at += int64(tries.Period) {
				if at == int64(tries.First) && !all.add(&tries, span) {
					break
				}
				sums[tries.Way-1][at-from] += load.Rate(tries.Weight)
			}
		}
		most, _ := all.read(seconds)
		for way := range sums {
			peak := slices.Max(sums[way][:])
			if peak == 0 || most[way] < peak || periods == 1 && most[way] > 3*peak {
				t.Fatalf("round %d: the dials of way %d show %d, for a peak of %d", round, way+1, most[way], peak)
			}
		}
	}
}
