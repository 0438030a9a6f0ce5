package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Effect is what an event does, apart from leading to another Shape. Two of them can be compared.
// Following one is mostly waiting for memory, so it is small, and begins with what is always read.
type Effect struct {
	// Rival is the kind of fetch that asked the root, if Competed is set. Then the event depends on its luck.
	Competed bool
	Rival    Event
	// Unheeded is set if it sends tries whose replies make no difference. Only the rules can tell a Wire of those.
	Unheeded bool
	// Shows is set if it must be recorded, and Failure is the resolver's after it.
	Shows   bool
	Failure Standing
	// Forgets is set if the resolver lost the state of its anchors, and UnsetsClock if it started with a wrong clock.
	Forgets, UnsetsClock bool
	// Runs is set if a Runner can follow it, and starves if overload then fails the resolver.
	Runs, starves bool
	// OverwritesHurry is set for a start at which a member of a hurried Class can land.
	OverwritesHurry bool

	started, rescheduled, defeated, setsClock bool
	changes                                   parts

	// Renewed and Inherited are as in Consulted. Lifetime is the set's, or the longest that it may inherit.
	Renewed   bool
	Inherited int8
	Lifetime  int32
	Dating    rfc5011.Dating

	timers [Fetches]setting
	// probe and firstProbe are the arguments of scheduleProbe.
	firstProbe bool
	probe      interval
}

// A setting is how a timer is set.
type setting struct {
	after int32
	how   how
	stage Stage
	// tried is set if the fetch made its tries, and trouble is what its own path did to them.
	tried   bool
	trouble verdict.Cause
}

type how uint8

const (
	kept how = iota
	cleared
	// later is so many seconds after the event.
	later
	atExpiry
	// byProbeRule is as scheduleProbe does it, and byRetryRule as retryAfterDefeat does after such a pause.
	byProbeRule
	byRetryRule
)

// readTimers finds out how a stand-in's event has set its timers, and reports whether others can do the same.
func (r *Resolver) readTimers(now int64, before *[Fetches]Fetch) (ok bool) {
	e := &r.standIn.Effect
	t := &r.Timers
	c := &r.Consulted
	e.started, e.rescheduled = r.started == now, t.Life != someTime
	e.Renewed, e.Inherited = t.Expires != someTime, int8(c.Inherited)
	lifetime := c.Longest
	if e.Renewed && c.Inherited == None {
		lifetime = t.Expires - now
	}
	e.Lifetime = int32(lifetime)
	for kind, f := range t.Fetch {
		s, end := &e.timers[kind], &r.outcomes[kind]
		if end.began != passed {
			*s = setting{tried: true, trouble: end.trouble}
		}
		switch {
		case f.Stage == Trying && !end.drawn && blockedBy(end.trouble) == 0: // A Player proves such a slow fetch whole.
			return false
		case f == before[kind] && f.Due != now:
		case f.Due == keyset.Never:
			s.how = cleared
		case f.Due == someTime, f.Stage == Idle && c.Inherited != None && Event(kind) == Refetch:
			s.how = atExpiry
		case f.Stage == Idle && Event(kind) == Probe:
			s.how = byProbeRule
		case f.Due-now != int64(int32(f.Due-now)):
			return false
		case f.Stage == Waiting:
			s.how, s.after = byRetryRule, int32(f.Due-now)
		default:
			s.how, s.after = later, int32(f.Due-now)
			s.stage = f.Stage
		}
	}
	inherits := c.Longest > 0 && e.Renewed && e.timers[Refetch].how == atExpiry
	return lifetime == int64(e.Lifetime) && (c.Inherited == None || inherits)
}

// Follow handles the resolver's next event as a stand-in did, and records it.
// If it inherits a TTL, it is given when its cache's copy expires.
func (r *Resolver) Follow(event Event, e *Effect, next *Shape, now, inherited int64) {
	t := &r.Timers
	r.Account.reach(r, now)
	if event == Restart {
		r.retellRestart()
	}
	if event == Life && now >= r.schedules.next {
		r.advanceSchedules(now)
		if !r.life.on {
			t.Restart.Next = keyset.Never
		}
	}
	if e.started {
		r.restarts.Seek(&t.Restart, now+1)
		r.started = now
	}
	if e.changes != 0 {
		r.assume(next, e.changes)
	}
	if e.UnsetsClock {
		r.awaitClock(now)
	} else if e.setsClock {
		r.clock.jumpTo(0)
	}
	if e.Forgets {
		r.clock.origin = r.clock.run(now)
	}
	if e.Dating != (rfc5011.Dating{}) {
		r.store.Date(e.Dating, r.clock.elapsed(now))
	}
	r.followTimers(e, now, inherited)
	if e.rescheduled && next.Dated() {
		r.scheduleLife(now)
	} else if e.rescheduled {
		r.setLife(r.due.undated)
	}
	if e.Shows {
		r.Account.enter(r, now, &e.Failure)
	}
	r.tellFloods(now + 1)
}

