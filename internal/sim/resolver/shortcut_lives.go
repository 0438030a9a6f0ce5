package resolver

import (
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A life is the time from one restart to the next. Where lives change nothing, a resolver with a Wire need not play
// them. It only tells what they send.

// Lives says how each of them goes.
type Lives struct {
	Start *Effect
	// Periods holds that of each kind of fetch, or zero if it sends nothing. All have the UsualErrand.
	Periods [Fetches]int64
	// Rough lets them be told as a few series, with no less load in the mean, and in step wherever they really are.
	Rough bool
}

// StraightUntil returns until when, up to a horizon, each first try goes the same way and is all that it sends.
func (r *Resolver) StraightUntil(now, horizon int64) int64 {
	way, until := r.straightWay(now)
	if way == 0 || !r.sendsPlainly(Refetch, now) || !r.sendsPlainly(Probe, now) {
		return now
	}
	for until < horizon {
		next, nextUntil := r.straightWay(until)
		if next != way {
			break
		}
		until = nextUntil
	}
	r.straight.Span, r.straight.way = keyset.Span{From: now, To: until}, way
	return min(until, horizon)
}

// A Stint is some lives in a row: so many of one length, or else all that come at random in a span.
type Stint struct {
	keyset.Span
	count, length int64
}

// TakeStint moves the restart that is due on to a later one, before a horizon, and returns the lives in between.
func (r *Resolver) TakeStint(rough bool, horizon int64) (s Stint, ok bool) {
	const worthEstimating = 4
	cursor, restarts := r.Timers.Restart, &r.restarts
	s.From = cursor.Next
	if rough && restarts.NextOfCycles(s.From) >= horizon && s.From+worthEstimating*restarts.MeanGap < horizon {
		cursor = restarts.Last(horizon)
	} else {
		s.count = restarts.SeekEvenly(&cursor, horizon)
		s.length = (cursor.Next - s.From) / s.count
	}
	s.To = cursor.Next
	if s.To <= s.From || s.To >= horizon {
		return s, false
	}
	r.Timers.Restart = cursor
	return s, true
}

// TellStint gives the Wire all that is sent in it. That must be within StraightUntil.
func (r *Resolver) TellStint(s Stint, l *Lives) {
	way, tellsStarts := r.straight.way, l.Start.Competed
	for kind, period := range l.Periods {
		if period == 0 {
			continue
		}
		kind := Event(kind)
		first, jittered := r.firstFetchAfter(s.From, kind, l.Start)
		// Such a series meets each start, and can stand for its fetch.
		meetsStarts := !jittered && first == period && s.length%period == 0 && tellsStarts
		const worthJoining = 8
		switch {
		case s.count == 0:
			r.sendSeries(kind, way, keyset.Span{From: s.From + first, To: s.To}, period)
		case l.Rough && meetsStarts:
			r.sendSeries(kind, way, s.Span, period)
			tellsStarts = false
		case l.Rough && jittered && s.length > worthJoining*period:
			r.sendSeries(kind, way, keyset.Span{From: s.From + first, To: s.To}, period)
		case (l.Rough || !jittered) && s.length/period < s.count:
			for after := first; after < s.length; after += period {
				r.sendSeries(kind, way, keyset.Span{From: s.From + after, To: s.To}, s.length)
			}
		default:
			for start := s.From; start < s.To; start += s.length {
				first, _ = r.firstFetchAfter(start, kind, l.Start)
				r.sendSeries(kind, way, keyset.Span{From: start + first, To: start + s.length}, period)
			}
		}
	}
	if tellsStarts && s.count == 0 {
		r.sendSeries(l.Start.Rival, way, s.Span, r.restarts.MeanGap)
	} else if tellsStarts {
		r.sendSeries(l.Start.Rival, way, s.Span, s.length)
	}
}

// firstFetchAfter returns how long after a start the next fetch of a kind comes, and whether that is drawn.
func (r *Resolver) firstFetchAfter(start int64, kind Event, e *Effect) (gap int64, jittered bool) {
	switch s := &e.timers[kind]; {
	case s.how != byProbeRule:
		return int64(s.after), false
	case e.firstProbe:
		return r.firstProbeGap(start, e.probe.now), r.profile.ProbeJitterPPB > 0
	}
	return meanInterval(r.profile, e.probe.now), false
}

// sendSeries tells of a fetch at the beginning of a span, and of one in each period for as long as that lasts.
func (r *Resolver) sendSeries(kind Event, way load.Way, span keyset.Span, period int64) {
	switch length := span.To - span.From; {
	case length > period:
		r.sendAnswered(kind, way, keyset.Span{From: span.From, To: span.To - (length-1)%period}, period)
	case length > 0:
		r.sendAnswered(kind, way, keyset.Span{From: span.From, To: span.From + 1}, 0)
	}
}
