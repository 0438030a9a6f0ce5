package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A life is the time from one restart to the next. Where lives change nothing, a resolver with a Wire need not play
// them. It only tells what they send.

// Lives says how each of them goes. Two can be compared, and the zero value sends nothing.
type Lives struct {
	// Each fetch has one try like this, but for its time and kind.
	try load.Tries
	// If asks is set, each start makes a fetch of the kind start.
	asks  bool
	start Event
	// The next of each kind comes so long after the start, and then one in each period, unless that is zero.
	first, periods [Fetches]int64
	// drawnAbout is zero, unless the first probe has jitter. Then it is the mean.
	drawnAbout int64
}

// LivesLike returns those that begin with an Effect, and in which all fetches have the UsualErrand.
// If they send anything, it must follow StraightUntil.
func (r *Resolver) LivesLike(start *Effect, periods [Fetches]int64) Lives {
	l := Lives{asks: start.Competed, periods: periods}
	if l.asks {
		l.start = start.Rival
	}
	if l == (Lives{}) {
		return l
	}
	l.try = r.firstTry(r.straight.way)
	for kind, s := range start.timers {
		switch {
		case periods[kind] == 0:
		case s.how != byProbeRule:
			l.first[kind] = int64(s.after)
		case start.firstProbe:
			r.probeFirstAfter(&l, start.probe.now)
		default:
			l.first[kind] = meanInterval(r.profile, start.probe.now)
		}
	}
	return l
}

func (r *Resolver) probeFirstAfter(l *Lives, interval int64) {
	l.first[Probe] = interval
	if r.profile.ProbeJitterPPB > 0 {
		l.drawnAbout = meanInterval(r.profile, interval)
	}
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

// PassLives tells the Wire of some, from the restart that is due up to a later one before a horizon.
// It reports whether there are any. That must be within StraightUntil.
func (r *Resolver) PassLives(l *Lives, horizon int64) bool {
	t := &r.Timers
	teller, retold := r.Wire.(*Reteller)
	if retold && !teller.pass(*l, horizon) {
		return false
	}
	if !retold {
		s, ok := r.takeStint(&t.Restart, false, horizon)
		if !ok {
			return false
		}
		r.tellStint(r.Wire, s, l)
	}
	for kind := range t.Fetch { // The restart comes first, and sets them anew.
		if f := &t.Fetch[kind]; f.Due != keyset.Never {
			f.Due = t.Restart.Next
		}
	}
	return true
}

// A stint is some lives in a row: so many of one length, or else all that come at random in a span.
type stint struct {
	keyset.Span
	count, length int64
	// rough lets them be told as a few series, with no less load in the mean, and in step wherever they really are.
	rough bool
}

// takeStint moves a cursor on to a later restart, before a horizon, and returns the lives in between.
func (r *Resolver) takeStint(at *population.RestartCursor, rough bool, horizon int64) (s stint, ok bool) {
	const worthEstimating = 4
	cursor, restarts := *at, &r.restarts
	s.From, s.rough = cursor.Next, rough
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
	*at = cursor
	return s, true
}

// tellStint gives a wire all that is sent in it.
func (r *Resolver) tellStint(wire load.Wire, s stint, l *Lives) {
	send := func(kind Event, from, to, period int64) {
		if from < to {
			wire.Send(l.series(kind, keyset.Span{From: from, To: to}, period))
		}
	}
	tellsStarts := l.asks
	for kind, period := range l.periods {
		if period == 0 {
			continue
		}
		kind := Event(kind)
		first, jittered := r.firstFetchAfter(s.From, kind, l)
		// Such a series meets each start, and can stand for its fetch.
		meetsStarts := !jittered && first == period && s.length%period == 0 && tellsStarts
		const worthJoining = 8
		switch {
		case s.count == 0:
			send(kind, s.From+first, s.To, period)
		case s.rough && meetsStarts:
			send(kind, s.From, s.To, period)
			tellsStarts = false
		case s.rough && jittered && s.length > worthJoining*period:
			send(kind, s.From+first, s.To, period)
		case (s.rough || !jittered) && s.length/period < s.count:
			for after := first; after < s.length; after += period {
				send(kind, s.From+after, s.To, s.length)
			}
		default:
			for start := s.From; start < s.To; start += s.length {
				first, _ = r.firstFetchAfter(start, kind, l)
				send(kind, start+first, start+s.length, period)
			}
		}
	}
	if tellsStarts && s.count == 0 {
		send(l.start, s.From, s.To, r.restarts.MeanGap)
	} else if tellsStarts {
		send(l.start, s.From, s.To, s.length)
	}
}

// firstFetchAfter returns how long after a start the next fetch of a kind comes, and whether that is drawn.
func (r *Resolver) firstFetchAfter(start int64, kind Event, l *Lives) (gap int64, jittered bool) {
	if kind != Probe || l.drawnAbout == 0 {
		return l.first[kind], false
	}
	return jitteredGap(r.key, r.World.Calendar(start), l.first[Probe], l.drawnAbout), true
}

// series returns the tries of a fetch at the beginning of a span, and of one in each period for as long as that lasts.
func (l *Lives) series(kind Event, span keyset.Span, period int64) load.Tries {
	t := l.try
	t.First, t.Last = int32(span.From), int32(span.From)
	t.Answered = uint8(kind) + 1
	if length := span.To - span.From; length > period {
		t.Last, t.Period = int32(span.To-1-(length-1)%period), int32(period)
	}
	return t
}
