package fastforward

import (
	"math"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// After a change, a lull has members that have seen it and members that have not, and nobody could say which the
// resolver is. But each fetch comes in the end. So after long enough without a turn, the resolver is surely at one of
// the members that it need never leave: the lull has settled.

// settle gives a crossing its rest, if any member is left for good.
func (s *search) settle(c *crossing) {
	// A member on a cycle, or after one, is never left for sure.
	leaves := slices.Repeat([]int64{keyset.Never}, len(s.members))
	var takes int64
	for found := true; found; {
		found = false
		for i := range leaves {
			if leaves[i] != keyset.Never {
				continue
			}
			leaves[i] = s.leaves(i, leaves)
			if leaves[i] != keyset.Never {
				found, takes = true, max(takes, leaves[i]+1)
			}
		}
	}
	if takes > 0 && takes <= math.MaxInt32 {
		c.rest, c.settlesIn = s.crossingTo(func(i int) bool { return leaves[i] == keyset.Never }), int32(takes)
	}
}

// leaves returns by how long after a turn the resolver has left one member for good, given the same of the others.
func (s *search) leaves(i int, others []int64) int64 {
	// forced says which kinds of fetch lead elsewhere, and postponed which timers may be set again and again.
	var forced, postponed [resolver.Fetches]bool
	var arrives int64
	for _, m := range s.moves {
		switch {
		case m.from == i && m.to == i:
			for kind := range resolver.Fetches {
				postponed[kind] = postponed[kind] || m.Touches(kind)
			}
		case m.from == i && m.edge != nil && m.cue.Event() < resolver.Fetches:
			forced[m.cue.Event()] = true
		case m.to == i && others[m.from] == keyset.Never:
			return keyset.Never
		case m.to == i:
			arrives = max(arrives, others[m.from])
		}
	}
	leaves := keyset.Never
	for kind, wait := range s.waits {
		if forced[kind] && !postponed[kind] {
			leaves = min(leaves, arrives+int64(wait))
		}
	}
	return leaves
}
