package load

import (
	"iter"
	"slices"

	"halvard.example/rollcall/keyset"
)

// Bounds prove a lane's load low without counting its seconds.
//
// Time is cut into windows of about six days. Two series of one period can
// meet only if they are at the same point of it, so each period has a row of
// columns in each window, and a series counts in one column of every window that
// it touches. That takes two writes, however long the series is: one where it
// starts and one after it ends. Single attempts count in the column of their
// time. No second has more attempts than that column and the fullest column
// of each period together.
const (
	windowBits   = 19
	leastColumns = 64
	mostColumns  = 1 << 13
)

func (l *Layout) windows() int { return int(l.world.End>>windowBits) + 2 }

func bound(rows []row, columns int, t Track) {
	if t.period == 0 {
		for _, s := range t.series {
			rows[s.first()>>windowBits].add(int(s.first()&(1<<windowBits-1))*columns>>windowBits, columns, 1)
		}
		return
	}
	period, scale := uint32(t.period), min(int64(columns)<<32/t.period, 1<<32)
	for _, s := range t.series {
		column := int(int64(uint32(s.first())%period) * scale >> 32)
		rows[s.first()>>windowBits].add(column, columns, 1)
		rows[s.last(t.period)>>windowBits+1].add(column, columns, -1)
	}
}

// window is the columns of one window.
type window struct {
	index   int32
	singles []int32
	// running holds the columns of each period, and fullest the most in any of them.
	running map[int64][]int32
	fullest map[int64]int32
	// changed names the rows that the window has.
	changed []RowKey
}

// windows unpacks one window after another into the same place.
func (r *LaneReading) windows() iter.Seq[*window] {
	return func(yield func(*window) bool) {
		w := &window{singles: make([]int32, r.Columns), running: map[int64][]int32{}, fullest: map[int64]int32{}}
		for keys := r.Bounds.inOrder(); int(w.index) < len(r.Levels); w.index++ {
			clear(w.singles)
			for w.changed = w.changed[:0]; len(keys) > 0 && keys[0].Stretch == w.index; keys = keys[1:] {
				w.add(keys[0], r.Bounds[keys[0]])
			}
			if !yield(w) {
				return
			}
		}
	}
}

func (w *window) add(key RowKey, parts [][]byte) {
	w.changed = append(w.changed, key)
	if key.Period == 0 {
		addPacked(w.singles, parts)
		return
	}
	if w.running[key.Period] == nil {
		w.running[key.Period] = make([]int32, len(w.singles))
	}
	addPacked(w.running[key.Period], parts)
	w.fullest[key.Period] = slices.Max(w.running[key.Period])
}

// suspects returns the times in which some second may be above the lane's threshold, and the highest bound.
func (l *Layout) suspects(lane laneLayout, r *LaneReading) (spans []keyset.Span, highest int64) {
	for w := range r.windows() {
		throughout := lane.signal(int32(r.Levels[w.index]))
		for _, fullest := range w.fullest {
			throughout += lane.signal(fullest)
		}
		width := int64(1 << windowBits / len(w.singles))
		for column, attempts := range w.singles {
			from := int64(w.index)<<windowBits + int64(column)*width
			if bound := throughout + lane.signal(attempts); bound > lane.threshold && from < l.world.End {
				spans, highest = Extend(spans, keyset.Span{From: from, To: min(from+width, l.world.End)}), max(highest, bound)
			}
		}
	}
	return closeGaps(spans), highest
}

func (l laneLayout) signal(attempts int32) int64 {
	if attempts <= l.noise {
		return 0
	}
	return int64(attempts)
}

// closeGaps joins spans that lie close together. A series costs a census as much for a short span as for a long one.
func closeGaps(spans []keyset.Span) []keyset.Span {
	const near = 1 << pageBits
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.From-joined[last].To < near {
			joined[last].To = span.To
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}
