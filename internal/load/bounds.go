package load

import (
	"slices"

	"halvard.example/rollcall/internal/root"
)

// Bounds prove a lane's load low without counting its seconds.
//
// Time is cut into windows of about three days. Two series of one period can
// meet only if they are at the same point of it, so each period has a row of
// columns in each window, and a series counts in one column of every window that
// it touches. That takes two writes, however long the series is: one where it
// starts and one after it ends. Single attempts count in the column of their
// time. No second of a window has more attempts than the sum of each row's
// fullest column.
const (
	windowBits   = 18
	leastColumns = 64
	mostColumns  = 1 << 13
)

func (l *Layout) windows() int { return int(l.world.End>>windowBits) + 2 }

func (m *laneMeter) bound(windows int, first, period, count int64) {
	window, columns := first>>windowBits, m.layout.columns
	if count == 1 {
		column := first & (1<<windowBits - 1) * int64(columns) >> windowBits
		rowsOf(&m.bounds, 0, windows)[window].add(int(column), columns, 1)
		return
	}
	column := int64(uint32(first) % uint32(period))
	if period > int64(columns) {
		column = column * int64(columns) / period
	}
	rows := rowsOf(&m.bounds, period, windows)
	rows[window].add(int(column), columns, 1)
	rows[(first+(count-1)*period)>>windowBits+1].add(int(column), columns, -1)
}

// suspects returns the windows in which some second may be above the lane's threshold.
func (l *Layout) suspects(lane laneLayout, bounds Rows) (spans []root.Span, highest int64) {
	type running struct {
		columns []int32
		fullest int64
	}
	periods := map[int64]*running{}
	keys := bounds.inOrder()
	for window := range int32(l.windows() - 1) {
		delete(periods, 0) // single attempts do not carry over
		for ; len(keys) > 0 && keys[0].Stretch == window; keys = keys[1:] {
			p := periods[keys[0].Period]
			if p == nil {
				p = &running{columns: make([]int32, lane.columns)}
				periods[keys[0].Period] = p
			}
			addPacked(p.columns, bounds[keys[0]])
			p.fullest = int64(slices.Max(p.columns))
		}
		var bound int64
		for _, p := range periods {
			bound += p.fullest
		}
		if from := int64(window) << windowBits; bound > lane.threshold {
			spans = append(spans, root.Span{From: from, To: min(from+1<<windowBits, l.world.End)})
			highest = max(highest, bound)
		}
	}
	return root.Merge(spans), highest
}
