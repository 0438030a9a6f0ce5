package load

import (
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/keyset"
)

// Few series are added try by try, and many of one period by a sweep.
func TestACountHasTheTriesOfEachSecond(t *testing.T) {
	var agenda Agenda
	var count Count
	for _, series := range []int{3000, 3, 100, 40_000} {
		random := rand.New(rand.NewPCG(uint64(series), 4))
		span := keyset.Span{From: -random.Int64N(tileCells), To: tileCells + random.Int64N(tileCells)}
		agenda.Reset(span)
		want := make([]Traffic, span.To-span.From)
		for range series {
			tries := Tries{
				First: random.Int32N(4*tileCells) - 2*tileCells, Period: []int32{0, 300, 3600, 50_001}[random.IntN(4)],
				Weight: random.Uint32N(9), Way: 1 + Way(random.IntN(3)),
			}
			tries.Last = tries.First + tries.Period*random.Int32N(1000)
			agenda.Add(&tries, 2)
			for at := int64(tries.First); at <= int64(tries.Last); at += int64(max(tries.Period, 1)) {
				if span.Contains(at) {
					want[at-span.From][tries.Way-1] += 2 * Rate(tries.Weight)
				}
			}
		}
		for every := 1; every <= 3; every++ {
			left := len(want)
			for first := range every {
				for tile := range count.Tiles(&agenda, first, every) {
					compareTile(t, &count, tile.From, want[tile.From-span.From:tile.To-span.From])
					left -= int(tile.To - tile.From)
				}
			}
			if left != 0 {
				t.Errorf("%d seconds are in no tile", left)
			}
		}
	}
}

func compareTile(t *testing.T, count *Count, from int64, seconds []Traffic) {
	t.Helper()
	for i, want := range seconds {
		now := from + int64(i)
		peak, _ := count.Page(now)
		for way, page := range count.Seconds(now) {
			if got := page[now&(PageSeconds-1)]; got != want[way] || got > peak[way] {
				t.Fatalf("second %d has %d by way %d, in a page whose peak is %d, want %d", now, got, way+1, peak[way], want[way])
			}
		}
	}
}
