package load

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

const day = 24 * 3600

// Layout is how one rehearsal's load is measured. Every meter of it uses the same one.
type Layout struct {
	world *resolver.World
	lanes []laneLayout
	// days holds the start of each day, counted from the start of its phase, and then the plan's end.
	days []int64
	// dayByBlock holds the day in which each block of time starts.
	dayByBlock []int32
}

type laneLayout struct {
	// threshold is the load above which a second must be counted singly.
	threshold int64
	// notable is the threshold too, except that a sample must also show where the whole would pass it.
	notable int64
	columns int
	// noise is the most in a column that counts as nothing. It is zero except for a sample.
	noise int32
}

const dayBlockBits = 14

// NewLayout chooses the resolution for each lane.
func NewLayout(w *resolver.World, resolvers int) *Layout {
	l := &Layout{world: w}
	for lane := range resolver.Lane(w.Lanes()) {
		l.lanes = append(l.lanes, newLaneLayout(w, lane, int64(resolvers)))
	}
	for _, phase := range w.Phases {
		for at := phase.From; at < phase.To; at += day {
			l.days = append(l.days, at)
		}
	}
	l.days = append(l.days, w.End, keyset.Never)
	for at := int64(0); at <= w.End; at += 1 << dayBlockBits {
		next, _ := slices.BinarySearch(l.days, at+1)
		l.dayByBlock = append(l.dayByBlock, int32(next-1))
	}
	return l
}

func newLaneLayout(w *resolver.World, lane resolver.Lane, resolvers int64) laneLayout {
	// A second is notable if it has a thirty-second of a site's resolvers in it, even with capacity to spare.
	const notableShare, leastNotable = 32, 20
	home := resolvers * w.Sites[lane.Site()].Share / draw.Billion
	threshold := max(home/notableShare, leastNotable)
	if capacity := w.Capacity(lane); capacity > 0 {
		threshold = min(threshold, capacity)
	}
	// With this many columns, an even load fills about an eighth of the threshold.
	const headroom = 8
	wanted := headroom * max(home, resolvers/16) / threshold
	return laneLayout{threshold: threshold, notable: threshold, columns: min(max(1<<bits.Len64(uint64(wanted)), leastColumns), mostColumns)}
}

// Sampled returns the layout by which to read a survey of one resolver in so many.
// Its busy seconds are those that would half fill a lane. It proves nothing.
func (l *Layout) Sampled(oneIn int64) *Layout {
	sampled := *l
	sampled.lanes = slices.Clone(l.lanes)
	for lane := range resolver.Lane(len(l.lanes)) {
		threshold := l.world.Capacity(lane) / (2 * oneIn)
		sampled.lanes[lane].threshold, sampled.lanes[lane].noise = max(threshold, 1), int32(min(threshold, 1<<30))
		sampled.lanes[lane].notable = min(threshold, l.lanes[lane].threshold/oneIn)
	}
	return &sampled
}

// Threshold returns the load above which a lane's seconds are counted singly.
func (l *Layout) Threshold(lane resolver.Lane) int64 { return l.lanes[lane].threshold }
