package fastforward

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// place is where a Player's resolver stands in the automaton.
type place struct {
	// class is nil if the rules play all of its events.
	class *class
	// node is that of its shape, or nil, before until.
	node  *node
	until int64
	// skippedTo is the second of the next event, if no proof covers that.
	skippedTo int64
	// idled counts the skips since its shape changed.
	idled int
}

// An edge ends wherever the clock of any member might tell. So after mostIdling skips, a resolver tries a proof of its own.
const mostIdling = 4

// enrol finds the resolver's class.
func (p *Player) enrol() {
	p.place = place{until: keyset.Always, skippedTo: keyset.Always}
	key, ok := p.r.Class()
	if !ok || p.Watch != nil || p.history != nil {
		return
	}
	a := p.Scene.automaton
	if p.classesOf != a || len(p.classes) == mostClasses {
		p.classes, p.classesOf = map[resolver.Class]*class{}, a
	}
	c, known := p.classes[key]
	if !known {
		c = a.class(key)
		p.classes[key] = c
	}
	if c != nil && a.join(c) {
		p.class = c
	}
}

// locate finds the resolver's node, if it may have moved, and reports whether it has one.
func (p *Player) locate(now int64) bool {
	if now >= p.until {
		p.node, p.until = nil, keyset.Never
		if p.r.Shape(now, &p.shape) {
			p.node, p.until = p.Scene.automaton.node(p.class, &p.shape), p.r.ShapeUntil(now, &p.shape)
		}
	}
	return p.node != nil && now < p.until
}

// follow takes the resolver along the edge of its next event, or past that and others. It reports whether there is one.
func (p *Player) follow(now int64) bool {
	r := &p.r
	if p.class == nil || !p.locate(now) {
		return false
	}
	cue, ok := r.Cue(now)
	if !ok {
		return false
	}
	e, _ := p.edge(cue, now)
	if e != nil && e.Competed {
		switch r.Luck(e.Rival, now) {
		case resolver.Beaten:
			cue += resolver.Defeated
			e, _ = p.edge(cue, now)
		case resolver.Burst:
			return false
		}
	}
	if e == nil {
		return false
	}
	if e.idle && cue.Usual() && now != p.skippedTo {
		if p.idled++; p.idled > mostIdling && p.class.Doubtful() {
			p.idled = 0
			return false
		}
		p.borrow(now)
		p.skip(now)
		if p.skippedTo = r.Next(); p.skippedTo != now {
			return true
		}
	}
	p.take(cue, e, now)
	return true
}

func (p *Player) take(cue resolver.Cue, e *edge, now int64) {
	r, next := &p.r, &e.to.shape
	if e.idle {
		next = nil
	}
	newSpell := r.Follow(cue, &e.Effect, next, now)
	p.Edges++
	redated := e.Forgets || e.Dating.Stamped != 0
	if p.node = e.to; redated || !e.idle && p.until != keyset.Never {
		p.until = r.ShapeUntil(now, &e.to.shape)
	}
	if !e.idle {
		r.Record(now)
		p.idled = 0
	}
	p.proofs.leave(now, !e.idle || redated || newSpell)
}

// edge returns that of a cue, and until when it holds. It is nil if the rules must play the event.
func (p *Player) edge(cue resolver.Cue, now int64) (e *edge, until int64) {
	views, ok := p.views(now)
	if !ok {
		return nil, now
	}
	slot := &p.node.edges[cue]
	known := slot.Load()
	if known != nil {
		for i := known.search(views, now); i < len(known.list) && known.list[i].views == views; i++ {
			if until := p.holdsUntil(&known.list[i], now); until > now {
				return known.list[i].shared(), until
			}
		}
	}
	a := p.Scene.automaton
	if a.room.Load() <= 0 || known != nil && known.lessons >= mostLessons {
		return nil, now
	}
	learned := p.lesson(cue, known, now)
	learned.views = views
	if until = p.holdsUntil(&learned, now); until <= now {
		a.add(p.class, slot, placed{})
		return nil, now
	}
	a.add(p.class, slot, learned)
	return learned.shared(), until
}

func (e *edge) shared() *edge {
	if e.to == nil {
		return nil
	}
	return e
}

// views brings the resolver's readers up to a second, and returns what they show.
func (p *Player) views(now int64) (all views, known bool) {
	for i, upstream := range p.r.Upstreams {
		if all <<= 16; upstream != nil {
			reader := &p.readers[i]
			reader.seek(now)
			if reader.views[reader.stretch] == unknownView {
				return 0, false
			}
			all |= views(reader.views[reader.stretch])
		}
	}
	return all, true
}

// holdsUntil returns until when an edge with the right views holds for the resolver. That is now if it does not.
func (p *Player) holdsUntil(e *placed, now int64) int64 {
	if e.from > now {
		return now
	}
	until := e.until
	if e.asks {
		for i, upstream := range p.r.Upstreams {
			if reader := &p.readers[i]; upstream != nil {
				until = min(until, reader.alikeUntil(p.Scene.World, reader.stretch, now, &e.ranges))
			}
		}
	}
	return until
}

// borrow makes a proof of each edge that leads back to the resolver's node, where it has none of its own.
func (p *Player) borrow(now int64) {
	r, ps := &p.r, &p.proofs
	if !r.InRhythm(now) {
		return
	}
	ps.claim()
	t, horizon := &r.Timers, min(r.Timers.Life, p.notice, p.Scene.Until)
	for kind := range resolver.Fetches {
		if t.Fetch[kind].Due == keyset.Never || t.Fetch[kind].Due < ps.of[kind].until {
			continue
		}
		if e, made := p.proofOf(r.CueOfFetch(kind), now); e != nil {
			period, steady := r.Period(kind, &e.Effect)
			made.period, made.postpones = period, e.Dating.Stamped
			made.renews, made.life = e.Renewed, e.Lifetime
			if e.Inherited != resolver.None { // It is left to realign to fit this to the cache's rhythm.
				made.cache, made.longest = e.Inherited, e.Longest
				made.onlyAt = keyset.Always
			}
			if steady {
				ps.of[kind] = made
			}
		}
	}
	if t.Restart.Next < horizon && t.Restart.Next >= ps.of[resolver.Restart].until {
		if e, made := p.proofOf(resolver.Restarted, now); e != nil && r.Resets(&e.Effect) {
			for kind, f := range t.Fetch {
				made.sets[kind] = f.Due != keyset.Never
			}
			ps.of[resolver.Restart] = made
		}
	}
}

// proofOf begins the proof of a cue's event, if its edge changes nothing.
func (p *Player) proofOf(cue resolver.Cue, now int64) (*edge, proof) {
	e, until := p.edge(cue, now)
	if e == nil || !e.idle || !e.InRhythm && p.r.Counted() {
		return nil, proof{}
	}
	until = min(until, p.until-p.r.Lead(&e.Effect))
	return e, proof{until: until, spared: e.Competed, steadyUntil: keyset.Never, onlyAt: keyset.Never}
}
