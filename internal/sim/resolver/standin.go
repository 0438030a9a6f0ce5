package resolver

import (
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/rfc5011"
)

// A stand-in is a resolver made of a Class, a Shape and a Cue, and of nothing else. It plays an event by the same rules
// as any other. Its timers and dates hold values that no rule works out, so whatever the rules set shows.
// That is the event's Effect, which every resolver of that class and shape can then Follow without the rules.

// untouched is a stand-in's timer that is set, but not due. someTime is in its other timers.
var untouched = Fetch{Due: ahead}

const someTime = ahead + 1

// Effect is what an event does, apart from changing a Shape. Two of them can be compared.
type Effect struct {
	// Rival is the kind of fetch that asked the root, if Competed is set. Then the event depends on its Luck.
	Competed bool
	Rival    Event
	// InRhythm is set if it began no spell, in a resolver that is InRhythm.
	InRhythm bool
	// Renewed, Inherited and Longest are as in Consulted. Lifetime is the set's, unless that is inherited.
	Renewed           bool
	Inherited         int
	Longest, Lifetime int64
	Dating            rfc5011.Dating
	// Forgets is set if the resolver lost the state of its anchors.
	Forgets bool

	started, rescheduled, atRandom bool
	timers                         [Fetches]setting
	// probe and firstProbe are the arguments of scheduleProbe.
	probe      interval
	firstProbe bool
	// tried is set for each kind of fetch that made its tries, with that outcome.
	tried    [Fetches]bool
	outcomes [Fetches]outcome
	answer   answer
}

// A setting is how a timer is set.
type setting struct {
	how   how
	stage Stage
	after int64
}

type how uint8

const (
	kept how = iota
	cleared
	// later is so many seconds after the event.
	later
	atExpiry
	// byProbeRule is as scheduleProbe does it, and byRetryRule as retry does, after a pause of so many seconds.
	byProbeRule
	byRetryRule
)

// StandIn plays events for whole classes. It can be used again, and its zero value is ready.
type StandIn struct {
	// Effect and Next are what the last event led to.
	Effect
	Next Shape

	// own is set if the event depended on something that a stand-in lacks.
	own       bool
	r         Resolver
	behaviour population.Behaviour
}

// Part is what a StandIn plays: one event of any member of a Class that has some Shape and asks some site first.
type Part struct {
	World     *World
	Upstreams []Upstream
	Class     *Class
	Shape     *Shape
	Home      int
	Cue       Cue
}

// Play reports whether all who have that part fare alike. In either case it returns what that depends on.
func (s *StandIn) Play(part *Part, now int64) (c *Consulted, alike bool) {
	r := s.cast(part)
	r.takeCue(part.Cue, now)
	before := r.Timers.Fetch
	r.openStandInEntry(now)
	r.Step()

	c = &r.Consulted
	s.Dating, alike = r.store.Dating(r.clock.elapsed(now))
	if !alike || s.own || c.ThisSet && c.Upstreams {
		return c, false
	}
	were := part.Shape.state.dates()
	for i, date := range r.dates() {
		if isSet(*date) && *date != *were[i] {
			return c, false
		}
	}
	return c, r.Shape(now, &s.Next) && r.readEffect(now, &before, part.Cue)
}

// standInOrigin keeps a stand-in's elapsed time from being zero, until it loses its state.
const standInOrigin = -1

func (s *StandIn) cast(part *Part) *Resolver {
	c, r := part.Class, &s.r
	s.Effect, s.own = Effect{}, false
	c.describe(&s.behaviour, part.Home)
	*r = Resolver{profile: c.profile, mends: s.behaviour.Mends, standIn: s}
	r.World, r.Upstreams = part.World, part.Upstreams
	r.behave(&s.behaviour)
	r.route.Pinned, r.started = c.pinned, keyset.Always
	r.clock.doubt, r.clock.origin = int64(c.clockDoubt), standInOrigin
	r.assume(part.Shape)
	own := r.dates()
	for i, date := range part.Shape.state.dates() {
		*own[i] = *date
	}
	r.store.StandIn(part.Shape.overdue)
	return r
}

// readEffect completes a stand-in's Effect from what its event has changed.
func (r *Resolver) readEffect(now int64, before *[Fetches]Fetch, cue Cue) (ok bool) {
	e, t, c := &r.standIn.Effect, &r.Timers, &r.Consulted
	e.InRhythm, e.Forgets = !c.NewSpell, r.clock.origin != standInOrigin
	e.started, e.rescheduled = r.started == now, t.Life != someTime
	e.atRandom = cue%Defeated == backAtRandom
	e.Renewed, e.Inherited = t.Expires != someTime, c.Inherited
	if e.Inherited != None {
		e.Longest = c.Longest
	} else if e.Renewed {
		e.Lifetime = t.Expires - now
	}
	for kind, f := range t.Fetch {
		s, end := &e.timers[kind], r.outcomes[kind]
		if e.tried[kind] = end.began != passed; e.tried[kind] {
			end.began, end.site = 0, 0
			e.outcomes[kind] = end
		}
		switch {
		case f.Stage == Trying && !end.drawn: // A Player proves such a slow fetch whole.
			return false
		case f == before[kind] && f.Due != now:
		case f.Due == keyset.Never:
			s.how = cleared
		case f.Stage == Waiting:
			*s = setting{how: byRetryRule, after: f.Due - now}
		case f.Due == someTime, f.Stage == Idle && e.Inherited != None && Event(kind) == Refetch:
			s.how = atExpiry
		case f.Stage == Idle && Event(kind) == Probe:
			s.how = byProbeRule
		default:
			*s = setting{how: later, stage: f.Stage, after: f.Due - now}
		}
	}
	return e.Inherited == None || e.Longest > 0 && e.Renewed && e.timers[Refetch].how == atExpiry
}

