package fastforward

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A lull is all the places that a resolver may have come to, whatever its timers and its outages were, if it fares
// alike in each. Lulls are the nodes of a second automaton, in which a step is a change at the root or in a cache.
type lull struct {
	// onward holds the edges to the next lull, and noticed those where a Notice comes first.
	onward, noticed atomic.Pointer[edges]
	// settles holds those to what is left of it in the end.
	settles atomic.Pointer[edges]
	traits
	members []member
}

type traits struct {
	// failure is that of all members that are on, and not about to fetch.
	failure resolver.Standing
	// outages is set if the resolver may be switched off.
	outages bool
	// redated is set once an event may have set its anchors' times. Then any of their timers may run out at any time.
	redated bool
	// varied is set once a phase's record would depend on the member.
	varied bool
	// waits holds the furthest that any event has set each fetch timer.
	waits [resolver.Fetches]int32
}

type member struct {
	node *node
	resolver.Timing
	failure resolver.Standing
}

const mostMembers = 48

// anyStanding is a lull's until a member shows one.
var anyStanding = resolver.Standing{Cause: verdict.Causes}

// A search finds the members of the next lull.
type search struct {
	*Player
	now int64
	lull
	moves []move
	// first is a member of the last lull.
	first *resolver.Shape
	// found is the edge so far. It holds where all those that the search has taken do.
	found placed
	// start is the first edge of a start. Others may be unlike it, or keep the anchors' times.
	start         *edge
	unlike, keeps bool
}

// findLull returns the edge from a lull to the next. It leads to none if timers then matter, and is that of a start if
// all starts in the next are alike.
func (p *Player) findLull(from *lull, noticed bool, now int64) placed {
	s := p.newSearch(from, now)
	if !s.run(from, noticed) {
		return s.nothing()
	}
	slices.SortFunc(s.members, compareMembers)
	s.found.lull, s.found.unsettled = p.Scene.automaton.lull(p.class, &s.lull), s.redated && s.keeps
	if !s.unlike && !s.found.unsettled && s.start != nil {
		s.found.to, s.found.Effect = s.start.to, s.start.Effect
	}
	return s.found
}

func (p *Player) newSearch(from *lull, now int64) *search {
	s := &search{Player: p, now: now, first: &from.members[0].node.shape}
	s.traits = from.traits
	s.found = placed{from: keyset.Always, until: keyset.Never, edge: &edge{asks: len(p.r.Upstreams) > 0}}
	s.found.ranges = resolver.AnyRanges
	return s
}

// run reports whether there is a next lull that is of any use.
func (s *search) run(from *lull, noticed bool) (ok bool) {
	defer func(n *node) { s.node = n }(s.node)
	// Members that differ both in their records and after a start will not meet again, unless they settle.
	return s.begin(from, noticed) && s.complete() && (!s.varied || !s.unlike || s.redated && s.keeps)
}

// nothing returns an edge that leads to no lull.
func (s *search) nothing() placed {
	*s.found.edge = edge{asks: s.found.asks, ranges: s.found.ranges}
	return s.found
}

// begin takes over the members of the last lull.
func (s *search) begin(from *lull, noticed bool) (ok bool) {
	if noticed {
		s.failure = anyStanding
	}
	for _, m := range from.members {
		switch {
		case m.Urgent:
		case noticed && !s.takeEach(m, resolver.NoticeCues(&m.node.shape, s.outages)), !noticed && !s.reach(m):
			return false
		}
	}
	return true
}

// complete adds all that the members can come to.
func (s *search) complete() (ok bool) {
	for followed, aged := 0, 0; followed < len(s.members) || s.redated && aged < len(s.members); {
		if followed < len(s.members) {
			m := s.members[followed]
			followed++
			if !s.takeEach(m, m.Cues(&m.node.shape, s.outages)) {
				return false
			}
			continue
		}
		from := s.members[aged]
		aged++
		for _, later := range from.node.shape.Running() {
			to := member{s.Scene.automaton.node(s.class, &later), from.Timing, from.failure}
			if to.node == nil || !s.reach(to) {
				return false
			}
			s.noteMove(from, to, move{})
		}
	}
	return true
}

// takeEach adds the members to which some cues lead from one.
func (s *search) takeEach(from member, cues []resolver.Cue) (ok bool) {
	for _, cue := range cues {
		s.node = from.node
		e, _ := s.placed(cue, s.now)
		s.narrow(e)
		if e == nil || e.to == nil {
			return false
		}
		timing, idle := from.After(&e.Effect)
		to := member{e.to, timing, e.Failure}
		if !idle || !s.reach(to) {
			return false
		}
		s.noteMove(from, to, move{cue: cue, edge: e.edge})
		s.redated = s.redated || e.Dating.Cleared || e.Dating.Stamped != 0
		for kind := range resolver.Fetches {
			s.waits[kind] = max(s.waits[kind], e.Wait(kind))
		}
		if cue.Starts() {
			s.start = cmp.Or(s.start, e.edge)
			s.unlike = s.unlike || e.to != s.start.to || !e.StartsLike(&s.start.Effect)
			s.keeps = s.keeps || !e.Dating.Cleared
		}
	}
	return true
}

func (s *search) noteMove(from, to member, m move) {
	if from.node.shape.On() && to.node.shape.On() {
		m.from, m.to = slices.Index(s.members, from), slices.Index(s.members, to)
		s.moves = append(s.moves, m)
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
	shape := &m.node.shape
	s.members, s.varied = append(s.members, m), s.varied || !shape.RecordsLike(s.first)
	shows := shape.On() && !m.Urgent
	if shows && s.failure == anyStanding {
		s.failure = m.failure
	}
	return (!shows || m.failure == s.failure) && shape.DatedLike(s.first) && len(s.members) <= mostMembers
}

// compareMembers gives most equal sets one order. For the others there are two lulls.
func compareMembers(a, b member) int {
	return cmp.Or(cmp.Compare(a.node.hash, b.node.hash), slices.Compare(bytesOf(&a.Timing), bytesOf(&b.Timing)))
}

// lull returns the class's own that is like the given one, or nil if there is no room for it.
func (a *automaton) lull(c *class, like *lull) *lull {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.lulls {
		if l.traits == like.traits && slices.Equal(l.members, like.members) {
			return l
		}
	}
	if len(c.lulls) == mostNodes || !a.take(unsafe.Sizeof(*like)+uintptr(len(like.members))*unsafe.Sizeof(member{})) {
		return nil
	}
	l := &lull{traits: like.traits, members: slices.Clone(like.members)}
	c.lulls = append(c.lulls, l)
	return l
}
