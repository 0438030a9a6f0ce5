package remedy

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// checkpointStep is the id of the step that afterCheckpoint adds.
const checkpointStep = "recovered"

// afterCheckpoint starts the search again, for a real rollover whose current phase nothing could make a go.
// That harm is done, so it ends the phase with a checkpoint, once owners have had a day to act.
// It reports whether the plan has room for one.
func (s *search) afterCheckpoint(ctx context.Context) (ok bool, err error) {
	step := plan.Step{ID: checkpointStep, At: s.firstDay().Add(day).Unix() - s.plan.Start.Unix()}
	for s.plan.StepIndex(step.ID) >= 0 {
		step.ID += "-again"
	}
	p := *s.plan
	if s.fixed < len(p.Steps) && p.Steps[s.fixed].At <= step.At {
		p = *delayOf(&p, s.fixed, int((step.At-p.Steps[s.fixed].At)/input.Day)+1).of(&p)
	}
	p.Steps = slices.Insert(slices.Clone(p.Steps), s.fixed, step)
	if step.At <= 0 || step.At >= p.End || !s.allows(&p) {
		return false, nil
	}
	s.plan, s.past = &p, s.past+1
	s.closest, s.lesson = nil, nil
	s.latest, s.hope = nil, nil
	s.holdTo(nil)
	s.begin("adding a checkpoint", 0)
	base, err := s.examine(ctx, change{plan: s.plan})
	if err == nil {
		s.base = base
		err = s.findStrain(ctx)
	}
	return err == nil, err
}
