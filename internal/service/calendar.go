package service

import (
	"slices"

	"halvard.example/rollcall/plan"
)

// A plan's calendar is the dates of its ZSKs, faults and outages. Steps are laid between those, so the calendar from
// before a postponement says nothing about the steps' dates after it.

// reschedules reports whether an amendment moved both a step and the calendar.
func reschedules(was, is *plan.Plan) bool {
	return movesAny(was.Steps, is) && withCalendar(was, is).SpelledOut().Hash() != was.SpelledOut().Hash()
}

func movesAny(steps []plan.Step, is *plan.Plan) bool {
	return slices.ContainsFunc(steps, func(step plan.Step) bool {
		i := is.StepIndex(step.ID)
		return i >= 0 && is.Steps[i].At != step.At
	})
}

// withCalendar returns a plan with another's dates for what both have.
func withCalendar(was, dated *plan.Plan) *plan.Plan {
	p := *was
	p.Zone.ZSK = redated(was.Zone.ZSK, dated.Zone.ZSK, func(s *plan.Series, to plan.Series) {
		s.From, s.Until = to.From, to.Until
		s.PublishedFrom, s.PublishedUntil = to.PublishedFrom, to.PublishedUntil
		s.FirstRoll, s.RollEvery = to.FirstRoll, to.RollEvery
		s.Rolls = to.Rolls
	})
	p.Zone.Faults = redated(was.Zone.Faults, dated.Zone.Faults, func(f *plan.Fault, to plan.Fault) { f.From = to.From })
	p.Sites = redated(was.Sites, dated.Sites, func(s *plan.Site, to plan.Site) {
		s.Outages = redated(s.Outages, to.Outages, func(o *plan.Outage, to plan.Outage) { o.From = to.From })
	})
	return &p
}

// redated leaves a list as it is unless the other is as long.
func redated[T any](list, dated []T, move func(*T, T)) []T {
	if len(list) == len(dated) {
		list = slices.Clone(list)
		for i := range list {
			move(&list[i], dated[i])
		}
	}
	return list
}

// onDatesOf returns a plan whose unsaved steps have an earlier one's dates.
func onDatesOf(was, is *plan.Plan, saved int) *plan.Plan {
	p := *is
	p.Steps = slices.Clone(is.Steps)
	for _, step := range was.Steps {
		if i := is.StepIndex(step.ID); i >= saved {
			p.Steps[i].At = step.At
		}
	}
	return &p
}
