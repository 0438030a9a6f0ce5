package worker

import (
	"cmp"
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
)

// A try is one go at a computation, with as much as there seems to be memory for.
type try struct {
	*computation
	threads int
	// short is set once memory has been. The range is then computed in pieces.
	short bool
	// borrows is set if more memory can be had, which is quicker than making do.
	borrows bool
	// reached counts the shards of the piece at hand that come before the latest to be begun.
	reached atomic.Int64
}

// canShed keeps the computation from being given up for the memory that earlier shards have filled.
func (t *try) canShed(ctx context.Context) {
	if !t.borrows {
		memory.CanShed(ctx)
	}
}

// finishPiece notes that the answer for so many more shards is safe.
func (t *try) finishPiece(ctx context.Context, shards int) {
	t.shards += shards
	t.job.laden.Store(true)
	t.canShed(ctx)
}

// withinBudget computes on fewer threads, and fewer shards at once, for as long as memory is short.
func (w *Worker) withinBudget(ctx context.Context, c *computation, d diet) (answer link.Answer, err error) {
	plenty := max(w.node.Threads, 2) // Even one thread gets a second try.
	job := memory.Job{ID: c.Inputs, Priority: int(c.Priority)}
	err = w.memory.Do(ctx, job, cmp.Or(d.threads, plenty), func(trying context.Context, threads int) error {
		t := &try{
			computation: c, threads: min(threads, w.node.Threads), short: threads < plenty,
			borrows: d.portions < w.portions.most(),
		}
		if t.short {
			c.job.shrink(d.portions, threads)
		}
		end, err := c.job.begin(trying, t.short)
		if err != nil {
			return err
		}
		defer end()
		if c.job.laden.Load() {
			t.canShed(trying)
		}
		leave, err := w.portions.take(trying, d.portions)
		if err != nil {
			return err
		}
		defer leave()
		w.computations.change(func() { c.running = true })
		err = parallel.Catch(func() error { return w.carryOut(trying, t) })
		if err != nil && ctx.Err() == nil {
			w.shed(t)
		}
		return err
	})
	if err != nil {
		return link.Answer{}, err
	}
	return c.first, nil
}

// shed drops what a try that has failed was using. If its piece alone had filled the memory, the next is smaller.
func (w *Worker) shed(t *try) {
	t.job.dropScenes()
	w.jobs.Forget(t.Inputs)
	t.job.prepared.Store(nil)
	laden := t.job.laden.Swap(false)
	if reached := int(t.reached.Load()); !laden && reached > 0 && t.short && t.threads == 1 && !t.borrows {
		t.mostAtOnce = (reached + 1) / 2
	}
	w.computations.standAside(t.computation)
}
