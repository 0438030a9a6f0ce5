package worker

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

func (w *Worker) do(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	if assign.Collect != nil {
		return &link.Answer{Blocks: w.blocks.Read(*assign.Collect)}, nil
	}
	if assign.Discard != nil {
		for _, key := range assign.Discard {
			w.blocks.Remove(key)
		}
		return &link.Answer{}, nil
	}
	w.engaged.Store(true)
	// The turn comes before the gate, or it could wait for background work that the gate has paused.
	if w.turns != nil {
		release, err := w.turns.Take(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if !assign.Background {
		w.gate.enter()
		defer w.gate.leave()
	}
	key := jobKey{assign.Inputs, assign.Background}
	answer, err := w.compute(ctx, key, assign, attempt)
	if err != nil && ctx.Err() == nil {
		w.log.Warn("cannot compute shards", "from", assign.Shards.From, "to", assign.Shards.To, "error", err)
		w.jobs.forget(key)
	}
	return answer, err
}

func (w *Worker) compute(ctx context.Context, key jobKey, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	job, err := w.jobs.get(ctx, key)
	switch {
	case err != nil:
		return nil, err
	case assign.Task != nil:
		return w.round(ctx, job, assign, attempt)
	case assign.Rebuild != nil:
		return w.rebuild(ctx, job, assign)
	default:
		return nil, errors.New("the coordinator gave an empty order")
	}
}

// round keeps no blocks for a sweep, which would evict the ones that people read.
func (w *Worker) round(ctx context.Context, job *engine.Job, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	options := engine.Options{Threads: w.node.Threads, Begin: attempt.Begin}
	if assign.Background {
		options.Yield = func() { w.gate.wait(ctx) }
	}
	if !assign.Background || assign.Keep {
		options.Keep = func(key engine.Key, shard int, block []byte) { w.blocks.Put(key, shard, block) }
	}
	result, err := job.Compute(ctx, assign.Task, engine.Range(assign.Shards), options)
	if err != nil {
		return nil, err
	}
	w.jobs.hold(assign, result.Positions())
	w.shards.WithLabelValues("round").Add(float64(result.Positions()))
	return &link.Answer{Result: result}, nil
}

func (w *Worker) rebuild(ctx context.Context, job *engine.Job, assign *link.Assign) (*link.Answer, error) {
	order := *assign.Rebuild
	order.Shards = order.Shards[assign.Shards.From:assign.Shards.To]
	blocks, err := Rebuild(ctx, job, order, w.node.Threads)
	if err != nil {
		return nil, err
	}
	key := job.PhaseKey(order.Phase)
	for shard, block := range blocks {
		w.blocks.Put(key, shard, block)
	}
	w.shards.WithLabelValues("rebuild").Add(float64(len(blocks)))
	return &link.Answer{Blocks: blocks}, nil
}

// Rebuild computes verdict blocks again, and returns them by shard.
func Rebuild(ctx context.Context, job *engine.Job, order link.Rebuild, threads int) (map[int][]byte, error) {
	var mu sync.Mutex
	blocks := make(map[int][]byte, len(order.Shards))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(threads)
	for _, shard := range order.Shards {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			block, err := job.Block(ctx, order.Cutoffs, order.Phase, shard)
			mu.Lock()
			defer mu.Unlock()
			blocks[shard] = block
			return err
		})
	}
	return blocks, group.Wait()
}

// gateLinger keeps background work out of the gaps between a rehearsal's rounds.
const gateLinger = 100 * time.Millisecond

// A gate holds background work back while somebody is waiting for an answer.
type gate struct{ foreground atomic.Int64 }

func (g *gate) enter() { g.foreground.Add(1) }

func (g *gate) leave() { time.AfterFunc(gateLinger, func() { g.foreground.Add(-1) }) }

func (g *gate) wait(ctx context.Context) {
	for g.foreground.Load() > 0 && ctx.Err() == nil {
		parallel.Sleep(ctx, gateLinger/4)
	}
}
