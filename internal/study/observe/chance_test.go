package observe

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFishersExactTest(t *testing.T) {
	for _, c := range []struct {
		k, n, otherK, otherN int64
		want                 float64
	}{
		{0, 4, 4, 4, 1.0 / 70},  // The lady tasting tea gets every cup right.
		{1, 4, 3, 4, 17.0 / 70}, // She gets three of four.
		{0, 1, 9, 9, 0.1},       // Nine resolvers that agree say little about a tenth.
		{2, 4, 2, 4, 1},
	} {
		if got := atMost(c.k, c.n, c.otherK, c.otherN); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// gapsIn counts the comparisons with a gap, among some of 100 days with 400 sources beside 2,000 resolvers.
func gapsIn(comparisons int, signalled, forecast float64) (found int) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int64, share float64) (hits int64) {
		for range n {
			if random.Float64() < share {
				hits++
			}
		}
		return hits
	}
	for range comparisons {
		c, holding := Comparison{Keys: []string{"K"}}, draw(2000, forecast)
		for range 100 {
			share := Share{Sources: draw(400, signalled), Least: holding, Most: holding}
			c.Days = append(c.Days, Day{Sources: 400, Resolvers: 2000, Keys: []Share{share}})
		}
		c.judge()
		if len(c.Gaps) > 0 {
			found++
		}
	}
	return found
}

func TestChanceAloneRarelyMakesAGap(t *testing.T) {
	if alarms := gapsIn(300, 0.9, 0.9); alarms > 3 {
		t.Errorf("%d of 300 comparisons of equal shares have a gap", alarms)
	}
	for _, signalled := range []float64{0.83, 0.96} {
		if found := gapsIn(50, signalled, 0.9); found != 50 {
			t.Errorf("%v against 0.9 is found in %d of 50 comparisons", signalled, found)
		}
	}
}
