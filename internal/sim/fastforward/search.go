package fastforward

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

const mostMembers = 48

// A search finds the members of the next lull.
type search struct {
	*Player
	now int64
	lull
	from *lull
	// entries holds the edges of the turn itself, and moves those between the members.
	entries []*edge
	moves   []move
	// found is the edge so far. It holds where all those that the search has taken do.
	found placed
}

// A move is an event that takes a resolver from one member of a lull to another, or to the same.
type move struct {
	from, to int
	cue      resolver.Cue
	// edge is nil if it is a timer that runs out.
	*edge
}

// findLull returns the edge of a turn. It has no crossing if timers then matter.
func (p *Player) findLull(from *lull, t turn, now int64) placed {
	defer func(n *node) { p.node = n }(p.node)
	s := &search{Player: p, now: now, from: from}
	s.traits = from.traits
	s.found = placed{from: keyset.Always, until: keyset.Never, edge: &edge{asks: len(p.r.Upstreams) > 0}}
	s.found.ranges = resolver.AnyRanges
	s.run(t)
	s.found.edge = p.Scene.automaton.shared(s.found.edge)
	return s.found
}

func (s *search) run(t turn) {
	if !s.enter(t) {
		return
	}
	var entry *edge
	if t >= started {
		entry = sameStart(s.entries)
	}
	if entry != nil && entry.Dating.Cleared {
		s.aging = false
	}
	if !s.complete() {
		return
	}
	if c := s.crossingTo(func(int) bool { return true }); c != nil {
		c.entry, c.shows = entry, c.lull.on != s.from.on || c.lull.failure != s.from.failure
		for _, e := range s.entries {
			c.entering.add(s.class, e)
		}
		s.settle(c)
		s.found.crossing = c
		if t == onward && len(s.r.Upstreams) == 0 {
			s.joinNext()
		}
	}
}

// joinNext prolongs a brief crossing by the next, if that is brief too and stays in its lull.
// A change of keys would otherwise be a turn for each site that it reaches.
func (s *search) joinNext() {
	f, c := &s.found, s.found.crossing
	if !c.isBrief(s.now, f.until) {
		return
	}
	next, until := s.cross(c.lull, onward, f.until)
	if next != nil && next.lull == c.lull && next.inside == c.inside && next.isBrief(f.until, until) {
		f.from, f.until = s.now, until
		c.rest, c.restart = nil, nil
		c.narrows = false
	}
}

// isBrief reports whether little is lost if a resolver neither settles nor lands between two seconds.
func (c *crossing) isBrief(from, until int64) bool {
	return until-from <= input.Hour && (c.rest == nil || until-from <= int64(c.settlesIn))
}

// enter takes the members of the last lull through a turn.
func (s *search) enter(t turn) (ok bool) {
	if t >= mayRunOut && t < started {
		s.aging = t == mayRunOut
	}
	if t == detourBegins || t == detourEnds {
		s.detoured = t == detourBegins
	}
	if t >= started {
		s.waits = [resolver.Fetches]int32{}
	}
	for _, m := range s.from.members {
		switch {
		case m.Urgent, t == detourEnds && m.Delayed(), t == haveRunOut && m.node.shape.HasRunningTimer():
			ok = true
		case t == noticed:
			ok = s.enterBy(m, resolver.Noticed)
		case t == surveyed:
			ok = s.enterOnce(m, resolver.Noticed)
		case t >= started:
			ok = s.enterOnSchedule(m, t)
		case t >= looked:
			ok = s.enterOnce(m, m.LookCue())
		default:
			ok = s.reach(m)
		}
		if !ok {
			return false
		}
	}
	return len(s.members) > 0
}

func (s *search) enterOnSchedule(m member, t turn) (ok bool) {
	if t > switchedOff {
		var image keyset.Keys
		t, image = s.class.imageOf(t)
		s.node = m.node
		if !s.understudy().Install(s.part(0), image, s.now) {
			return false
		}
		m.node = s.Scene.automaton.node(s.class, &s.standIn.Next)
	}
	cue := resolver.RestartedOnce
	if t == switchedOff {
		cue = resolver.SwitchedOff
	}
	return m.node != nil && s.enterBy(m, cue)
}

func (s *search) enterBy(m member, cue resolver.Cue) (ok bool) { return s.take(m, cue, s.noteEntry) }

func (s *search) noteEntry(_ member, e *edge) { s.entries = append(s.entries, e) }

// enterOnce is enterBy, but keeps no edge for the member. An observation would need one for each Sight.
func (s *search) enterOnce(m member, cue resolver.Cue) (ok bool) {
	s.node = m.node
	e, until := s.playForAll(cue, s.now, false)
	return s.follow(m, &placed{from: s.now, until: until, edge: &e}, s.noteEntry)
}

