package coordinator

import (
	"context"
	"errors"
	"runtime"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/sim/engine"
)

// workerWait is how long a reader waits while there is no worker, before the coordinator does the work itself.
const workerWait = 2 * time.Second

var errNoWorker = errors.New("no worker is left")

// withOrWithoutWorkers computes something for a reader. A round waits for workers for ever, which a reader must not.
// So whenever there has been no worker for a while, even midway, the shared work is given up and done alone.
func (c *Coordinator) withOrWithoutWorkers(
	ctx context.Context, inputs journal.Inputs,
	shared func(context.Context) error, alone func(ctx context.Context, threads int) error,
) error {
	staffed, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for c.awaitWorkers(staffed) {
			parallel.Sleep(staffed, dispatch.TickEvery)
		}
		stop(errNoWorker)
	}()
	if err := shared(staffed); err == nil || !errors.Is(context.Cause(staffed), errNoWorker) {
		return err
	}
	defer c.jobs.Forget(inputs) // The job now holds the history of every shared cache.
	return c.config.Memory.Do(ctx, memory.Job{ID: inputs}, runtime.GOMAXPROCS(0),
		func(ctx context.Context, threads int) error {
			return parallel.Catch(func() error { return alone(ctx, threads) })
		})
}

// Job returns that of some inputs.
func (c *Coordinator) Job(ctx context.Context, inputs journal.Inputs) (*engine.Job, error) {
	return c.jobs.Get(ctx, inputs)
}

// Round has one of a job's tasks done for a reader.
func (c *Coordinator) Round(
	ctx context.Context, inputs journal.Inputs, task *engine.Task,
) (result *engine.Result, err error) {
	err = c.withOrWithoutWorkers(ctx, inputs, func(ctx context.Context) error {
		order, err := link.Order{Inputs: inputs}.For(task)
		if err == nil {
			result, err = c.round(ctx, order, func(float64) {})
		}
		return err
	}, func(ctx context.Context, threads int) error {
		job, err := c.Job(ctx, inputs)
		if err == nil {
			result, err = job.Compute(ctx, task, task.Shards(), engine.Options{Threads: threads})
		}
		return err
	})
	return result, err
}

// awaitWorkers reports whether a worker is there, or comes within workerWait and before ctx ends.
func (c *Coordinator) awaitWorkers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, workerWait)
	defer cancel()
	for c.threads() == 0 && ctx.Err() == nil {
		parallel.Sleep(ctx, time.Millisecond)
	}
	return ctx.Err() == nil
}

// threads counts the threads of the live workers, the peers' included.
func (c *Coordinator) threads() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pool.Threads(false)
}
