package up

import (
	"slices"
	"testing"
)

func TestACrowdStartsInBatches(t *testing.T) {
	for workers, want := range map[int][]int{0: {2}, 4: {6}, 9: {6, 4, 1}} {
		children := append([]*child{{role: "replica"}, {role: "coordinator"}},
			slices.Repeat([]*child{{role: "worker"}}, workers)...)
		var got []int
		for _, batch := range batches(children, 4) {
			got = append(got, len(batch))
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %d workers the batches have %v nodes, want %v", workers, got, want)
		}
	}
}
