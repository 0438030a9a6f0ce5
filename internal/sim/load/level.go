package load

import "slices"

// Nearly every window is far below the threshold, and its columns would make up
// most of a result. So each reading is allowed a part of the threshold, by its
// share of the resolvers. A window whose bound stays within that allowance is
// sent as one number, its level, which counts in every column.
//
// The levels of all readings come to half the threshold at most. The other half
// is for the readings that had to keep their columns.
const (
	allowedShare = 0.5
	// leastAllowance is about what the fullest columns of a handful of resolvers come to.
	leastAllowance = 4
)

// Allow lets Compact level the quiet windows of a reading, which is of a share of all resolvers.
func (l *Layout) Allow(r Reading, share float64) {
	for lane := range r {
		r[lane].Allowance = allowedShare * share * float64(l.lanes[lane].notable)
	}
}

// level replaces the columns of each quiet window by a level.
func (r *LaneReading) level() {
	if r.Allowance < leastAllowance || len(r.Bounds) == 0 {
		return
	}
	kept, keptLast := Rows{}, true
	for w := range r.windows() {
		level := r.Levels[w.index] + int64(slices.Max(w.singles))
		for _, fullest := range w.fullest {
			level += int64(fullest)
		}
		keep := float64(level) > r.Allowance
		if !keep {
			r.Levels[w.index] = level
		}
		for _, key := range w.changed {
			if key.Period == 0 && keep || key.Period > 0 && keptLast {
				kept[key] = r.Bounds[key]
			}
		}
		// A period's row is a change from the window before. So all series leave
		// the columns where a quiet time starts, and come back where it ends.
		if keep != keptLast {
			for period, columns := range w.running {
				if !keep {
					columns = negated(columns)
				}
				if part := packDense(columns); part != nil {
					key := RowKey{w.index, period}
					kept[key] = append(kept[key], part)
				}
			}
		}
		keptLast = keep
	}
	r.Bounds = kept
}

func negated(columns []int32) []int32 {
	opposite := make([]int32, len(columns))
	for i, n := range columns {
		opposite[i] = -n
	}
	return opposite
}
