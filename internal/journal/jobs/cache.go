package jobs

import (
	"context"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// A Cache keeps the jobs that were used last. It is safe for concurrent use.
type Cache struct {
	blobs Blobs
	jobs  *memo.Memo[journal.Inputs, *engine.Job]
}

// NewCache returns a cache of jobs that are loaded from blobs.
func NewCache(blobs Blobs) *Cache {
	const size = 64
	return &Cache{blobs, memo.NewShared[journal.Inputs](size, weigh)}
}

// NewRecent returns the room in which a node keeps blobs by their hash. Only its memory bounds the chunks of an
// inventory, since each pass goes through them all.
func NewRecent() *memo.Memo[string, []byte] {
	const mostBlobs = 1 << 16
	return memo.NewShared[string](mostBlobs, memo.Bytes[[]byte])
}

// weigh estimates a job's memory. The inventory's other rows are loaded only while they are computed.
func weigh(job *engine.Job) int {
	const jobBytes, phaseBytes = 128 << 10, 16 << 10
	return jobBytes + job.Phases()*phaseBytes + job.Roster().Bytes()
}

// Get is Load, but the job outlives ctx.
func (c *Cache) Get(ctx context.Context, inputs journal.Inputs) (*engine.Job, error) {
	return c.jobs.Await(ctx, inputs, func() (*engine.Job, error) {
		lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
		detach := context.AfterFunc(ctx, cancel)
		job, err := Load(lasting, c.blobs, inputs)
		if !detach() {
			return nil, ctx.Err()
		}
		return job, err
	})
}

// Forget frees the memory of a job.
func (c *Cache) Forget(inputs journal.Inputs) { c.jobs.Forget(inputs) }
