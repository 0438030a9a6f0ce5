package memory_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/memory"
)

func TestALengthenedListKeepsItsElementsAndItsRoom(t *testing.T) {
	const longest = 100
	random := rand.New(rand.NewPCG(1, 0))
	var list, room, want []int
	for i := range 1000 {
		length := random.IntN(longest)
		list = memory.Lengthen(list, &room, length)
		want = append(want, make([]int, max(length-len(want), 0))...)
		if !slices.Equal(list, want) || len(room) > 2*longest {
			t.Fatalf("step %d: %v in a room of %d, want %v", i, list, len(room), want)
		}
		for k := range list {
			list[k], want[k] = i+k, i+k
		}
		gone := random.IntN(len(list) + 1)
		list, want = list[gone:], want[gone:]
	}
}
