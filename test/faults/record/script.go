package record

import "slices"

// Script describes the variants of one plan that the clients choose from. The number of a variant has a
// bit for each movable step that it puts off by an hour, and one more if it adds or removes the limits.
// Of the two populations, the second has an extra group.
type Script struct {
	Phases       []string // baseline, then the steps
	Irreversible []bool   // for each phase, whether its step revokes or destroys a key
	Movable      []int    // phases
	HasLimits    bool     // in variant 0
}

// Last returns the number of the last step.
func (s Script) Last() int { return len(s.Phases) - 1 }

// Late returns the bit that puts a step off, or 0 if it is not movable.
func (s Script) Late(phase int) int {
	if i := slices.Index(s.Movable, phase); i >= 0 {
		return 1 << i
	}
	return 0
}

// OtherLimits returns the bit that adds or removes the limits.
func (s Script) OtherLimits() int { return 1 << len(s.Movable) }

// Plans counts the variants.
func (s Script) Plans() int { return 2 * s.OtherLimits() }

// Limited returns the variant that has limits and moves no step.
func (s Script) Limited() int {
	if s.HasLimits {
		return 0
	}
	return s.OtherLimits()
}

func (s Script) limited(plan int) bool { return plan&s.OtherLimits() == s.Limited() }

func (s Script) timing(plan, phase int) Timing {
	if plan&s.Late(phase) != 0 {
		return AnHourLate
	}
	return OnTime
}

// past returns the bits of the first steps.
func (s Script) past(steps int) (bits int) {
	for phase := range steps + 1 {
		bits |= s.Late(phase)
	}
	return bits
}

// agree reports whether two variants have the same first steps.
func (s Script) agree(a, b, steps int) bool { return (a^b)&s.past(steps) == 0 }
