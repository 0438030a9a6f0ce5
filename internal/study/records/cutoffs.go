package records

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// Cutoffs returns what it takes to replay the run's complete phases, of which there is at least one.
func (r *Run) Cutoffs(ctx context.Context) (cutoffs []engine.Cutoffs, err error) {
	blobs, err := r.service.Cutoffs(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	for phase, blob := range blobs[:min(len(blobs), r.FirstUnsealed())] {
		if journal.Hash(blob) == r.Phases[phase].Seal.CutoffsHash {
			cutoffs = append(cutoffs, blob)
		}
	}
	if len(cutoffs) == 0 || len(cutoffs) < r.FirstUnsealed() {
		return nil, fault.Unavailablef("run %s changed while it was being read", r.Name).WithFix("try again")
	}
	return cutoffs, nil
}
