package remedy

import (
	"context"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
)

// mixture is for a run that no one lever makes a go.
//
// It pulls the levers all the way, one after another, until there is a go: the timing rules kept,
// ample capacity, every owner mending, and then other dates. Then it takes back the owners and
// the capacity that are not needed. If only overload undid some lever's answer, it just adds capacity to that.
func (s *search) mixture(ctx context.Context, from *trial) (*trial, error) {
	if s.hope != nil {
		t, err := s.withRoomForAllSeeds(ctx, s.hope)
		switch {
		case t.isGo() && s.hope.hoped:
			return s.trimCapacity(ctx, t)
		case t.isGo(): // The run's own seed needs none of it, and so cannot say how much less would do.
			s.cutShort = true
			return t, nil
		case err != nil || s.bars != nil:
			return nil, err
		}
	}
	t, err := s.examine(ctx, from.withPlan(s.keepingRules(from.plan)))
	if err != nil || t == nil || t.breaksRules() {
		return nil, err
	}
	for _, pull := range []func(context.Context, *trial) (*trial, error){
		s.ampleCapacity, s.mendEveryone, s.ampleCapacity,
	} {
		t, err = pull(ctx, t)
		if err != nil {
			return nil, err
		}
	}
	for _, redate := range []func(context.Context, *trial) (*trial, error){s.smallerResponse, s.earliestDelay} {
		// From the run itself, both have been tried. And no screen can tell which dates would meet a bar.
		if t.isGo() || t == from || s.shortOfBarAlone(t) {
			break
		}
		found, err := redate(ctx, t)
		if err != nil {
			return nil, err
		} else if found != nil {
			t = found
		}
	}
	if !t.isGo() {
		return nil, nil
	}
	return s.trim(ctx, t)
}

// withRoomForAllSeeds gives a go against a root that drops nothing the capacity to drop nothing, with any seed tried.
func (s *search) withRoomForAllSeeds(ctx context.Context, hope *trial) (*trial, error) {
	reports, err := s.trySeedsUnlimited(ctx, hope)
	if err != nil {
		return nil, err
	}
	own, err := s.rehearse(ctx, sweep.Unlimited(hope.plan), hope.manifest, hope.own.Seed) // Its own may be a poll.
	if err != nil {
		return nil, err
	}
	return s.examine(ctx, hope.withPlan(s.withAmple(hope.plan, append(reports, own)...)))
}

func (s *search) trim(ctx context.Context, best *trial) (*trial, error) {
	s.allow(s.allowance)
	unmended, err := s.examine(ctx, change{plan: best.plan})
	if err != nil {
		return nil, err
	}
	fewest, err := s.fewestOwners(ctx, unmended)
	if err != nil {
		return nil, err
	} else if fewest != nil {
		best = fewest
	}
	s.allow(s.allowance * 2 / 3)
	if s.dear() && len(best.owners) > 0 { // The owners have used up the margin that a fine choice would need.
		const coarseTrials = 4
		s.left = coarseTrials
	}
	return s.trimCapacity(ctx, best)
}

// keepingRules delays each step that breaks a timing rule, and those after it, as long as the rule demands.
// If the plan then ends too soon to show what its last change does, it ends later.
func (s *search) keepingRules(p *plan.Plan) *plan.Plan {
	for step := s.fixed; step < len(p.Steps); step++ {
		if days, ok := s.daysToKeepRules(p, step, step+1, 0); ok {
			p = delayOf(p, step, days).of(p)
		}
	}
	result, err := check.Plan(p)
	if err != nil {
		return p
	}
	for _, f := range result.Findings {
		if f.Rule == endsTooSoon {
			p = new(*p)
			p.End = f.Earliest.Unix() - p.Start.Unix()
		}
	}
	return p
}

const endsTooSoon = "ends-too-soon"
