package load

import (
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// Series returns how many series went into the bounds.
func (r Reading) Series() (n int64) {
	for lane := range r {
		n += r[lane].Series
	}
	return n
}

// Refine returns the columns that the bounds need, from those of one resolver in so many.
// It returns nil if the sample's own will do, or can get no finer.
func (l *Layout) Refine(sample Reading, oneIn int64) []int {
	const finest, headroom, longDoubt = 1 << 15, 4, 30 * day
	columns, foreseen := make([]int, len(sample)), l.Foresee(sample, oneIn, 0)
	sample.eachLane(func(lane resolver.Lane) {
		var highest int64
		for w := range sample[lane].windows() {
			highest = max(highest, w.spreadable())
		}
		wanted := headroom * oneIn * highest / l.lanes[lane].threshold
		columns[lane] = max(min(1<<bits.Len64(uint64(wanted)), finest), sample[lane].Columns)
		if columns[lane] == sample[lane].Columns && foreseen[lane:lane+1].Seconds() > longDoubt {
			columns[lane] = finest // The load comes in daily waves, which may be wider than such a column.
		}
	})
	for lane := range sample {
		if columns[lane] > sample[lane].Columns {
			return columns
		}
	}
	return nil
}

// spreadable returns the part of a window's count that more columns would thin out.
func (w *window) spreadable() int64 {
	sum := func(columns []int32) (n int64) {
		for _, count := range columns {
			n += int64(count)
		}
		return n
	}
	total := sum(w.singles)
	for period, columns := range w.running {
		if period > int64(len(columns)) {
			total += sum(columns)
		}
	}
	return total
}

// Foresee returns the times that the bounds of all resolvers will probably not clear, from those of one in so many.
// Each is widened by a margin.
func (l *Layout) Foresee(sample Reading, oneIn, margin int64) Spans {
	spans := make(Spans, len(sample))
	sample.eachLane(func(lane resolver.Lane) {
		doubtful := l.lanes[lane].threshold * 5 / 8 / oneIn
		for w := range sample[lane].windows() {
			throughout := sample[lane].Levels[w.index]
			for _, fullest := range w.fullest {
				throughout += beyondNoise(fullest)
			}
			width := int64(1 << windowBits / len(w.singles))
			for column, attempts := range w.singles {
				from := int64(w.index)<<windowBits + int64(column)*width
				if throughout+int64(attempts) > doubtful && throughout+beyondNoise(attempts) > doubtful && from < l.world.End {
					spans[lane] = Extend(spans[lane], keyset.Span{From: max(from-margin, 0), To: min(from+width+margin, l.world.End)})
				}
			}
		}
		spans[lane] = closeGaps(spans[lane])
	})
	return spans
}

// beyondNoise takes two standard deviations from a sample's count, since the highest of many is high by chance.
func beyondNoise(count int32) int64 {
	return max(int64(count)-2*int64(math.Sqrt(float64(count))), 0)
}
