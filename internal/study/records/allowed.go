package records

import (
	"context"

	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/plan"
)

// UsersAllowedBy returns how many of the run's users a plan lets fail for good.
func (r *Run) UsersAllowedBy(p *plan.Plan) int64 {
	if p.Limits == nil {
		return r.Users
	}
	return p.Limits.UsersAllowed(r.Users)
}

// UsersGained returns how many more those are in a real rollover than under the strictest limits to which it is held.
func (r *Run) UsersGained(ctx context.Context) (gained int64, _ error) {
	if !r.Whole.Actual {
		return 0, nil
	}
	plans, err := service.PlansSinceReason(ctx, r.service, r.Whole)
	if err != nil {
		return 0, err
	}
	for _, earlier := range plans {
		gained = max(gained, r.UsersAllowedBy(r.Job.Plan())-r.UsersAllowedBy(earlier))
	}
	return gained, nil
}
