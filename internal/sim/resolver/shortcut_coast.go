package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A start sets all timers anew. So where nothing that shows depends on them, a scheduler may have a resolver coast:
// no event is played, its Account is told how it fares, and it takes up its events again at a start.

// Timing is all that a resolver's fetch timers add to its cues.
type Timing struct {
	// Set says which of them are.
	Set [Fetches]bool
	// Urgent is set while a Refetch is due in the present second.
	Urgent bool
	// blocked holds the trouble of each fetch that is under way: its own path does not let the reply through, or it has
	// met a RootOutage in a detour.
	blocked [Fetches]verdict.Cause
}

// Timings is how many a resolver can have that has no fetch under way or urgent.
const Timings = 1 << Fetches

// Number tells those apart.
func (t Timing) Number() (n int) {
	for kind, set := range t.Set {
		if set {
			n |= 1 << kind
		}
	}
	return n
}

// Timing returns the resolver's. It has none while a fetch is under way.
func (r *Resolver) Timing() (_ Timing, ok bool) {
	refetch, probe := &r.Timers.Fetch[Refetch], &r.Timers.Fetch[Probe]
	set := [...]bool{refetch.Due != keyset.Never, probe.Due != keyset.Never}
	return Timing{Set: set}, refetch.Stage == Idle && probe.Stage == Idle
}

// After returns the Timing that an event leaves, with a Shape. There is none if some cue of that could not be told.
func (t Timing) After(e *Effect, next *Shape) (_ Timing, ok bool) {
	for kind, s := range e.timers {
		if s.stage != Idle && e.defeated && Event(kind) == e.Rival {
			t.Set[kind], t.blocked[kind] = true, verdict.RootOutage
			continue
		}
		if s.how == byRetryRule || s.stage != Idle && blockedBy(s.trouble) == 0 {
			return t, false
		}
		if s.how != kept {
			t.Set[kind], t.blocked[kind] = s.how != cleared, verdict.NoCause
		}
		if s.stage != Idle {
			t.blocked[kind] = s.trouble
		}
		// A start that cuts its first fetch short must make no difference (noteFruitlessLife).
		if c := &next.state.cache; !c.filled && blockedBy(t.blocked[kind]) != 0 && t.blocked[kind] != c.trouble {
			return t, false
		}
	}
	if s := e.timers[Refetch]; s.how != kept {
		t.Urgent = s.how == later && s.after == 0
	}
	return t, !e.UnsetsClock
}

// Delayed reports whether a detour has held up any fetch.
func (t Timing) Delayed() bool { return slices.Contains(t.blocked[:], verdict.RootOutage) }

// Cues returns those that can come at any time, unless overload or the resolver's own dates have a say.
func (t Timing) Cues(s *Shape) []Cue {
	if !s.On() {
		return nil
	}
	return append(t.FetchCues(), Restarted)
}

// FetchCues returns those of them that are fetches.
func (t Timing) FetchCues() (cues []Cue) {
	for kind := range Fetches {
		cue := Cue(kind) | blockedBy(t.blocked[kind])
		if t.blocked[kind] == verdict.RootOutage {
			cue |= late
		}
		if t.Set[kind] && t.Set[1-kind] {
			cues = append(cues, cue)
		} else if t.Set[kind] {
			cues = append(cues, cue|alone)
		}
	}
	return cues
}

// LookCue returns that of an observation. Nobody can Follow its Effect, since that only bounds the timers.
func (t Timing) LookCue() Cue {
	if t.Set[Probe] {
		return looked
	}
	return lookedUnprobed
}

