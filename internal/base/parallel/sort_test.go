package parallel

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortGivesOneOrderOnAnyNumberOfThreads(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for threads := range 8 {
		list := make([]int, r.IntN(100_000))
		for i := range list {
			list[i] = r.IntN(30_000)
		}
		want := slices.Sorted(slices.Values(list))
		sortOn(threads, list, cmp.Compare[int])
		if !slices.Equal(list, want) {
			t.Errorf("%d threads do not sort %d numbers", threads, len(list))
		}
	}
}
