package worker

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
	"weak"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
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
	for again := true; again; {
		began := c.job.now()
		answer, err = w.withinBudget(ctx, c, began)
		again = errors.Is(err, memory.ErrTooLarge) && began.portions < w.portions.most()
		if again {
			c.job.grow(min(2*began.portions, w.portions.most()))
		}
	}
	if panicked, ok := errors.AsType[*parallel.Panic](err); ok {
		w.log.Error("a computation panicked", "error", err, "stack", string(panicked.Stack))
	} else if err != nil && ctx.Err() == nil {
		w.log.Warn("cannot compute shards", "from", c.Shards.From, "to", c.Shards.To, "error", err)
	}
	return answer, err
}

// withinBudget computes on fewer threads, and fewer shards at once, for as long as memory is short.
func (w *Worker) withinBudget(ctx context.Context, c *computation, d diet) (answer link.Answer, err error) {
	plenty := max(w.node.Threads, 2) // Even one thread gets a second try.
	job := memory.Job{ID: c.Inputs, Priority: int(c.Priority)}
	err = w.memory.Do(ctx, job, cmp.Or(d.threads, plenty), func(trying context.Context, threads int) error {
		short := threads < plenty
		if short {
			c.job.shrink(d.portions, threads)
		}
		end, err := c.job.begin(trying, short)
		if err != nil {
			return err
		}
		defer end()
		leave, err := w.portions.take(trying, d.portions)
		if err != nil {
			return err
		}
		defer leave()
		w.computations.change(func() { c.running = true })
		err = parallel.Catch(func() (err error) {
			answer, err = w.carryOut(trying, c, min(threads, w.node.Threads), short)
			return err
		})
		if err != nil && ctx.Err() == nil {
			w.jobs.Forget(c.Inputs)
			c.job.prepared.Store(nil)
			w.computations.change(func() { c.running = false }) // It must not pause the work for which it may now wait.
		}
		return err
	})
	return answer, err
}

func (w *Worker) carryOut(ctx context.Context, c *computation, threads int, short bool) (link.Answer, error) {
	job, err := w.prepare(ctx, c)
	switch {
	case err != nil:
		return link.Answer{}, err
	case c.Task != nil:
		return w.round(ctx, job, c, threads, short)
	case c.Rebuild != nil:
		return w.rebuild(ctx, job, c, threads)
	default:
		return link.Answer{}, errors.New("the coordinator gave an empty order")
	}
}

func (w *Worker) prepare(ctx context.Context, c *computation) (*engine.Job, error) {
	if earlier := c.job.prepared.Load(); earlier != nil {
		if job := earlier.Value(); job != nil {
			return job, nil
		}
	}
	job, err := w.jobs.Get(ctx, c.Inputs)
	c.job.prepared.Store(new(weak.Make(job)))
	return job, err
}

// round computes a range at once or, if memory is short, in pieces whose sums are far smaller once they are encoded.
func (w *Worker) round(
	ctx context.Context, job *engine.Job, c *computation, threads int, short bool,
) (link.Answer, error) {
	const pieces = 16
	for {
		piece := c.progress.Shards()
		piece.From += c.shards
		if c.results != nil && !c.progress.Begin(piece.From) {
			return link.Answer{Results: c.results}, nil
		}
		if short {
			piece.To = min(piece.From+max(c.Shards.Len()/pieces, threads), piece.To)
		}
		encoded, err := w.piece(ctx, job, c, piece, threads)
		if err != nil {
			return link.Answer{}, err
		}
		shards := min(piece.To, c.progress.Shards().To) - piece.From
		c.results, c.shards = append(c.results, encoded), c.shards+shards
		w.shards.WithLabelValues("round").Add(float64(shards))
	}
}

func (w *Worker) piece(
	ctx context.Context, job *engine.Job, c *computation, shards dispatch.Range, threads int,
) ([]byte, error) {
	options := engine.Options{Threads: threads, Begin: c.progress.Begin, Yield: func() {
		for c.job.paused.Load() && ctx.Err() == nil {
			parallel.Sleep(ctx, linger/4)
		}
	}}
	if c.Keep {
		options.Keep = func(key engine.Key, shard int, block []byte) { w.blocks.Put(key, shard, block) }
	}
	began := time.Now()
	result, err := job.Compute(ctx, c.Task, engine.Range(shards), options)
	if err != nil {
		return nil, err
	}
	computed := time.Now()
	encoded, err := result.MarshalBinary()
	w.log.Debug("computed a range", "task", c.Task.String(), "shards", result.Positions(),
		"took", time.Since(began), "encoding", time.Since(computed), "bytes", len(encoded))
	return encoded, err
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
