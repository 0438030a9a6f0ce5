package root

import (
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// A phase's key covers the plan only up to that phase's end. So whatever a World tells of a second rests on nothing
// later, and it holds no value of the plan as a whole, apart from its Foresight.

// Foresight bounds what the plan will ever do. It may spare work, and must decide nothing: the plain scheduler's World
// is Blind, so a rule that rests on a bound makes the two schedulers disagree.
type Foresight struct {
	// Length is the time from the first set to the plan's end, and LongestTTL that of any set.
	Length, LongestTTL int64
	// Fastest is the least propagation delay of any site at any time.
	Fastest int64
	// A set's margin is the time that its signatures have beyond the TTL when it is last served. LeastMargin is that of
	// any set. Spare is the usual one, so a clock that is no further ahead seldom has signatures end before the TTL.
	LeastMargin, Spare int64
	// Theft is set if any key is stolen.
	Theft bool
}

func (w *World) foresee() Foresight {
	f := Foresight{Length: w.End - w.Sets[0].From, LongestTTL: w.longestTTL[len(w.Sets)-1]}
	f.Fastest, f.Theft = w.Worlds[len(w.Worlds)-1].Fastest, w.Phases[len(w.Phases)-1].Stolen != 0
	margins := []int64{keyset.Never}
	for set := range len(w.Sets) - 1 {
		margins = append(margins, w.Sets[set].Expiration-w.GoneBy(set))
	}
	slices.Sort(margins)
	f.LeastMargin, f.Spare = margins[0], margins[len(margins)/2]
	return f
}

// NewBlindWorld is NewWorld with only the Foresight that holds for every plan.
func NewBlindWorld(t *keyset.Timeline) *World {
	const longest = 16 * plan.MaxLength
	first := NewWorld(t)
	for _, w := range first.Worlds {
		w.Foresight = Foresight{Length: longest, LeastMargin: keyset.Always, Theft: w.Foresight.Theft}
	}
	return first
}
