package service

import (
	"slices"

	"halvard.example/rollcall/plan"
)

// A plan's calendar is the dates of its ZSKs, faults and outages. Steps are laid between those, so the calendar from
// before a postponement says nothing about the steps' dates after it.

// A rescheduling is an amendment that moved both a step and the calendar.
type rescheduling struct{ from, to *plan.Plan }

func reschedules(from, to *plan.Plan) bool {
	r := rescheduling{from, to}
	return slices.ContainsFunc(from.Steps, r.moves) && r.appliedTo(from).SpelledOut().Hash() != from.SpelledOut().Hash()
}

func (r rescheduling) moves(step plan.Step) bool {
	i := r.to.StepIndex(step.ID)
	return i >= 0 && r.to.Steps[i].At != step.At
}

// withAndWithout returns an earlier plan with the reschedulings since, of which the last comes first, and without them.
// There is no way back to the old dates of some steps once another has been saved on its new one.
func withAndWithout(since []rescheduling, was, is *plan.Plan, saved int) []plan.Plan {
	moved, unmoved := was, *is
	for _, r := range slices.Backward(since) {
		moved = r.appliedTo(moved)
	}
	unmoved.Steps = slices.Clone(is.Steps)
	var movedSaved, movedUnsaved bool
	for _, r := range since {
		for _, step := range r.from.Steps {
			switch i := is.StepIndex(step.ID); {
			case i < 0 || !r.moves(step):
			case i < saved:
				movedSaved = true
			default:
				unmoved.Steps[i].At, movedUnsaved = step.At, true
			}
		}
	}
	plans := []plan.Plan{onPresentDates(moved, is, saved)}
	if movedSaved && movedUnsaved {
		return plans
	}
	return append(plans, onPresentDates(was, &unmoved, saved))
}

// appliedTo moves each date of a plan's calendar as far as the rescheduling did, and so repeats no other amendment.
func (r rescheduling) appliedTo(was *plan.Plan) *plan.Plan {
	p := *was
	p.Zone.ZSK = redated(p.Zone.ZSK, r.from.Zone.ZSK, r.to.Zone.ZSK, moveSeries)
	p.Zone.Faults = redated(p.Zone.Faults, r.from.Zone.Faults, r.to.Zone.Faults,
		func(f *plan.Fault, from, to plan.Fault) { f.From += to.From - from.From })
	p.Sites = redated(p.Sites, r.from.Sites, r.to.Sites, func(s *plan.Site, from, to plan.Site) {
		s.Outages = redated(s.Outages, from.Outages, to.Outages,
			func(o *plan.Outage, from, to plan.Outage) { o.From += to.From - from.From })
	})
	return &p
}

// redated leaves a list as it is unless the others are as long.
func redated[T any](list, from, to []T, move func(_ *T, from, to T)) []T {
	if len(list) == len(from) && len(list) == len(to) {
		list = slices.Clone(list)
		for i := range list {
			move(&list[i], from[i], to[i])
		}
	}
	return list
}

func moveSeries(s *plan.Series, from, to plan.Series) {
	s.From, s.Until = movedBound(s.From, from.From, to.From), movedBound(s.Until, from.Until, to.Until)
	s.PublishedFrom = movedBound(s.PublishedFrom, from.PublishedFrom, to.PublishedFrom)
	s.PublishedUntil = movedBound(s.PublishedUntil, from.PublishedUntil, to.PublishedUntil)
	if s.RollEvery == from.RollEvery {
		s.FirstRoll, s.RollEvery = s.FirstRoll+to.FirstRoll-from.FirstRoll, to.RollEvery
	}
	if slices.EqualFunc(s.Rolls, from.Rolls, func(a, b plan.Roll) bool { return a.At == b.At }) &&
		len(s.Rolls) != len(to.Rolls) {
		s.Rolls = to.Rolls
		return
	}
	s.Rolls = redated(s.Rolls, from.Rolls, to.Rolls, func(r *plan.Roll, from, to plan.Roll) {
		r.At += to.At - from.At
		r.From += to.From - from.From
		r.Until += to.Until - from.Until
	})
}

func movedBound(at, from, to *int64) *int64 {
	switch {
	case (at == nil) != (from == nil):
		return at
	case at == nil || to == nil:
		return to
	}
	moved := *at + *to - *from
	return &moved
}
