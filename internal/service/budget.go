package service

import (
	"cmp"
	"context"
	"errors"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
)

// Up to these sizes, a write's documents and population take too little memory to be made to wait, or to be refused.
const smallDocumentBytes, smallItems = 32 << 10, 4096

// turns holds a token for each large write that is being prepared. A guard is too slow for many that begin at once.
type turns chan struct{}

func newTurns() turns {
	const most, bytes = 8, 32 << 20
	return make(turns, parallel.Affordable(bytes, most))
}

type companyKey struct{}

// WithCompany returns a context for a write, with a function that reports whether others are in memory beside it.
func WithCompany(ctx context.Context, hasCompany func() bool) context.Context {
	return context.WithValue(ctx, companyKey{}, hasCompany)
}

func hasCompany(ctx context.Context) bool {
	has, known := ctx.Value(companyKey{}).(func() bool)
	return known && has()
}

// prepare keeps the work that a large write takes within the memory budget, so it may be called again or refused.
// The work must save nothing: the outcome of a command that is interrupted on its way to the ledger is not known.
func prepare[T any](
	ctx context.Context, t turns, large bool, work func(context.Context) (T, error),
) (result T, err error) {
	if !large {
		return work(ctx)
	}
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
	case <-ctx.Done():
		return result, fault.Unavailablef("waiting for other large writes: %w", ctx.Err())
	}
	crowded := hasCompany(ctx)
	err = memory.Prepare(ctx, func(ctx context.Context) (err error) {
		result, err = work(ctx)
		return err
	})
	switch {
	case !errors.Is(err, memory.ErrTooLarge):
	case crowded || hasCompany(ctx): // The guard does not see what writes hold outside their turns.
		err = fault.Unavailablef("other writes leave this replica too little memory for this one").
			WithFix("repeat the write later, or at another replica")
	default:
		err = fault.Refusedf("the replica stopped while checking the write: %w", err).
			WithFix("raise its budget, or send an inventory or an update with the command line, which reads it itself")
	}
	return result, err
}

// isLarge reports whether the draft's population has many groups and rows.
func (d draft) isLarge() bool {
	items := len(d.manifest.Groups)
	for _, g := range d.manifest.Groups {
		items += g.Rows
	}
	return items > smallItems
}

// withCaches calls bind once there is room for the shared caches of the draft's inventory, which it loads in one go.
func withCaches[T any](ctx context.Context, d draft, bind func() (T, error)) (bound T, err error) {
	const cacheBytes = 500
	var bytes int64
	for _, chunk := range d.manifest.Caches {
		bytes += int64(min(chunk.Rows, population.ShardSize)) * cacheBytes
	}
	full := memory.Allocate(ctx, bytes, func() { bound, err = bind() })
	return bound, cmp.Or(full, err)
}

// storedChunks returns the journal's chunks until the work is interrupted.
func (l *Local) storedChunks(ctx context.Context) population.ChunkSource {
	stored := jobs.Chunks(ctx, l.store)
	return population.ChunkFunc(func(hash [32]byte) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return stored.Chunk(hash)
	})
}
