package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// Compute is what the service asks of the coordinators: all that can be recomputed.
// Any coordinator can answer for any run.
type Compute interface {
	// Progress says how far the computation of a run's missing reports has come.
	// It also tells them that somebody is waiting for the run.
	Progress(ctx context.Context, run string) (jobs.Headway, error)
	// Blocks returns a phase's verdict blocks in shard order, checked against its sealed digest.
	// Shares holds the sealed hashes of the leading phases' shares, from which lost blocks are rebuilt.
	Blocks(ctx context.Context, inputs journal.Inputs, phase int, digest string, shares []string) ([][]byte, error)
	// Shares returns a phase's shares, checked against their sealed hash.
	Shares(ctx context.Context, inputs journal.Inputs, phase int, hash string) ([]byte, error)
	// Discard removes what the coordinators and workers keep under some phases' keys.
	Discard(ctx context.Context, keys []string) error
}
