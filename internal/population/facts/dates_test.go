package facts

import (
	"math/rand/v2"
	"testing"
)

func TestDatesHaveOneFormHoweverTheyWereGathered(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var dates Dates
	moments := map[int64]bool{}
	for range 2000 {
		first, adds := (r.Int64N(40)-5)*day+r.Int64N(2)*3600, r.IntN(2) == 0
		last := first + r.Int64N(5)*day
		other := (r.Int64N(40)-5)*day + r.Int64N(3)*3600
		if change := daily(first, last).with(on(other)); adds {
			dates = dates.with(change)
		} else {
			dates = dates.without(change)
		}
		for at := first; at <= last; at += day {
			moments[at] = adds
		}
		moments[other] = adds
		want, latest := Dates(""), noDate
		for at, has := range moments {
			if has {
				want, latest = want.with(on(at)), max(latest, at)
			}
		}
		if dates != want || dates.Last() != latest {
			t.Fatalf("got %v, want %v", dates.appendRuns(nil), want.appendRuns(nil))
		}
	}
}
