package records

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/sim/engine"
)

const chunksPerBatch, batchBytes = 48, 1 << 20

// A chunkReader fetches an inventory's chunks together with their neighbours, since readers of records want them all
// and each request costs a replica a round with its quorum. Recent batches are kept for the next phase.
type chunkReader struct {
	service service.Service
	// batchOf holds the *batch for each hash that is expected.
	batchOf   sync.Map
	expecting sync.Mutex
	batches   []*batch
	kept      int
	fetched   *memo.Memo[*batch, [][]byte]
	reads     atomic.Int64
	mostAhead int64
}

type batch struct {
	hashes []string
	next   *batch
	// begun is set once it has been asked for.
	begun atomic.Bool
}

func newChunkReader(svc service.Service) *chunkReader {
	const mostKept, mostAhead = 128, 6
	kept := parallel.Affordable(2*batchBytes, mostKept)
	return &chunkReader{
		service: svc, kept: kept, fetched: memo.New[*batch, [][]byte](kept),
		mostAhead: int64(min(1+kept/16, mostAhead)),
	}
}

// LoadJob is jobs.Load for a command that may read many of the inventory's rows.
func LoadJob(ctx context.Context, svc service.Service, inputs journal.Inputs) (*engine.Job, error) {
	return newChunkReader(svc).load(ctx, inputs)
}

// load is jobs.Load for a job that reads its chunks here.
func (c *chunkReader) load(ctx context.Context, inputs journal.Inputs) (*engine.Job, error) {
	if err := jobs.CheckModel(inputs); err != nil {
		return nil, err
	}
	p, err := jobs.Plan(ctx, c.service, inputs.Plan)
	if err != nil {
		return nil, err
	}
	manifest, err := jobs.Manifest(ctx, c.service, inputs.Population)
	if err != nil {
		return nil, err
	}
	c.expect(manifest)
	return jobs.New(p, manifest, jobs.Chunks(ctx, c), inputs.Seed, inputs.Effort)
}

// expect puts those of a population's chunks into batches that are in none yet.
func (c *chunkReader) expect(manifest *population.Manifest) {
	c.expecting.Lock()
	defer c.expecting.Unlock()
	next := new(batch)
	for _, sum := range manifest.ChunkHashes() {
		hash := hex.EncodeToString(sum[:])
		if _, known := c.batchOf.LoadOrStore(hash, next); !known {
			if len(next.hashes) == 0 {
				c.batches = append(c.batches, next)
			}
			next.hashes = append(next.hashes, hash)
		}
		if len(next.hashes) == chunksPerBatch {
			next.next = new(batch)
			next = next.next
		}
	}
}

func (c *chunkReader) fetch(ctx context.Context, b *batch) ([][]byte, error) {
	return c.fetched.Get(b, func() ([][]byte, error) { return c.service.Blobs(ctx, b.hashes) })
}

// fetchAhead asks for the batches after one that is being read, since most readers go through all in order.
// It begins with one, and goes further ahead as more are read.
func (c *chunkReader) fetchAhead(ctx context.Context, b *batch) {
	b.begun.Store(true)
	for range min(1+c.reads.Add(1)/4, c.mostAhead) {
		b = b.next
		if b == nil || len(b.hashes) == 0 {
			return
		}
		if begun := b.begun.Swap(true); !begun {
			go func(b *batch) { _, _ = c.fetch(ctx, b) }(b) // Whoever needs the batch tries again.
		}
	}
}

// fetchUntil asks for as many of the first batches as can be kept, until it is told to stop.
func (c *chunkReader) fetchUntil(ctx context.Context, stop *atomic.Bool) {
	// Whoever needs a batch tries again.
	_ = parallel.Limited(ctx, min(len(c.batches), c.kept/2), int(c.mostAhead), func(_ context.Context, i int) error {
		if b := c.batches[i]; !stop.Load() && !b.begun.Swap(true) {
			_, _ = c.fetch(ctx, b)
		}
		return nil
	})
}

// Blob implements jobs.Blobs.
func (c *chunkReader) Blob(ctx context.Context, hash string) ([]byte, error) {
	if found, expected := c.batchOf.Load(hash); expected {
		b := found.(*batch)
		c.fetchAhead(ctx, b)
		blobs, err := c.fetch(ctx, b)
		if err != nil {
			return nil, err
		}
		if i := slices.Index(b.hashes, hash); i < len(blobs) {
			return blobs[i], nil
		}
	}
	return c.service.Blob(ctx, hash)
}
