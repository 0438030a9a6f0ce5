package remedy

import (
	"context"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// farthestMove is in days. It is more than a quarter, the usual time between two ZSK rolls.
const farthestMove = 120

// ofSize holds the causes that a smaller response can take away. One that fits UDP spares the sites their TCP.
var ofSize = named(verdict.ResponseTooLarge, verdict.FragmentsLost, verdict.Overload)

// smallerResponse moves steps by as few days as it can, so that an era in trouble no longer meets a ZSK overlap.
func (s *search) smallerResponse(ctx context.Context, from *trial) (*trial, error) {
	return eraByEra(from, func(t *trial, e era) (*trial, error) {
		if !hasCause(t.Phases[t.blocked()], ofSize) {
			return nil, nil
		}
		for _, p := range s.plansWithSmallerResponse(ctx, t.plan, e) {
			if next, err := s.try(ctx, t.withPlan(p)); err != nil || next.goThrough(e.next) {
				return next, err
			}
		}
		return nil, ctx.Err()
	})
}

// plansWithSmallerResponse returns, for each way to move the era's start or end, the nearest date
// that lowers its largest response and keeps the timing rules. The shortest moves come first.
func (s *search) plansWithSmallerResponse(ctx context.Context, p *plan.Plan, e era) (plans []*plan.Plan) {
	type move struct{ first, end, direction int }
	var moves []move
	for _, direction := range []int{1, -1} {
		for _, step := range []int{e.first, e.next} {
			if step >= s.fixed && step < len(p.Steps) {
				moves = append(moves, move{step, step + 1, direction}, move{step, len(p.Steps), direction})
			}
		}
	}
	largest, found := largestResponse(p, e), map[move]bool{}
	for days := 1; days <= farthestMove && ctx.Err() == nil; days++ {
		for _, m := range moves {
			q := moved(p, m.first, m.end, days*m.direction)
			if !found[m] && s.allows(q) && largestResponse(q, e) < largest && s.keepsRules(q, len(q.Steps)) {
				found[m], plans = true, append(plans, q)
			}
		}
	}
	return plans
}

// largestResponse returns an era's in bytes, for a valid plan.
func largestResponse(p *plan.Plan, e era) (bytes int) {
	timeline, err := keyset.Build(p)
	if err != nil {
		return 0
	}
	from, to := timeline.Phases[e.first+1].From, timeline.Phases[e.next].To
	for _, set := range timeline.Sets[timeline.SetAt(from) : timeline.SetAt(max(to-1, from))+1] {
		bytes = max(bytes, set.Bytes)
	}
	return bytes
}
