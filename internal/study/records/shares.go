package records

import (
	"context"
	"errors"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// ErrChanged marks a read that an amendment has overtaken.
var ErrChanged = errors.New("changed while it was being read")

// Shares returns what it takes to replay the run's complete phases, of which there is at least one.
func (r *Run) Shares(ctx context.Context) (shares []engine.Shares, err error) {
	blobs, err := r.service.Shares(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	for phase, blob := range blobs[:min(len(blobs), r.FirstUnsealed())] {
		if journal.Hash(blob) == r.Phases[phase].Seal.SharesHash {
			shares = append(shares, blob)
		}
	}
	if len(shares) == 0 || len(shares) < r.FirstUnsealed() {
		return nil, fault.Unavailablef("run %s %w", r.Name, ErrChanged).WithFix("try again")
	}
	return shares, nil
}