// Follow handles the resolver's next event as a stand-in did. The next shape is nil if it is the same.
// It reports whether that began a spell.
func (r *Resolver) Follow(cue Cue, e *Effect, next *Shape, now int64) (newSpell bool) {
	t, event := &r.Timers, cue.Event()
	r.Account.reach(r, now)
	before := t.Fetch
	if event == Life && now >= r.schedules.next {
		if r.advanceSchedules(now); !r.life.on {
			t.Restart.Next = keyset.Never
		}
	}
	if e.started {
		r.restarts.Seek(&t.Restart, now+1)
		r.started = now
	}
	if next != nil {
		r.assume(next)
	}
	if e.Forgets {
		r.clock.origin = r.clock.run(now)
	}
	if e.Dating != (rfc5011.Dating{}) {
		r.store.Date(e.Dating, r.clock.elapsed(now))
	}
	if e.Renewed {
		r.followExpiry(e, now)
	}
	for kind := range Fetches {
		r.followTimer(kind, e, now)
	}
	if e.rescheduled {
		r.scheduleLife(now)
	}
	if !r.entry.counted {
		return false
	}
	r.Consulted.NewSpell = false
	r.entry.answer, r.entry.atRandom = e.answer, e.atRandom
	if e.answer.got && !e.answer.somewhere {
		r.entry.answer.somewhere = r.inLastingOverload(now)
	}
	r.noteEvent(event, now, &before)
	return r.Consulted.NewSpell
}

func (r *Resolver) followExpiry(e *Effect, now int64) {
	lifetime := e.Lifetime
	if e.Inherited != None {
		r.Upstreams[e.Inherited].Offer(now, &r.offer)
		lifetime, _ = r.Inherit(e.Longest, r.offer.Expires-now)
	}
	r.Timers.Expires = now + lifetime
}

func (r *Resolver) followTimer(kind Event, e *Effect, now int64) {
	f, s := &r.Timers.Fetch[kind], &e.timers[kind]
	if e.tried[kind] {
		r.outcomes[kind] = e.outcomes[kind]
	}
	switch s.how {
	case cleared:
		*f = Fetch{Due: keyset.Never}
	case later:
		*f = Fetch{Due: now + s.after, Stage: s.stage}
	case atExpiry:
		*f = Fetch{Due: max(r.Timers.Expires, now+1)}
	case byProbeRule:
		r.scheduleProbe(now, e.probe, e.firstProbe)
	case byRetryRule:
		r.retryAtRandom(kind, now, s.after)
	}
}

// Period returns the time from a fetch to the next of its kind, if that is all that it does to the timers.
// It is zero for one that inherits its TTL.
func (r *Resolver) Period(kind Event, e *Effect) (period int64, steady bool) {
	switch s := &e.timers[kind]; {
	case e.timers[1-kind].how != kept, e.rescheduled, e.Dating.Cleared:
	case e.Inherited != None:
		return 0, kind == Refetch
	case s.how == later:
		return s.after, s.stage == Idle
	case s.how == byProbeRule:
		return r.meanInterval(e.probe.now), !e.firstProbe
	}
	return 0, false
}

// Resets reports whether a Restart leaves the resolver with the same timers set, each for a new fetch.
func (r *Resolver) Resets(e *Effect) bool {
	for kind, f := range r.Timers.Fetch {
		s := &e.timers[kind]
		if (s.how == cleared) != (f.Due == keyset.Never) || s.how == byRetryRule || s.stage != Idle {
			return false
		}
	}
	return e.Dating.Stamped == 0 || e.Dating.Cleared
}

// Lead returns how long before a hold-down ends the event sets its timers differently (wakes_at_hold_down).
func (r *Resolver) Lead(e *Effect) int64 {
	if r.profile.WakesAtHoldDown && e.timers[Probe].how == byProbeRule {
		return e.probe.now
	}
	return 0
}

// nobody is the Counter of a stand-in.
type nobody struct{}

func (nobody) Wants(*overload.Member) bool                            { return true }
func (nobody) Demand(*overload.Member, *overload.Demand, keyset.Span) {}
func (nobody) Spell(*overload.Member, *overload.Spell)                {}

// openStandInEntry puts a stand-in into a spell that foretells each fetch for which it has a timer.
func (r *Resolver) openStandInEntry(now int64) {
	r.Counter, r.entry.counted = nobody{}, true
	r.entry.demand = r.Demand()
	r.openSpell(now)
}

// Counted reports whether a Counter watches the resolver.
func (r *Resolver) Counted() bool { return r.entry.counted }

// InRhythm reports whether the resolver is not counted, or is in a spell like that of a stand-in.
func (r *Resolver) InRhythm(now int64) bool {
	e := &r.entry
	if !e.counted || e.spell.Period == 0 {
		return true
	}
	for kind, f := range r.Timers.Fetch {
		if run, _, _ := r.rhythm(Event(kind)); f.Due != keyset.Never && now < e.spell.Restart && e.spell.Runs[run].Period == 0 {
			return false
		}
	}
	return e.slips == [Fetches]slip{}
}
