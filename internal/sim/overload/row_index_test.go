package overload

import (
	"math/rand/v2"
	"testing"
)

func TestTheIndexFindsTheRowOfEverySecond(t *testing.T) {
	for seed := range uint64(100) {
		r, from := rand.New(rand.NewPCG(seed, 0)), []int32{0}
		for range r.IntN(10) {
			gap := int32(1) << r.IntN(14)
			for range r.IntN(1 + min(200, 20_000/int(gap))) {
				from = append(from, from[len(from)-1]+1+r.Int32N(gap))
			}
		}
		index, want := newRowIndex(from), 0
		for second := range from[len(from)-1] + 5000 {
			if want+1 < len(from) && from[want+1] == second {
				want++
			}
			if got := index.find(int64(second)); got != want {
				t.Fatalf("seed %d: second %d is in row %d, not %d", seed, second, want, got)
			}
		}
	}
}
