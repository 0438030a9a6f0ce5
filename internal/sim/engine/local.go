package engine

import (
	"context"

	"halvard.example/rollcall/report"
)

// Run computes a whole rehearsal in this process.
func (j *Job) Run(ctx context.Context, options Options) ([]report.Phase, []Cutoffs, error) {
	rehearsal := j.Rehearse(0, nil)
	for task, more := rehearsal.Next(); more; task, more = rehearsal.Next() {
		result, err := j.Compute(ctx, task, task.Shards(), options)
		if err != nil {
			return nil, nil, err
		}
		if err := rehearsal.Accept(result); err != nil {
			return nil, nil, err
		}
	}
	phases, cutoffs := rehearsal.Outcome()
	return phases, cutoffs, nil
}
