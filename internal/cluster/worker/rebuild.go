package worker

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/store"
	"halvard.example/rollcall/internal/sim/engine"
)

// rebuild computes all the blocks at once or, if memory is short, one for each thread at a time.
func (w *Worker) rebuild(ctx context.Context, job *engine.Job, t *try) error {
	rebuilder := NewRebuilder(job, t.Rebuild, w.blocks)
	for t.shards < t.Shards.Len() {
		shards := t.Rebuild.Shards[t.Shards.From+t.shards : t.Shards.To]
		if t.short {
			shards = shards[:min(t.threads, len(shards))]
		}
		blocks, err := rebuilder.Rebuild(ctx, shards, t.threads)
		if err != nil {
			return err
		}
		t.first = *t.first.Join(&link.Answer{Blocks: blocks})
		t.finishPiece(ctx, len(shards))
		w.shards.WithLabelValues("rebuild").Add(float64(len(blocks)))
	}
	return nil
}

// A Rebuilder computes lost verdict blocks again. A shard's resolvers run through all phases in one pass, and a
// reader who lacks one phase will most likely lack the next. So the blocks of the other phases are stored too.
type Rebuilder struct {
	job   *engine.Job
	order *link.Rebuild
	store *store.Store
	// intact holds the shards that need no storing, by phase.
	intact []map[int]bool
}

// NewRebuilder returns a rebuilder that replaces the stored blocks of the order's phase, and adds to those of others.
func NewRebuilder(job *engine.Job, order *link.Rebuild, blocks *store.Store) *Rebuilder {
	r := &Rebuilder{job: job, order: order, store: blocks, intact: make([]map[int]bool, len(order.Shares))}
	for phase := range r.intact {
		r.intact[phase] = map[int]bool{}
		for shard := range blocks.Read(job.PhaseKey(phase)) {
			r.intact[phase][shard] = phase != order.Phase
		}
	}
	return r
}

// Rebuild returns some shards' blocks of the order's phase.
func (r *Rebuilder) Rebuild(ctx context.Context, shards []int, threads int) (map[int][]byte, error) {
	var mu sync.Mutex
	wanted := make(map[int][]byte, len(shards))
	err := parallel.Limited(ctx, len(shards), threads, func(ctx context.Context, i int) error {
		return parallel.Catch(func() error {
			shard := shards[i]
			blocks, err := r.job.Blocks(ctx, r.order.Shares, shard)
			if err != nil {
				return err
			}
			for phase, block := range blocks {
				if !r.intact[phase][shard] {
					r.store.Put(r.job.PhaseKey(phase), shard, block)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			wanted[shard] = blocks[r.order.Phase]
			return nil
		})
	})
	return wanted, err
}
