package worker

import (
	"context"
	"errors"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memory"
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
	for _, blob := range assign.Blobs {
		w.inputs.add(blob)
	}
	return w.computations.answer(ctx, assign, attempt, w.compute)
}

// compute turns a panic or a lack of memory into the error of this one computation.
func (w *Worker) compute(ctx context.Context, c *computation) (answer link.Answer, err error) {
	// The turn comes first, or it could wait for less urgent work that this has paused.
	if w.turns != nil {
		release, err := w.turns.Take(ctx)
		if err != nil {
			return answer, err
		}
		defer release()
	}
	job := memory.Job{ID: c.Inputs, Priority: int(c.Priority)}
	err = w.memory.Do(ctx, job, w.node.Threads, func(trying context.Context, threads int) error {
		w.computations.change(func() { c.running = true })
		err := parallel.Catch(func() (err error) {
			answer, err = w.carryOut(trying, c, threads)
			return err
		})
		if err != nil && ctx.Err() == nil {
			w.jobs.Forget(c.Inputs)
			w.computations.change(func() { c.running = false }) // It must not pause the work for which it may now wait.
		}
		return err
	})
	if panicked, ok := errors.AsType[*parallel.Panic](err); ok {
		w.log.Error("a computation panicked", "error", err, "stack", string(panicked.Stack))
	} else if err != nil && ctx.Err() == nil {
		w.log.Warn("cannot compute shards", "from", c.Shards.From, "to", c.Shards.To, "error", err)
	}
	return answer, err
}

func (w *Worker) carryOut(ctx context.Context, c *computation, threads int) (link.Answer, error) {
	job, err := w.jobs.Get(ctx, c.Inputs)
	switch {
	case err != nil:
		return link.Answer{}, err
	case c.Task != nil:
		return w.round(ctx, job, c, threads)
	case c.Rebuild != nil:
		return w.rebuild(ctx, job, c, threads)
	default:
		return link.Answer{}, errors.New("the coordinator gave an empty order")
	}
}

func (w *Worker) round(
	ctx context.Context, job *engine.Job, c *computation, threads int,
) (answer link.Answer, err error) {
	options := engine.Options{Threads: threads, Begin: c.progress.Begin, Yield: func() {
		for c.job.paused.Load() && ctx.Err() == nil {
			parallel.Sleep(ctx, linger/4)
		}
	}}
	if c.Keep {
		options.Keep = func(key engine.Key, shard int, block []byte) { w.blocks.Put(key, shard, block) }
	}
	began := time.Now()
	result, err := job.Compute(ctx, c.Task, engine.Range(c.progress.Shards()), options)
	if err != nil {
		return answer, err
	}
	w.shards.WithLabelValues("round").Add(float64(c.progress.Shards().Len()))
	computed := time.Now()
	encoded, err := result.MarshalBinary()
	w.log.Debug("computed a range", "task", c.Task.String(), "shards", c.progress.Shards().Len(),
		"took", time.Since(began), "encoding", time.Since(computed), "bytes", len(encoded))
	return link.Answer{Results: [][]byte{encoded}}, err
}

func (w *Worker) rebuild(ctx context.Context, job *engine.Job, c *computation, threads int) (link.Answer, error) {
	order := *c.Rebuild
	order.Shards = order.Shards[c.Shards.From:c.Shards.To]
	blocks, err := Rebuild(ctx, job, order, threads)
	if err != nil {
		return link.Answer{}, err
	}
	key := job.PhaseKey(order.Phase)
	for shard, block := range blocks {
		w.blocks.Put(key, shard, block)
	}
	w.shards.WithLabelValues("rebuild").Add(float64(len(blocks)))
	return link.Answer{Blocks: blocks}, nil
}

// Rebuild computes verdict blocks again, and returns them by shard.
func Rebuild(ctx context.Context, job *engine.Job, order link.Rebuild, threads int) (map[int][]byte, error) {
	var mu sync.Mutex
	blocks := make(map[int][]byte, len(order.Shards))
	err := parallel.Limited(ctx, len(order.Shards), threads, func(ctx context.Context, i int) error {
		shard := order.Shards[i]
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return parallel.Catch(func() error {
			block, err := job.Block(ctx, order.Shares, order.Phase, shard)
			mu.Lock()
			defer mu.Unlock()
			blocks[shard] = block
			return err
		})
	})
	return blocks, err
}
