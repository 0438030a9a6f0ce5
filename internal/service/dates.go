package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/plan"
)

// withDates returns a copy of a plan with some of its steps moved. It may have them out of order.
func withDates(p *plan.Plan, dates map[string]time.Time) *plan.Plan {
	moved := *p
	moved.Steps = slices.Clone(p.Steps)
	for i, step := range moved.Steps {
		if date, ok := dates[step.ID]; ok {
			moved.Steps[i].At = date.Unix() - p.Start.Unix()
		}
	}
	return &moved
}

// checkDate refuses the date of a step that was performed, unless it lies between the steps around it.
func checkDate(p *plan.Plan, index int) error {
	step := p.Steps[index]
	refusal := func(relation, other string, at int64) *fault.Error {
		return fault.Refusedf("the step %s was performed on %s, which is %s %s, %s",
			step.ID, p.Date(step.At), relation, other, p.Date(at))
	}
	switch {
	case step.At < 0:
		return refusal("before", "the plan's start", 0).WithFix("check the date")
	case index > 0 && step.At <= p.Steps[index-1].At:
		return refusal("not after", "the step "+p.Steps[index-1].ID, p.Steps[index-1].At).WithFix("check the date")
	case index+1 < len(p.Steps) && step.At >= p.Steps[index+1].At:
		return refusal("not before", "the step "+p.Steps[index+1].ID, p.Steps[index+1].At).
			WithFix("check the date, or first move the later steps with `rollcall amend`")
	case step.At >= p.End:
		return refusal("not before", "the plan's end", p.End).
			WithFix("check the date, or first move the end with `rollcall amend`")
	}
	return nil
}

// datesOf returns when each saved step was performed. Format 1 took any date, but a plan's steps
// must be in order, so one that is recorded too early counts from the first second at which it can have been.
func datesOf(history journal.History, start time.Time) map[string]time.Time {
	dates, earliest := map[string]time.Time{}, start
	corrected := map[string]time.Time{}
	for _, entry := range history.Entries {
		if entry.Kind == journal.KindCorrection {
			corrected[entry.Step] = entry.PerformedAt
		}
	}
	for _, entry := range history.Entries {
		if entry.Kind != journal.KindStep {
			continue
		}
		date := cmp.Or(corrected[entry.Step], entry.PerformedAt)
		if date.Before(earliest) {
			date = earliest
		}
		dates[entry.Step], earliest = date, date.Add(time.Second)
	}
	return dates
}

// asPerformed gives the first steps of a real rollover the dates on which they were performed, in its
// saved plan and in a new one. The new one may still have any date that was planned for such a step,
// as an operator's own file will. Another date it keeps, to be refused as a change to the past.
func (l *Local) asPerformed(
	ctx context.Context, run journal.Run, steps int, saved, amended *plan.Plan,
) (_, _ *plan.Plan, err error) {
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return nil, nil, err
	}
	performed, versions := datesOf(history, saved.Start), []string{}
	for _, entry := range history.Entries {
		versions = append(versions, entry.Plan)
	}
	if amended == saved {
		// A branch without a plan of its own also takes the dates of the later steps that those have passed.
		for steps > 0 && steps < run.Saved && saved.Steps[steps].At <= withDates(saved, performed).Steps[steps-1].At {
			steps++
		}
	}
	maps.DeleteFunc(performed, func(id string, _ time.Time) bool { return saved.StepIndex(id) >= steps })
	outdated := map[string]time.Time{}
	for _, hash := range slices.Compact(versions) {
		earlier, err := jobs.Plan(ctx, l.store, hash)
		if err != nil {
			return nil, nil, err
		}
		for _, step := range earlier.Steps {
			i := amended.StepIndex(step.ID)
			if date, ok := performed[step.ID]; ok && i >= 0 && amended.Steps[i].At == step.At {
				outdated[step.ID] = date
			}
		}
	}
	amended = withDates(amended, outdated)
	for i := range min(steps, len(amended.Steps)) {
		if _, moved := outdated[amended.Steps[i].ID]; moved && err == nil {
			err = checkDate(amended, i)
		}
	}
	if err != nil && run.Model != jobs.Model { // Such a run takes no amendment without the other.
		err = fault.From(err).WithFix("give a plan whose later dates follow it: `rollcall amend RUN PLAN --new-model`")
	}
	return withDates(saved, performed), amended, err
}
