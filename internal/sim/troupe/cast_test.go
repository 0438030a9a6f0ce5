package troupe

import (
	"runtime"
	"testing"
)

func TestNoMoreCoresPlayThanThereAreThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	if some, all := PartsFor(16, 1<<21), PartsFor(32, 1<<21); some != 16 || all != 64 {
		t.Errorf("on 32 cores, 16 threads have %d parts, and 32 have %d", some, all)
	}
}

func TestEachPartGetsEachKindOfAPortion(t *testing.T) {
	const parts, portions = 8, 800
	var hands [][]role
	for i := range parts*portions + 3 {
		hands = append(hands, []role{{index: int32(i)}})
	}
	dealt := map[int32]bool{}
	for number := range parts {
		var kinds [parts]int
		for _, hand := range handsOf(hands, number, parts) {
			kinds[hand[0].index%parts]++
			if dealt[hand[0].index] {
				t.Fatalf("hand %d is dealt twice", hand[0].index)
			}
			dealt[hand[0].index] = true
		}
		for kind, count := range kinds {
			if count > 3*portions/parts/2 {
				t.Errorf("part %d has %d of the %d hands of kind %d", number, count, portions, kind)
			}
		}
	}
	if len(dealt) != len(hands) {
		t.Errorf("%d of %d hands are dealt", len(dealt), len(hands))
	}
}
