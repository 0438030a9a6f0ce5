package records

import (
	"context"

	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/plan"
)

// UsersAllowedBy returns how many of the run's users a plan lets fail for good.
func (r *Run) UsersAllowedBy(p *plan.Plan) int64 {
	if p.Limits == nil {
		return r.Users
	}
	return p.Limits.UsersAllowed(r.Users)
}

// UsersGained returns how many more those are in the run's own plan than in the strictest of some others.
func (r *Run) UsersGained(others []*plan.Plan) (gained int64) {
	for _, earlier := range others {
		gained = max(gained, r.UsersAllowedBy(r.Job.Plan())-r.UsersAllowedBy(earlier))
	}
	return gained
}

// Terms returns the plans to whose limits a real rollover is held.
func (r *Run) Terms(ctx context.Context) ([]*plan.Plan, error) {
	if !r.Whole.Actual {
		return nil, nil
	}
	return gate.PlansSinceReason(ctx, r.service, r.Whole)
}
