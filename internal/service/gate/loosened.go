package gate

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Loosening a plan during a go turns no phase, but makes room for bad news that comes later. So each go is also held
// to the terms of every plan that the run has had, until a step's reason has answered for that.

// Loosened lists the steps, from the current one on, whose go in judged may not stand on those terms.
func (g Gate) Loosened(ctx context.Context, run, judged journal.Run) (steps []string, _ error) {
	plans, err := PlansSinceReason(ctx, g, run)
	if err != nil || len(plans) == 1 {
		return nil, err
	}
	for i := run.Saved; i < len(judged.Phases); i++ {
		for _, sealed := range judged.ReportsFor(i) {
			shown, err := g.SealedReport(ctx, sealed.Report)
			if err != nil {
				return nil, err
			}
			mayBreak := func(was *plan.Plan) bool { return !standsUnder(was, plans[0], shown, run.Users) }
			if judged.DecisionOf(i) == report.Go && slices.ContainsFunc(plans[1:], mayBreak) {
				steps = append(steps, shown.Step)
			}
		}
	}
	return slices.Compact(steps), nil
}

// PlansSinceReason returns those to whose terms a real rollover is held. It begins with the present one.
func PlansSinceReason(ctx context.Context, s Histories, run journal.Run) ([]*plan.Plan, error) {
	history, err := s.Journal(ctx, run.Name)
	if err != nil {
		return nil, err
	}
	return jobs.Plans(ctx, s, history.PlansSinceReason(run))
}

// standsUnder reports whether the report of a go shows that it would be one on an earlier plan's terms too.
func standsUnder(was, is *plan.Plan, shown report.Phase, users int64) bool {
	if was.Limits == nil {
		return true
	}
	if shown.Limit == nil {
		return shown.UsersFailing+shown.UsersUnknown <= was.Limits.UsersAllowed(users)
	}
	if was.End > is.End && shown.To.Equal(is.Time(is.End)) && shown.UsersAtRisk > shown.Limit.Margin {
		return false
	}
	var excepted int64
	for _, cause := range is.Limits.Except {
		if !slices.Contains(was.Limits.Except, cause) {
			excepted += shown.UsersByCause[cause] + shown.UsersUnknown
		}
	}
	return !slices.ContainsFunc([]*report.Limit{shown.Limit, shown.Stressed}, func(judged *report.Limit) bool {
		return judged != nil && !meets(was.Limits, is.Limits, judged, excepted, users)
	})
}

// meets holds the bounds that a go gives to stricter limits, under which some more users count.
func meets(was, is *plan.Limits, judged *report.Limit, more, users int64) bool {
	allows := func(failing, before, now int64) bool {
		return before >= now && more == 0 || failing <= (&plan.Limits{UsersFailingPPB: before}).UsersAllowed(users)
	}
	peak := judged.MostUsers() + more
	if (is.After > was.After || is.For > was.For) && peak > was.UsersAllowed(users) {
		return false
	}
	lasting := min(peak, judged.UsersAllowed-judged.Margin+more)
	return allows(lasting, was.UsersFailingPPB, is.UsersFailingPPB) && allows(peak, was.Peak(), is.Peak()) &&
		(judged.Exposed == nil || allows(judged.Exposed.Users, was.UsersExposed(), is.UsersExposed()))
}
