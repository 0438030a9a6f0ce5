package analysis

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/parallel"
)

func TestEachLaneCountsAllItsItemsInOrder(t *testing.T) {
	const shards, each = 500, 100
	var got, want [lanes][]int
	s := sorter[int]{
		laneOf: func(item *int) int { return *item % lanes },
		count:  func(lane int, item *int) { got[lane] = append(got[lane], *item) },
	}
	err := s.inOrder(t.Context(), shards, func(number int) (parallel.Commit, error) {
		return s.prepare(func(room []int) ([]int, error) {
			for i := range each {
				room = append(room, number*each+i)
			}
			return room, nil
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	for item := range shards * each {
		want[item%lanes] = append(want[item%lanes], item)
	}
	for lane := range lanes {
		if !slices.Equal(got[lane], want[lane]) {
			t.Errorf("lane %d counted %d items, or not its %d in order", lane, len(got[lane]), len(want[lane]))
		}
	}
}
