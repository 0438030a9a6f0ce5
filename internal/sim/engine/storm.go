package engine

import (
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// mostSteps is where moving in step gives up, and leaves the rest to a gathering.
const mostSteps = 12000

// usualDeviations is how far a band reaches. A wider one costs bytes, and a narrower one rounds.
const usualDeviations = 3

// openWindow orders the first round for the seconds from the given one.
func (r *Rehearsal) openWindow(from int64) {
	r.last.deviations = usualDeviations
	r.orderStep(resolver.At(from, resolver.StageLife), false, &window{
		Span: keyset.Span{From: from, To: min(from+windowLength, r.last.watched.Hull().To)}, Sites: len(r.job.world.Sites),
		OneIn: max(4*int64(r.job.roster.Len())/r.job.mostTrees, 1),
	})
}

// orderForecast asks about the time up to the next second that is known to need a window.
func (r *Rehearsal) orderForecast(from int64) {
	const sampledPerLane = 64
	s, until := r.last, keyset.Never
	if i, _ := slices.BinarySearch(s.contested, from); i < len(s.contested) {
		until = s.contested[i]
	}
	smallest := keyset.Unlimited
	for lane, spans := range s.watched {
		if len(spans) > 0 {
			smallest = min(smallest, r.job.world.Capacity(resolver.Lane(lane)))
		}
	}
	if until == from {
		r.openWindow(from)
		return
	}
	until = min(until, s.watched.Hull().To)
	r.orderStep(resolver.At(from, resolver.StageLife), true, &window{Span: keyset.Span{From: from, To: until}, OneIn: max(smallest/sampledPerLane, 1)})
}

func (r *Rehearsal) orderStep(open resolver.Moment, forecast bool, w *window) {
	s := r.last
	if s.steps++; s.steps > mostSteps || open.Second() >= s.watched.Hull().To {
		r.adopt(s.watched.Clip(keyset.Span{To: open.Second()}), s.cutoffs)
		return
	}
	step := &stepOrders{Open: open, Settled: s.cutoffs.Encode(keyset.Span{To: keyset.Never}), Window: *w, Forecast: forecast}
	r.order(orders{Units: r.job.Shards(), Watched: s.watched, Step: step})
}

// acceptStep takes the cut-offs that a round has decided, and orders the next.
func (r *Rehearsal) acceptStep(done *stepOrders, found *stepFindings) {
	s, w := r.last, done.Window
	if done.Forecast {
		r.openWindow(r.firstCrowd(&w, found.Expected))
		return
	}
	w.To = found.Until
	reckoned := reckon(r.job.world, &w, found)
	reckoned.addCutoffs(s.cutoffs)
	switch open := reckoned.open(); {
	case open.Second() < w.To:
		if w.OneIn == 1 && open <= max(done.Open, resolver.At(w.From, resolver.StageUDP)) {
			s.deviations *= 2 // in the end a band holds every draw
		}
		r.orderStep(max(open, done.Open), false, reckoned.narrow(s.deviations, r.job.mostTrees))
	case s.overloadedSince(w.To - windowLength/16):
		r.openWindow(w.To)
	default:
		r.orderForecast(w.To)
	}
}

func (s *settlement) overloadedSince(second int64) bool {
	for _, cutoffs := range s.cutoffs {
		if len(cutoffs) > 0 && int64(cutoffs[len(cutoffs)-1].Second) >= second {
			return true
		}
	}
	return false
}

// firstCrowd returns the first second in which the expected attempts fill a good part of a watched lane, or the window's end.
func (r *Rehearsal) firstCrowd(w *window, expected []visit) int64 {
	const goodPart = 3
	first, attempts := w.To, map[visit]int64{}
	for _, v := range expected {
		if second := int64(v.Second); second < first {
			attempts[v] += w.OneIn
			if watched, _ := keyset.Within(r.last.watched[v.Lane], second); watched && goodPart*attempts[v] > r.job.world.Capacity(v.Lane) {
				first = second
			}
		}
	}
	return first
}