func (r *Resolver) followTimers(e *Effect, now, inherited int64) {
	t := &r.Timers
	if e.Renewed {
		lifetime := int64(e.Lifetime)
		if e.Inherited != None {
			lifetime, _ = r.Inherit(lifetime, inherited-now)
		}
		t.Expires = now + lifetime
	}
	due := now
	if e.Competed && !e.defeated && r.Wire != nil && r.sendsPlainly(e.Rival, now) &&
		(e.Rival == Refetch || e.started || t.Fetch[Refetch].Due != now) {
		way, _ := r.straightWay(now)
		r.sendAnswered(e.Rival, way, keyset.Span{From: now, To: now + 1}, 0)
		r.countedAt[e.Rival] = now
	} else if e.Competed && (e.defeated || r.Wire != nil) {
		if e.started {
			t.Fetch[Refetch].Due = keyset.Never
		}
		r.outcomes[e.Rival] = outcome{}
		due = r.compete(e.Rival, r.UsualErrand(), now)
	}
	r.followTimer(Refetch, e, now)
	r.followTimer(Probe, e, now)
	if e.defeated {
		t.Fetch[e.Rival].Due = due
	}
}

func (r *Resolver) followTimer(kind Event, e *Effect, now int64) {
	f, s := &r.Timers.Fetch[kind], &e.timers[kind]
	if s.tried && !e.defeated {
		r.outcomes[kind] = outcome{trouble: s.trouble, snag: s.trouble}
	}
	switch s.how {
	case cleared:
		*f = Fetch{Due: keyset.Never}
	case later:
		*f = Fetch{Due: now + int64(s.after), Stage: s.stage}
	case atExpiry:
		*f = Fetch{Due: max(r.Timers.Expires, now+1)}
	case byProbeRule:
		r.scheduleProbe(now, e.probe, e.firstProbe)
	case byRetryRule:
		r.retryAfterDefeat(kind, now, int64(s.after))
	}
}

// Period returns the time from a fetch to the next of its kind, if that is all that it does to the timers.
// It is zero for one that inherits its TTL.
func (c *Class) Period(kind Event, e *Effect) (period int64, steady bool) {
	switch s := &e.timers[kind]; {
	case e.timers[1-kind].how != kept, e.rescheduled:
	case e.Inherited != None:
		return 0, kind == Refetch
	case s.how == later:
		return int64(s.after), s.stage == Idle
	case s.how == byProbeRule:
		return meanInterval(c.profile, e.probe.now), !e.firstProbe
	}
	return 0, false
}

// Blocked returns the cue that ends a fetch, and after how long, if all that its beginning does to the timers is to
// wait for a reply that its path does not let through. Otherwise the cue is zero.
func (e *Effect) Blocked(begin Cue) (end Cue, took int64) {
	kind := begin.Event()
	s := &e.timers[kind]
	if s.stage != Trying || blockedBy(s.trouble) == 0 || e.timers[1-kind].how != kept || e.rescheduled {
		return 0, 0
	}
	return begin | blockedBy(s.trouble), int64(s.after)
}

// Lead returns how long before a hold-down ends an event sets its timers differently (wakes_at_hold_down).
func (c *Class) Lead(e *Effect) int64 {
	if c.profile.WakesAtHoldDown && e.timers[Probe].how == byProbeRule {
		return e.probe.now
	}
	return 0
}

// Sets reports for each timer whether the event sets it, and whether all that it sets are for a new fetch.
func (e *Effect) Sets() (timers [Fetches]bool, idle bool) {
	idle = true
	for kind, s := range e.timers {
		timers[kind], idle = s.how > cleared, idle && s.how != byRetryRule && s.stage == Idle
	}
	return timers, idle
}
