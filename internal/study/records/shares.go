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
func (r *Run) Shares(ctx context.Context) ([]engine.Shares, error) {
	return r.FirstShares(ctx, r.FirstUnsealed())
}

// FirstShares is Shares for some phases, each of which has a seal or a forecast.
func (r *Run) FirstShares(ctx context.Context, phases int) (shares []engine.Shares, err error) {
	blobs, err := r.service.Shares(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	for phase, blob := range blobs[:min(len(blobs), phases)] {
		if journal.Hash(blob) == r.Phases[phase].Latest().SharesHash {
			shares = append(shares, blob)
		}
	}
	if len(shares) == 0 || len(shares) < phases {
		return nil, fault.Unavailablef("run %s %w", r.Name, ErrChanged).WithFix("try again")
	}
	return shares, nil
}
