package engine

import (
	"context"
	"fmt"

	"halvard.example/rollcall/report"
)

// Estimate judges the job's resolvers against the shares of another rehearsal of its plan, as if nothing that they
// do could change the load. That takes one pass on one thread, with no play and no blocks.
//
// The reports have no digests and no sites. They may guide a search, but decide nothing.
func (j *Job) Estimate(ctx context.Context, shares []Shares) ([]report.Phase, error) {
	if len(shares) != j.Phases() {
		return nil, fmt.Errorf("there are shares for %d of %d phases", len(shares), j.Phases())
	}
	scene, err := j.scene(ctx, shares)
	if err != nil {
		return nil, err
	}
	t := j.newThread(ctx, &Task{shares: shares}, scene, Options{})
	for index := range j.Shards() {
		shard, err := j.roster.Shard(index)
		if err == nil {
			err = t.fill(shard, j.Phases(), j.Phases(), t.tally(shard)) // It keeps no records.
		}
		if err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	phases := make([]report.Phase, j.Phases())
	for i, frame := range j.frames {
		phases[i] = frame.Complete(t.result.tallies[i], j.roster.Groups())
	}
	return phases, nil
}
