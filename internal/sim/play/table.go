package play

import (
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/troupe"
)

// A table holds some traffic for each second of a page. It costs little if it has few ways, or few seconds.
type table struct {
	// The seconds that are not used have none.
	used load.Seconds
	// Most ways never have any, and share noCells.
	ways [load.OverBoth]*cells
}

type cells [load.PageSeconds]load.Rate

var noCells cells

func newTable() table { return table{ways: [...]*cells{&noCells, &noCells, &noCells}} }

// of returns a way's cells, which are about to change.
func (t *table) of(way load.Way) *cells {
	if t.ways[way-1] == &noCells {
		t.ways[way-1] = &memory.Fresh[cells](1)[0]
	}
	return t.ways[way-1]
}

// at returns a second's, by its way.
func (t *table) at(second int64) (udp, tcp, both load.Rate) {
	second &= load.PageSeconds - 1
	return t.ways[load.OverUDP-1][second], t.ways[load.OverTCP-1][second], t.ways[load.OverBoth-1][second]
}

// addTo does so with a second's.
func (t *table) addTo(sum *load.Traffic, second int64) {
	for way, cells := range &t.ways {
		sum[way] += cells[second&(load.PageSeconds-1)]
	}
}

// add takes the first of some points, and those that follow it and are beside it, each so many seconds later. It
// returns their number and their sum, and the second of the earliest.
func (t *table) add(points []troupe.Point, later int64) (count int, sum load.Rate, earliest int32) {
	first := points[0]
	cells, earliest := t.of(first.Way()), first.At
	for ; count < len(points) && points[count].IsBeside(first); count++ {
		p := &points[count]
		earliest, sum = min(earliest, p.At), sum+p.Amount
		if at := int64(p.At)&(load.PageSeconds-1) + later; uint64(at) < load.PageSeconds {
			cells[at] += p.Amount
			t.used.Add(at)
		}
	}
	return count, sum, earliest
}

// isSparse reports whether it is quicker to go to each second that is used than through all.
func (t *table) isSparse() bool { return t.used.Count(0, load.PageSeconds) < load.PageSeconds/6 }

// fetch brings near the cells of a sparse one, from one second up to another, so that the waits for those overlap.
// The caller must keep the result.
func (t *table) fetch(from, to int64) (sum load.Rate) {
	if t.isSparse() {
		for at := range t.used.Each(from, to) {
			udp, tcp, both := t.at(at)
			sum += udp + tcp + both
		}
	}
	return sum
}

// clear does so from a second on.
func (t *table) clear(from int64) {
	sparse := t.isSparse()
	for _, cells := range t.ways {
		switch {
		case cells == &noCells:
		case sparse:
			for at := range t.used.Each(from, load.PageSeconds) {
				cells[at] = 0
			}
		default:
			clear(cells[from:])
		}
	}
	t.used.Clear(from, load.PageSeconds)
}
