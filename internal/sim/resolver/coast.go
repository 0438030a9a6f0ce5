package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A start sets all timers anew. So where nothing that shows depends on them, a scheduler may have a resolver coast:
// no event is played, its Account is told how it fares, and it takes up its events again at a start.

// Timing is all that a resolver's fetch timers add to its cues.
type Timing struct {
	// Set says which of them are.
	Set [Fetches]bool
	// Urgent is set while a Refetch is due in the present second.
	Urgent bool
}

// Timing returns the resolver's. It has none while a fetch is under way.
func (r *Resolver) Timing() (_ Timing, ok bool) {
	refetch, probe := &r.Timers.Fetch[Refetch], &r.Timers.Fetch[Probe]
	set := [...]bool{refetch.Due != keyset.Never, probe.Due != keyset.Never}
	return Timing{Set: set}, refetch.Stage == Idle && probe.Stage == Idle
}

// After returns the Timing that an event leaves. There is none if it leaves a fetch under way.
func (t Timing) After(e *Effect) (_ Timing, ok bool) {
	for kind, s := range e.timers {
		if s.how == kept {
			continue
		}
		t.Set[kind] = s.how != cleared
		if Event(kind) == Refetch {
			t.Urgent = s.how == later && s.after == 0
		}
	}
	_, idle := e.Sets()
	return t, idle
}

// Cues returns those that can come next, unless overload or the resolver's own dates have a say.
func (t Timing) Cues(s *Shape, outages bool) []Cue {
	if !s.On() {
		return []Cue{restartedOnce}
	}
	cues := []Cue{Restarted}
	for kind := range Fetches {
		if t.Set[kind] && t.Set[1-kind] {
			cues = append(cues, Cue(kind))
		} else if t.Set[kind] {
			cues = append(cues, Cue(kind)|alone)
		}
	}
	if outages {
		cues = append(cues, switchedOff)
	}
	return cues
}

// NoticeCues returns the cues with one of which a Notice is handled.
func NoticeCues(s *Shape, outages bool) []Cue {
	switch {
	case !s.On():
		return []Cue{noticed, restartedOnce}
	case outages:
		return []Cue{noticed, switchedOff}
	}
	return []Cue{noticed}
}

// Starts reports whether the cue is a start.
func (c Cue) Starts() bool { return c == Restarted || c == restartedOnce }

// StartsLike reports whether two starts that lead to the same Shape set the same timers and times.
func (e *Effect) StartsLike(other *Effect) bool {
	return e.Dating == other.Dating && e.Forgets == other.Forgets && e.timers == other.timers &&
		e.probe == other.probe && e.firstProbe == other.firstProbe &&
		e.Renewed == other.Renewed && e.Lifetime == other.Lifetime && e.Inherited == other.Inherited
}

// Touches reports whether the event sets or clears a timer.
func (e *Effect) Touches(kind Event) bool { return e.timers[kind].how != kept }

// Wait returns the furthest that the event sets a timer ahead, or for a Refetch the expiry that may set it later.
func (e *Effect) Wait(kind Event) int32 {
	if kind == Probe {
		return max(e.timers[Probe].after, int32(e.probe.now), 1)
	}
	return max(e.timers[Refetch].after, e.Lifetime, 1)
}

// Runs returns the longest that a member's timers run in a Shape, in true seconds, or zero if none does.
func (c *Class) Runs(s *Shape) int64 {
	longest := s.state.store.Longest(s.overdue)
	if longest == 0 {
		return 0
	}
	return longest + 2*int64(c.clockDoubt) + clockRounding
}

// IgnoresOldTimes reports whether its members never read when a key without a timer came to its state.
func (c *Class) IgnoresOldTimes() bool { return !c.setsClock && !c.mended }

// Undisturbed returns when the resolver will first have run for so long without an outage, from a second on.
// That time begins only once its present timers are over.
func (r *Resolver) Undisturbed(from, seconds int64) int64 {
	from = max(from, r.Timers.Expires)
	for _, f := range r.Timers.Fetch {
		if f.Due != keyset.Never {
			from = max(from, f.Due)
		}
	}
	for _, outage := range r.behaviour.Outages[r.schedules.outage:] {
		if outage.From > from+seconds {
			break
		}
		from = max(from, outage.To)
	}
	return from + seconds
}

// Settle has a Shape stand for the State of a resolver that coasts, from a second on.
func (r *Resolver) Settle(s *Shape, now int64) {
	r.Account.reach(r, now)
	r.assume(s, everywhere)
}

// Routine returns until when the resolver's only Life events are notices and outages, and whether any outage is left.
func (r *Resolver) Routine() (until int64, outages bool) {
	b, s := r.behaviour, &r.schedules
	until = r.due.unscheduled
	if s.install < len(b.Installs) {
		until = min(until, b.Installs[s.install].At)
	}
	if s.restart < len(b.Restarts.Times) {
		until = min(until, b.Restarts.Times[s.restart])
	}
	return until, s.outage < len(b.Outages) && b.Outages[s.outage].From < until
}

// LastStart returns a cursor at a running resolver's last start before a second of its Routine.
// It stands at keyset.Always if no start is left before that.
func (r *Resolver) LastStart(before int64) population.RestartCursor {
	back := keyset.Always
	for _, outage := range r.behaviour.Outages[r.schedules.outage:] {
		if outage.To >= before {
			before = min(before, outage.From)
			break
		}
		back = outage.To
	}
	start := r.Timers.Restart
	if start.Next < before {
		r.restarts.SeekLast(&start, before)
	} else {
		start.Next = keyset.Always
	}
	start.Next = max(start.Next, back)
	return start
}

// Coast records a part of its Routine in which the resolver has some failure, or none, whenever it is on.
// Any phase that ends there gets a record from the State as it is.
func (r *Resolver) Coast(span keyset.Span, failure Standing) {
	for now := span.From; now < span.To; now = r.schedules.next {
		r.Account.reach(r, now)
		if now >= r.schedules.next {
			r.advanceSchedules(now)
		}
		if r.life.on {
			r.Account.enter(r, now, failure)
		} else {
			r.Account.enter(r, now, Standing{})
		}
	}
}

// Land ends coasting. The resolver's next event is then a Restart at the cursor, which must lead to the given Shape.
func (r *Resolver) Land(start population.RestartCursor, s *Shape) {
	now := start.Next
	r.Account.reach(r, now)
	if now >= r.schedules.next {
		r.advanceSchedules(now)
	}
	r.setLife(r.due.unscheduled)
	r.assume(s, everywhere)
	r.Timers.Restart = start
	r.Record(now)
}

// Stop ends coasting for good.
func (r *Resolver) Stop() {
	t := &r.Timers
	t.Life, t.Restart.Next = keyset.Never, keyset.Never
	t.Fetch = [Fetches]Fetch{{Due: keyset.Never}, {Due: keyset.Never}}
}
