package service

import (
	"cmp"
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

// Up to these sizes, a write's documents and population take too little memory to be made to wait, or to be refused.
const smallDocumentBytes, smallItems = 32 << 10, 4096

// smallTreeBytes is the same for what a plan or a manifest takes once it is read.
const smallTreeBytes = 4 << 20

// turns holds a token for each large write that is being prepared. A guard is too slow for many that begin at once.
type turns chan struct{}

func newTurns() turns {
	const most, bytes = 8, 32 << 20
	return make(turns, parallel.Affordable(bytes, most))
}

// inTurn has the work of a large write wait for that of others.
func inTurn[T any](ctx context.Context, t turns, large bool, work func(context.Context) (T, error)) (none T, _ error) {
	if large {
		select {
		case t <- struct{}{}:
			defer func() { <-t }()
		case <-ctx.Done():
			return none, fault.Unavailablef("waiting for other large writes: %w", ctx.Err())
		}
	}
	return work(ctx)
}

var checking = memory.Task{
	Doing: "checking the request", Fix: "send an inventory or an update with the command line, which reads it itself",
}

// guarded is inTurn for work that holds a whole document or inventory, and so may be called again or refused.
// It must save nothing: the outcome of a command that is interrupted on its way to the ledger is not known.
func guarded[T any](ctx context.Context, t turns, large bool, work func(context.Context) (T, error)) (T, error) {
	if !large {
		return work(ctx)
	}
	return inTurn(ctx, t, large, func(ctx context.Context) (result T, err error) {
		err = memory.Answer(ctx, checking, func(ctx context.Context) (err error) {
			result, err = work(ctx)
			return err
		})
		return result, err
	})
}

// takesRoom reports whether reading a document must be guarded. The estimate is for one that is sent as JSON.
func takesRoom(document Document, estimate func([]byte) int64) bool {
	const largestTree = 1 << 20
	if len(document) <= smallDocumentBytes || len(document) > largestTree {
		return len(document) > largestTree
	}
	_, isFile := AsFile(document, "")
	return isFile || estimate(document) > smallTreeBytes
}

// isLarge reports whether the draft's population has many groups and rows.
func (d draft) isLarge() bool {
	items := len(d.manifest.Groups)
	for _, g := range d.manifest.Groups {
		items += g.Rows
	}
	return items > smallItems
}

// scheduleBytes is about what a job takes to know the state of every site between any two of their outages.
func (d draft) scheduleBytes() int64 {
	const siteBytes = 150
	outages := map[plan.Outage]bool{}
	for _, site := range d.plan.Sites {
		for _, outage := range site.Outages {
			outages[outage] = true
		}
	}
	return int64(len(outages)*len(d.plan.Sites)) * siteBytes
}

// withCaches calls bind, unless the budget cannot hold the shared caches of the draft's inventory.
func withCaches[T any](ctx context.Context, d draft, bind func() (T, error)) (bound T, err error) {
	const cacheBytes = 500
	var bytes int64
	for _, chunk := range d.manifest.Caches {
		bytes += int64(min(chunk.Rows, population.ShardSize)) * cacheBytes
	}
	if err := memory.Fits(bytes); err != nil {
		return bound, fault.Refusedf("the replica cannot hold the inventory's shared caches: %w", err).
			WithFix("raise its budget")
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
