package fastforward

import (
	"cmp"
	"math"
	"math/bits"
	"sync/atomic"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// learnEdge adds the edge that a slot lacks, if there is room, and returns it as find does.
func (p *Player) learnEdge(slot *atomic.Pointer[edges], now int64, learn func() placed) (e *placed, until int64) {
	a := p.Scene.automaton
	known, seen := slot.Load(), p.views(now)
	if a.room.Load() <= 0 || known != nil && known.lessons >= mostLessons || seen == unknownViews {
		return nil, now
	}
	learned := learn()
	learned.views = seen
	if learned.exact {
		learned.showing = p.exactly(now)
	}
	until = p.holdsUntil(&learned, now)
	if until <= now {
		a.add(p.class, slot, placed{})
		return nil, now
	}
	a.add(p.class, slot, learned)
	return &learned, until
}

// lesson has stand-ins play an event of the resolver's node, given the edges that its cue already has.
// Where a change at the root makes no difference to the event, one edge spans that.
func (p *Player) lesson(cue resolver.Cue, known *edges, now int64) placed {
	const mostSpans = 256
	e, until := p.playForAll(cue, now, false)
	if e.asks && (e.exact || p.holdsUntil(&placed{from: now, until: until, edge: &e}, now) <= now) {
		e, until = p.playForAll(cue, now, true)
		e.asks, e.exact = true, true
		e.ranges = resolver.AnyRanges
	}
	// Readers cannot look ahead.
	for spans := 0; len(p.r.Upstreams) == 0 && now < until && until < p.Scene.End && spans < mostSpans; spans++ {
		if later := known.at(until); later != nil {
			if *later.edge == e {
				return placed{from: now, until: later.until, edge: later.edge}
			}
			break
		}
		next, nextUntil := p.playForAll(cue, until, false)
		if next != e || nextUntil <= until {
			break
		}
		until = nextUntil
	}
	return placed{from: now, until: until, edge: new(e)}
}

// playForAll returns the edge of an event, whichever site a member asks first, and until when that holds:
// for all sets that are alike, or only for these.
func (p *Player) playForAll(cue resolver.Cue, now int64, theseSets bool) (e edge, until int64) {
	root, part := p.Scene.Root, p.part(cue)
	until = keyset.Never
	var done uint64
	for homes := p.class.Homes(p.node.shape.Layout(root.World)); homes != 0; homes &^= done {
		part.Home = bits.TrailingZeros64(homes)
		consulted, alike := p.understudy().Play(part, now)
		p.rehearsed++
		covered := root.standsFor(part.Home, homes, consulted, now)
		switch played := p.edgeOf(cue, consulted, alike); {
		case done == 0, played == e:
			e = played
		case len(part.Upstreams) > 0 || cue.EndsLate():
			e = edge{}
		default:
			e.isFork, played.isFork = true, true
			e = edge{forks: cmp.Or(e.forks, &fork{homes: done, edge: e}).with(covered, &played)}
		}
		if consulted.Sites != 0 {
			consulted.Sites |= covered
		}
		holds, same := root.sitesUntil(consulted, now)
		if consulted.ThisSet || theseSets {
			holds = same
		}
		until, done = min(until, consulted.Until, max(holds, same)), done|covered
	}
	return e, until
}

// part returns that of an event at the resolver's node.
func (p *Player) part(cue resolver.Cue) *resolver.Part {
	return &resolver.Part{
		World: p.Scene.World, Upstreams: p.r.Upstreams, Class: &p.class.Class, Shape: &p.node.shape, Cue: cue,
		Then: p.course.then,
	}
}

// understudy returns the Player's stand-in, which most never need.
func (p *Player) understudy() *resolver.StandIn {
	if p.standIn == nil {
		p.standIn = new(resolver.StandIn)
	}
	return p.standIn
}

// standsFor returns those of some homes from which an event would have read the same sets as it did from one.
func (root *Root) standsFor(home int, homes uint64, c *resolver.Consulted, now int64) (covered uint64) {
	if c.Sites == 0 {
		return homes
	}
	if c.Sites != 1<<home {
		// It has asked all sites that are in service. From any of those it would have had the same choice.
		if out, _ := keyset.Within(root.Sites[home].Outages[keyset.UDP], now); out || c.Sites&(1<<home) == 0 {
			return 1 << home
		}
		homes &= c.Sites
	}
	for set := root.Served[home].SetAt(now); homes != 0; homes &= homes - 1 {
		if site := bits.TrailingZeros64(homes); root.Served[site].SetAt(now) == set {
			covered |= 1 << site
		}
	}
	return covered
}

// edgeOf returns that of the event which the stand-in has just played.
func (p *Player) edgeOf(cue resolver.Cue, c *resolver.Consulted, alike bool) (e edge) {
	e.asks = c.Upstreams
	if e.asks {
		e.ranges, e.exact = c.Ranges, c.ThisSet
	}
	if !alike {
		return e
	}
	e.Effect, e.to = p.standIn.Effect, p.node
	if next := &p.standIn.Next; !identical(next, &p.node.shape) {
		e.to = p.Scene.automaton.node(p.class, next)
		return e
	}
	e.lead = int32(p.class.Lead(&e.Effect))
	switch {
	case cue == resolver.Restarted:
		e.sets, e.repeats = e.Sets()
		// Only the last of many restarts is played, so that one must undo any timers that the others start.
		e.repeats = e.repeats && (e.Dating.Stamped == 0 || e.Dating.Cleared) && !e.UnsetsClock
	case cue.Event() < resolver.Fetches:
		period, steady := p.class.Period(cue.Event(), &e.Effect)
		e.period, e.steady = int32(period), steady && period <= math.MaxInt32
		if cue.Usual() {
			e.ending, _ = e.Blocked(cue)
			e.repeats = e.steady || e.ending != 0
		}
	}
	return e
}
