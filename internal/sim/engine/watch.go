package engine

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// wrongSecond is a second in which a lane's cut-off is missing, needless or misplaced.
type wrongSecond struct {
	lane             resolver.Lane
	second, attempts int64
}

// wrongSeconds tests the cut-offs against the last audit and the seconds counted.
func (r *Rehearsal) wrongSeconds() (wrong []wrongSecond) {
	for lane := range resolver.Lane(len(r.guess.Cutoffs)) {
		capacity, cutoffs := r.job.world.Capacity(lane), r.guess.Cutoffs[lane]
		for i, cutoff := range cutoffs {
			if served, dropped, right := r.audit.Of(lane, i, capacity); !right && r.open().Contains(int64(cutoff.Second)) {
				wrong = append(wrong, wrongSecond{lane, int64(cutoff.Second), served + dropped})
			}
		}
		for _, busy := range r.busy[lane] {
			for len(cutoffs) > 0 && cutoffs[0].Second < busy.At {
				cutoffs = cutoffs[1:]
			}
			if capacity > 0 && int64(busy.Attempts) > capacity && (len(cutoffs) == 0 || cutoffs[0].Second != busy.At) {
				wrong = append(wrong, wrongSecond{lane, int64(busy.At), int64(busy.Attempts)})
			}
		}
	}
	return wrong
}

// chooseWatch returns where the next settlement must look. Any choice that holds
// the first wrong second is right; a wider one costs more, and saves rounds.
func (r *Rehearsal) chooseWatch(wrong []wrongSecond) load.Spans {
	const (
		firstAftermath = 3600 // in which the dropped come back; it grows with each settlement
		echoing        = 3    // separate overloads, from which the time between them is watched too
		chronic        = 32   // separate overloads, from which a lane is watched throughout
		spill          = 2    // a lane feels an overload elsewhere that is half its capacity, but UDP seldom feels TCP's
	)
	w := r.job.world
	aftermath := int64(firstAftermath) << min(3*r.settlements, 30)
	first, wider := w.End, make(load.Spans, w.Lanes())
	for _, x := range wrong {
		first = min(first, x.second)
		span := keyset.Span{From: x.second, To: min(x.second+aftermath, w.End)}
		for lane := range resolver.Lane(w.Lanes()) {
			if capacity := w.Capacity(lane); lane == x.lane || capacity > 0 && capacity < spill*x.attempts && lane.Transport() >= x.lane.Transport() {
				wider[lane] = load.Extend(wider[lane], span)
			}
		}
	}
	wider.Merge()
	for lane, spans := range wider {
		if len(spans) >= echoing {
			wider[lane] = []keyset.Span{{From: spans[0].From, To: min(spans[len(spans)-1].To+spans[1].From-spans[0].From, w.End)}}
		}
		if len(spans) >= chronic {
			wider[lane] = append(wider[lane], r.suspected[lane]...)
		}
	}
	wider.Merge()
	return wider.Clip(keyset.Span{From: first, To: w.End})
}