// StartsLike reports whether two events that lead to the same Shape are starts, and set the same timers and times.
func (e *Effect) StartsLike(other *Effect) bool {
	return e.started && other.started && e.Dating == other.Dating && e.Forgets == other.Forgets &&
		e.timers == other.timers && e.probe == other.probe && e.firstProbe == other.firstProbe &&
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

// Runs returns between how many true seconds the timers run that an event has started, given the Shape after it.
// If there are none, both are zero.
func (c *Class) Runs(s *Shape, d rfc5011.Dating) (shortest, longest int64) {
	keys := d.Stamped
	if d.Cleared { // Its clock may count from this very second.
		keys = ^keyset.Keys(0)
	}
	shortest, longest = s.state.store.Lengths(keys &^ s.overdue)
	if longest == 0 {
		return 0, 0
	}
	doubt := clockRounding + int64(c.wander)
	return shortest - doubt, longest + doubt
}

// Coasts reports whether its members ever can. No lull holds a start with a wrong clock.
func (c *Class) Coasts() bool { return !c.setsClock }

// IgnoresOldTimes reports whether its members never read when a key without a timer came to its state.
func (c *Class) IgnoresOldTimes() bool {
	return !c.profile.DistrustsLaterKeys || !c.setsClock && !c.prospects.clockChanges
}

// Routine returns until when the only Life events of a resolver with some Shape are notices, surveys, its Agenda and
// its Looks.
func (r *Resolver) Routine(now int64, s *Shape) int64 {
	until := r.due.unscheduled
	if r.due.own != 0 { // Otherwise it would lose its Shape on the way.
		until = max(until, r.due.own)
	}
	return min(until, r.nextDate(now, s))
}

// NextSurvey returns when a resolver of that shape next notes how the root stands. The cue of that is Noticed, but
// no edge that is kept holds for it.
func (s *Shape) NextSurvey() int64 { return s.state.life.zoneChange }

// Agenda returns a copy of the resolver's.
func (r *Resolver) Agenda() Agenda { return r.schedules }

// MayStartBefore reports whether it may do so before a second.
func (r *Resolver) MayStartBefore(second int64) bool {
	return min(r.Timers.Restart.Next, r.Timers.Halt) < second
}

// FetchedBy returns when its present timers are over.
func (r *Resolver) FetchedBy() int64 {
	by := r.Timers.Expires
	for _, f := range r.Timers.Fetch {
		if f.Due != keyset.Never {
			by = max(by, f.Due)
		}
	}
	return by
}

// Deadlines returns the time in which the running timers of its anchors run out. Without any, that begins never.
func (r *Resolver) Deadlines(now int64) keyset.Span {
	span := keyset.Span{From: keyset.Never, To: keyset.Always}
	if !r.store.Timed() {
		return span
	}
	for due := r.store.NextDeadline(r.clock.elapsed(now)); due != keyset.Never; due = r.store.NextDeadline(due) {
		at := r.clock.timeOf(due)
		span = keyset.Span{From: min(span.From, at-clockRounding), To: at + clockRounding}
	}
	return span
}

// Fare records how a resolver that coasts does from a second on.
func (r *Resolver) Fare(now int64, on bool, failure *Standing) {
	r.life.on = on
	r.Account.enter(r, now, failure)
}

// CoastTo ends the phases that are over at a second, with records from a Shape.
func (r *Resolver) CoastTo(now int64, s *Shape) {
	if r.Account != nil && now >= r.Account.phaseEnd {
		r.assumeRecords(s)
		r.Account.reach(r, now)
	}
}

// Land ends coasting. The resolver's next event is then a Restart at the cursor, which must lead to the given Shape.
func (r *Resolver) Land(start population.RestartCursor, s *Shape) {
	now := start.Next
	if now >= r.schedules.next {
		r.Advance(&r.schedules, now)
		r.Timers.Halt = r.schedules.next
	}
	r.assume(s, everywhere)
	for now >= r.looks.next {
		r.PassLook(&r.looks)
	}
	r.scheduleLife(now)
	r.Timers.Restart = start
	r.Record(now)
}

// Stop ends coasting for good.
func (r *Resolver) Stop() {
	t := &r.Timers
	t.Life, t.Restart.Next = keyset.Never, keyset.Never
	t.Fetch = [Fetches]Fetch{{Due: keyset.Never}, {Due: keyset.Never}}
}
