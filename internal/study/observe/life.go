package observe

import (
	"slices"
	"sort"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/holdings"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
)

// standing is the keys that are held throughout some time, and those held at any moment of it.
type standing struct{ always, ever keyset.Keys }

func (s *standing) add(always, ever keyset.Keys) { s.always, s.ever = s.always&always, s.ever|ever }

// A life is what a resolver holds in each of its behaviours.
type life struct {
	courses  []holdings.Course
	timeline *keyset.Timeline
}

// A place is that of a resolver's row in the forecast.
type place struct{ sheet, row int }

// A sender is a resolver whose signals are set beside its life.
type sender struct {
	*holdings.Row
	life
	place  place
	served records.Served
}

// sendsSignals reports whether a signal from the resolver's address may be its own.
func (l life) sendsSignals() bool {
	return slices.ContainsFunc(l.courses, func(c holdings.Course) bool { return c.SendsSignals })
}

// publishedThroughout returns the keys that are in every set from one second up to another.
func (l life) publishedThroughout(from, to int64) keyset.Keys {
	keys := ^keyset.Keys(0)
	for _, set := range l.timeline.Sets[l.timeline.SetAt(from):] {
		if set.From >= to {
			break
		}
		keys &= set.Published
	}
	return keys
}

// during returns which of the known keys a resolver holds from one second up to another, over all its candidates.
// For the shares, only the time counts in which it would signal one of them.
func (l life) during(from, to int64, known keyset.Keys, signalling bool) standing {
	held := standing{always: known}
	if len(l.courses) == 0 {
		held.add(0, known)
	}
	for k := range l.courses {
		course := &l.courses[k]
		isOff := course.IsOff(from) && course.IsOff(to-1)
		switch {
		case signalling && (!course.SendsSignals || isOff):
			continue
		case isOff:
			held.add(0, 0)
			continue
		}
		if course.SignalsOnlyPublished {
			held.always &= l.publishedThroughout(from, to)
		}
		after := sort.Search(len(course.Holdings), func(i int) bool { return course.Holdings[i].From > from })
		for _, h := range course.Holdings[max(after-1, 0):] {
			if h.From >= to {
				break
			}
			sure, possible := h.Trusts&known, h.Trusts&known
			if h.Open {
				possible = known
			}
			if !signalling || h.Running && possible != 0 {
				held.add(sure, possible)
			}
		}
	}
	return held
}

// turningDays appends, in order, every day that may differ from the one before, also if each change comes some slack
// sooner or later, and the day after the last. So what is found of a day does not depend on which others are compared.
func (c *comparing) turningDays(days []int, l life, slack int64) []int {
	days = append(days, 0, c.days)
	first := c.second(0)
	add := func(second int64) {
		for _, shift := range [...]int64{-slack, 0, slack} {
			if second >= first-shift {
				day := int((second + shift - first) / input.Day)
				days = append(days, min(day, c.days), min(day+1, c.days))
			}
		}
	}
	for _, course := range l.courses {
		for _, at := range course.Switches {
			add(at)
		}
		for _, h := range course.Holdings {
			add(h.From)
		}
		if course.SignalsOnlyPublished {
			for _, phase := range c.timeline.Phases {
				add(phase.From)
			}
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// stretches appends those in which a resolver signals.
func (c *comparing) stretches(stretches []stretch, l life, forwards bool) []stretch {
	var few [16]int
	var slack int64
	if forwards {
		slack = c.slack
	}
	turns := c.turningDays(few[:0], l, slack)
	for i, day := range turns[:len(turns)-1] {
		s := stretch{from: day, to: turns[i+1]}
		s.standing = l.during(c.second(day), c.second(day+1), c.known|c.unnamed, true)
		if s.ever == 0 {
			continue
		}
		if forwards {
			s.loosely = l.during(c.second(day)-slack, c.second(day+1)+slack, c.known, false)
		}
		stretches = append(stretches, s)
	}
	return stretches
}