// complete adds all that the members can come to.
func (s *search) complete() (ok bool) {
	for i := 0; i < len(s.members); i++ { //nolint:intrange // The list grows.
		from := s.members[i]
		for _, cue := range from.Cues(&from.node.shape) {
			note := func(to member, e *edge) { s.moves = append(s.moves, move{i, slices.Index(s.members, to), cue, e}) }
			if !s.take(from, cue, note) {
				return false
			}
		}
		if s.aging && !s.age(i) {
			return false
		}
	}
	return true
}

// age adds what a member comes to as any of its timers runs out.
func (s *search) age(i int) (ok bool) {
	from := s.members[i]
	for _, later := range from.node.shape.Running() {
		to := member{s.Scene.automaton.node(s.class, &later), from.Timing, from.failure}
		if to.node == nil || !s.reach(to) {
			return false
		}
		s.moves = append(s.moves, move{from: i, to: slices.Index(s.members, to)})
	}
	return true
}

// take adds each member to which a cue leads from another, and reports whether it is still a lull.
func (s *search) take(from member, cue resolver.Cue, taken func(to member, by *edge)) (ok bool) {
	s.node = from.node
	found, _ := s.placed(cue, s.now)
	if !s.follow(from, found, taken) {
		return false
	}
	if !s.detoured || !slices.ContainsFunc(found.branches(), func(e *edge) bool { return e.Competed }) {
		return true
	}
	found, _ = s.placed(cue+resolver.Defeated, s.now)
	return s.follow(from, found, taken)
}

// follow is take, given the edge.
func (s *search) follow(from member, found *placed, taken func(to member, by *edge)) (ok bool) {
	s.narrow(found)
	if found == nil {
		return false
	}
	for _, e := range found.branches() {
		if e.to == nil {
			return false
		}
		timing, known := from.After(&e.Effect, &e.to.shape)
		to := member{e.to, timing, e.Failure}
		if !known || !s.reach(to) {
			return false
		}
		s.noteWaits(&e.Effect)
		taken(to, e)
	}
	return true
}

func (t *traits) noteWaits(e *resolver.Effect) {
	for kind := range resolver.Fetches {
		t.waits[kind] = max(t.waits[kind], e.Wait(kind))
	}
}

// narrow limits what is found to where an edge holds. Without one, it holds nowhere.
func (s *search) narrow(e *placed) {
	f := &s.found
	if e == nil {
		f.until = s.now
		return
	}
	f.from, f.until = max(f.from, e.from), min(f.until, e.until)
	f.exact = f.exact || e.exact
	for m, r := range e.ranges {
		if e.asks {
			f.ranges[m] = resolver.Range{Least: max(f.ranges[m].Least, r.Least), Most: min(f.ranges[m].Most, r.Most)}
		}
	}
}

// reach adds a member, and reports whether it is still a lull.
func (s *search) reach(m member) (ok bool) {
	if slices.Contains(s.members, m) {
		return true
	}
	differs := func(other member) bool { return !m.Urgent && !other.Urgent && other.failure != m.failure }
	s.members = append(s.members, m)
	return !slices.ContainsFunc(s.members, differs) && m.node.shape.DatedLike(s.from.shape) &&
		len(s.members) <= mostMembers
}

// crossingTo returns one to some of the members, from which no move leads to another. It is nil if there is no room.
func (s *search) crossingTo(has func(member int) bool) *crossing {
	c, like := new(crossing), lull{traits: s.traits}
	running := false
	for i, m := range s.members {
		if has(i) {
			like.members, running = append(like.members, m), running || m.node.shape.HasRunningTimer()
		}
	}
	like.aging = like.aging && running
	var restarts []*edge
	for _, m := range s.moves {
		if m.edge == nil || !has(m.from) {
			continue
		}
		c.inside.add(s.class, m.edge)
		if m.cue == resolver.Restarted {
			restarts = append(restarts, m.edge)
		}
	}
	c.lull, c.restart = s.Scene.automaton.lull(s.class, &like), sameStart(restarts)
	if c.lull == nil {
		return nil
	}
	c.narrows = c.restart == nil && len(restarts) > 0 && s.afterRestart(has) < len(like.members)
	return c
}

// afterRestart counts the members that a resolver can come to, once it has restarted at one of some.
func (s *search) afterRestart(has func(member int) bool) int {
	var reached uint64
	for before := ^reached; reached != before; {
		before = reached
		for _, m := range s.moves {
			if reached>>m.from&1 == 1 || has(m.from) && m.edge != nil && m.cue == resolver.Restarted {
				reached |= 1 << m.to
			}
		}
	}
	return bits.OnesCount64(reached)
}

// sameStart returns one of some edges if all are starts that leave the resolver the same, or else nil.
func sameStart(all []*edge) *edge {
	unlike := func(e *edge) bool { return e.to != all[0].to || !e.StartsLike(&all[0].Effect) }
	if len(all) == 0 || slices.ContainsFunc(all, unlike) {
		return nil
	}
	return all[0]
}
