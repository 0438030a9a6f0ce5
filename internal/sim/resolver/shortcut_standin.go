package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
)

// A stand-in is a resolver made of a Class, a Shape and a Cue, and of nothing else. It plays an event by the same rules
// as any other. Its timers and dates hold values that no rule works out, so whatever the rules set shows.
// That is the event's Effect, which every resolver of that class and shape can then Follow without the rules.

// untouched is a stand-in's timer that is set, but not due. someTime is in its other timers.
var untouched = Fetch{Due: ahead}

const someTime = ahead + 1

// StandIn plays events for whole classes. It can be used again, and its zero value is ready.
type StandIn struct {
	// Effect and Next are what the last event led to.
	Effect
	Next Shape

	// hurried is that of the Class.
	hurried bool
	// own is set if the event depended on something that a stand-in lacks, and ownBy is what had led to that.
	own          bool
	ownBy        Consulted
	r            Resolver
	behaviour    population.Behaviour
	observations observations
}

// Part is what a StandIn plays: one event of any member of a Class that has some Shape and asks some site first.
type Part struct {
	World     *root.World
	Upstreams []Upstream
	Class     *Class
	Shape     *Shape
	Home      int
	Cue       Cue
	// Then is what it awaits after the event, if that is an observation.
	Then Sight
}

// Play reports whether all who have that part fare alike. In either case it returns what that depends on.
func (s *StandIn) Play(part *Part, now int64) (c *Consulted, alike bool) {
	r := s.cast(part)
	r.takeCue(part.Cue, now)
	if part.Cue == looked || part.Cue == lookedUnprobed {
		if r.evidence.sight.has(hasPending) {
			r.Consulted = nothingConsulted
			return &r.Consulted, false
		}
		s.await(now, part.Then)
	}
	before, failure := r.Timers.Fetch, r.Standing()
	ran, doubt := r.runs(), r.whyInDoubt()
	if part.Cue == lastStarted || part.Cue == keptRunning {
		r.halt()
		r.comeUp(now, part.Cue == lastStarted)
	} else {
		r.Step()
	}

	if s.own {
		return &s.ownBy, false
	}
	c = &r.Consulted
	s.Dating, alike = r.store.Dating(r.clock.elapsed(now))
	if !alike {
		return c, false
	}
	were := part.Shape.state.dates()
	for i, date := range r.dates() {
		if isSet(*date) && *date != *were[i] && (date != &r.life.clockSetAt || !s.UnsetsClock) {
			return c, false
		}
	}
	if !r.Shape(now, &s.Next) || !r.readTimers(now, &before) {
		return c, false
	}
	s.Failure = r.Standing()
	s.Shows = s.Failure != failure || r.life.on != part.Shape.state.life.on
	s.OverwritesHurry = s.hurried && s.started && r.overwritesHurry()
	s.Forgets = r.clock.origin != firstOrigin
	s.setsClock = part.Shape.state.life.clockSetAt != r.life.clockSetAt
	s.changes = s.Next.differences(part.Shape)
	if ran && !s.UnsetsClock {
		s.noteRunning(part.Shape, doubt)
	}
	return c, true
}

// Install gives a part's Shape another image, as a resolver's Install does. It reports whether Next is the result.
func (s *StandIn) Install(part *Part, image keyset.Keys, now int64) bool {
	r := s.cast(part)
	r.install(population.Install{At: now, Anchors: image})
	return r.Shape(now, &s.Next)
}

func (s *StandIn) cast(part *Part) *Resolver {
	c, r := part.Class, &s.r
	s.Effect, s.own = Effect{}, false
	s.hurried = c.hurried
	c.describe(&s.behaviour, part.Home)
	*r = Resolver{profile: c.profile, prospects: c.prospects, standIn: s}
	r.World, r.Upstreams = part.Shape.Layout(part.World), part.Upstreams
	r.Leaf = true
	r.behave(&s.behaviour)
	r.route.Pinned, r.started = c.pinned, keyset.Always
	r.clock.doubt, r.freshStateAt = int64(c.clockDoubt), keyset.Never
	r.assumeUndated(part.Shape, everywhere)
	r.store.StandIn(part.Shape.overdue)
	s.await(ahead, Sight{})
	return r
}
