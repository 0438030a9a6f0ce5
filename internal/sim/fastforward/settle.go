package fastforward

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// While a hold-down runs, a lull has members that wait for it and members that are done, and nobody could say which the
// resolver is. But each timer runs out, and each fetch comes. So once it has run for long enough without an outage, it
// is surely at one of the members that it never leaves. If no timer runs there, the lull has settled: the anchors'
// times no longer matter, and the resolver can coast on.

// A move is an event that takes a running resolver from one member of a lull to another, or to the same.
type move struct {
	from, to int
	cue      resolver.Cue
	// edge is nil if it is a timer that runs out.
	*edge
}

func (m *move) stamps() bool { return m.edge != nil && m.Dating.Stamped != 0 }

// A stay holds the latest times at which a resolver comes to a member, last started a timer before, and leaves it for
// good. They count from when it begins to run undisturbed.
type stay struct{ arrives, stamped, leaves int64 }

// findSettled returns the edge from a lull to the members at which it settles, if it does. Its period is how long
// that takes.
func (p *Player) findSettled(from *lull, now int64) placed {
	s := p.newSearch(from, now)
	if !s.run(from, false) || !p.class.IgnoresOldTimes() {
		return s.nothing()
	}
	settled, takes := lull{traits: s.traits}, int64(0)
	settled.redated, settled.varied = false, false
	for i, stay := range s.stays() {
		m := s.members[i]
		stamps := func(m move) bool { return m.from == i && m.stamps() }
		switch {
		case !m.node.shape.On():
		case stay.leaves != keyset.Never:
			takes = max(takes, stay.leaves+1)
		case m.node.shape.Timed() || slices.ContainsFunc(s.moves, stamps):
			return s.nothing()
		default:
			settled.members = append(settled.members, m)
		}
	}
	if len(settled.members) == 0 || takes > math.MaxInt32 {
		return s.nothing()
	}
	s.found.lull, s.found.period = p.Scene.automaton.lull(p.class, &settled), int32(takes)
	return s.found
}

// stays returns that of each member. One on a cycle, or after one, is never left for sure.
func (s *search) stays() []stay {
	stays := slices.Repeat([]stay{{leaves: keyset.Never}}, len(s.members))
	for range s.members { // Each time, at least one more is worked out, if any can be.
		for i := range stays {
			stays[i].leaves = s.leaves(i, &stays[i], stays)
		}
	}
	return stays
}

// leaves completes the stay of one member from those of the others, and returns its end.
func (s *search) leaves(i int, own *stay, stays []stay) int64 {
	// forced says which kinds of fetch lead elsewhere, and postponed which timers may be set again and again.
	var forced, postponed [resolver.Fetches]bool
	restamped := false
	for _, m := range s.moves {
		switch before := stays[m.from]; {
		case m.from == i && m.to == i:
			restamped = restamped || m.stamps()
			for kind := range resolver.Fetches {
				postponed[kind] = postponed[kind] || m.Touches(kind)
			}
		case m.from == i && m.edge != nil && m.cue.Event() < resolver.Fetches:
			forced[m.cue.Event()] = true
		case m.to == i && before.leaves == keyset.Never:
			return keyset.Never
		case m.to == i && m.stamps():
			own.arrives, own.stamped = max(own.arrives, before.leaves), max(own.stamped, before.leaves)
		case m.to == i:
			own.arrives, own.stamped = max(own.arrives, before.leaves), max(own.stamped, before.stamped)
		}
	}
	leaves := keyset.Never
	for kind, wait := range s.waits {
		if forced[kind] && !postponed[kind] {
			leaves = min(leaves, own.arrives+int64(wait))
		}
	}
	if runs := s.class.Runs(&s.members[i].node.shape); runs > 0 && !restamped {
		leaves = min(leaves, max(own.arrives, own.stamped+runs))
	}
	return leaves
}
