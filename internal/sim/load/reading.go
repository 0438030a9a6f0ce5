package load

import (
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// Reading is what meters measured, by lane. Readings of different resolvers can be merged.
type Reading []LaneReading

// LaneReading is one lane of a Reading.
type LaneReading struct {
	Bounds, Census Rows
	// Columns is the length of a row of Bounds.
	Columns int
	// Levels holds each window's bound on the attempts that are no longer in Bounds, and Allowance the most that it may be.
	Levels    []int64
	Allowance float64
	Daily     []int64
	// Series is how many went into the bounds.
	Series int64
	// Background holds packed parts, like a row.
	Background [][]byte
}

// Merge adds another reading of the same survey.
func (r Reading) Merge(other Reading) {
	for lane := range other {
		r[lane].Bounds = r[lane].Bounds.with(other[lane].Bounds)
		r[lane].Census = r[lane].Census.with(other[lane].Census)
		r[lane].Background = append(r[lane].Background, other[lane].Background...)
		r[lane].Series += other[lane].Series
		r[lane].Allowance += other[lane].Allowance
		addEach(r[lane].Levels, other[lane].Levels)
		addEach(r[lane].Daily, other[lane].Daily)
	}
}

// Compact makes a merged reading smaller, to send it on.
func (r Reading) Compact() {
	r.eachLane(func(lane resolver.Lane) {
		r[lane].level()
		r[lane].Bounds.compact(r[lane].Columns)
		r[lane].Census.compact(1 << pageBits)
		if parts := r[lane].Background; len(parts) > manyParts {
			sum := NewBackground(plan.MaxLength)
			addPacked(sum, parts)
			r[lane].Background = [][]byte{packDense(sum)}
		}
	})
}

func (r Reading) eachLane(do func(resolver.Lane)) {
	parallel.For(len(r), func(lane int) { do(resolver.Lane(lane)) })
}

// Suspects returns the times that the bounds cannot clear, and whether a lane may be over its capacity in them.
func (l *Layout) Suspects(r Reading) (spans Spans, mayOverload bool) {
	spans, highest := make(Spans, len(r)), make([]int64, len(r))
	r.eachLane(func(lane resolver.Lane) { spans[lane], highest[lane] = l.suspects(l.lanes[lane], &r[lane]) })
	for lane := range resolver.Lane(len(r)) {
		mayOverload = mayOverload || highest[lane] > l.world.Capacity(lane)
	}
	return spans, mayOverload
}

// Busy holds each lane's seconds above its threshold, in order. It may be nil.
type Busy [][]Second

// Busy returns the busy seconds among those counted.
func (l *Layout) Busy(r Reading, counted Spans) Busy {
	busy := make(Busy, len(l.lanes))
	if !counted.Empty() {
		r.eachLane(func(lane resolver.Lane) {
			busy[lane] = l.busySeconds(lane, counted[lane], r[lane].Census)
		})
	}
	return busy
}

// With adds the busy seconds of a later census, in place of any that it has counted again.
func (b Busy) With(other Busy, counted Spans) Busy {
	if b == nil {
		return other
	}
	for lane, spans := range counted {
		if len(spans) > 0 {
			b[lane] = slices.DeleteFunc(b[lane], func(s Second) bool {
				again, _ := keyset.Within(spans, int64(s.At))
				return again
			})
			b[lane] = append(b[lane], other[lane]...)
			slices.SortFunc(b[lane], func(x, y Second) int { return int(x.At - y.At) })
		}
	}
	return b
}

// Daily returns a lane's attempts in each day of a phase.
func (l *Layout) Daily(r Reading, lane resolver.Lane, phase keyset.Span) []int64 {
	counts, daily := []int64{}, r[lane].Daily
	var rate int64
	for i := 0; l.days[i] < phase.To; i++ {
		if l.days[i] >= phase.From {
			counts = append(counts, (daily[2*i]+rate*(l.days[i+1]-l.days[i])+wholeAttempt/2)/wholeAttempt)
		}
		rate += daily[2*i+1]
	}
	return counts
}
