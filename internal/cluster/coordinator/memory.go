package coordinator

import (
	"context"
	"errors"
	"maps"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/journal"
)

// longestAbsence is how long a worker still counts as one of the cluster's after it was last heard.
const longestAbsence = time.Minute

// A workersError is one that other workers might not have had. That of a play could be mended by more of them.
type workersError struct {
	error
	play bool
}

func (e workersError) Unwrap() error { return e.error }

// withAllMemory calls compute until it has had all the memory of the cluster, and has made do with the least.
func (c *Coordinator) withAllMemory(ctx context.Context, run string, led *ledRun, compute func() error) error {
	for {
		before := c.budgets(0)
		err := compute()
		had := c.outgrown(err, before)
		switch {
		case had == journal.Memory{}:
			return err
		case c.awaitMore(ctx, run, had):
			led.cramped.Store(false)
		case ctx.Err() != nil:
			return ctx.Err()
		case !dispatch.LacksMemory(err):
			return err
		case had.Coordinator > 0 && c.forgetLatest(run): // The workers may have room for it.
		case led.cramped.Swap(true):
			return lead.OutgrownError{Err: err, Had: had}
		}
	}
}

// outgrown returns the memory with which a computation has failed, or nothing if more could not help. It counts the
// workers that were there from its beginning to its end.
func (c *Coordinator) outgrown(err error, before budgets) journal.Memory {
	workers, theirs := errors.AsType[workersError](err)
	own := !theirs && errors.Is(err, memory.ErrTooLarge)
	switch {
	case own && !c.config.Together:
		return journal.Memory{Coordinator: c.node.Memory}
	case !own && !theirs, errors.Is(err, dispatch.ErrConflict):
		return journal.Memory{}
	}
	stayed := c.budgets(0)
	maps.DeleteFunc(stayed, func(instance string, _ int64) bool { return before[instance] == 0 })
	had := stayed.sum()
	had.Worker = max(had.Worker, 1) // If none has, any worker is more.
	if !workers.play && dispatch.LacksMemory(err) {
		had.Workers = 0
	}
	if own { // The guard cannot tell whether that was the leader's memory or its worker's.
		had.Coordinator = c.node.Memory
	}
	return had
}

// leastMemory keeps a cramped run from the worker in this process while there is a larger one. The lock is held.
func (c *Coordinator) leastMemory(run string) int64 {
	if led := c.leading[run]; c.config.Together && led != nil && led.cramped.Load() {
		for m, worker := range c.liveWorkers {
			if !m.isStranded() && worker.Memory > c.node.Memory {
				return c.node.Memory + 1
			}
		}
	}
	return 0
}

// awaitMore reports whether the workers have more memory than some, or come to while those who are away may return.
func (c *Coordinator) awaitMore(ctx context.Context, run string, had journal.Memory) bool {
	for first := true; !c.budgets(0).sum().Exceeds(had); first = false {
		if !c.budgets(longestAbsence).sum().Exceeds(had) || !parallel.Sleep(ctx, dispatch.TickEvery) {
			return false
		}
		if first {
			c.log.Warn("waiting for a worker, since a run fails on the others", "run", run)
		}
	}
	return ctx.Err() == nil
}

// budgets holds those of some workers, by instance.
type budgets map[string]int64

// budgets returns those of the workers that can be given work, or have been away for less than some time.
func (c *Coordinator) budgets(away time.Duration) budgets {
	c.mu.Lock()
	defer c.mu.Unlock()
	all, live := budgets{}, map[string]bool{}
	for m, worker := range c.liveWorkers {
		if !m.isStranded() {
			all[worker.Instance], live[worker.Name] = worker.Memory, true
		}
	}
	for name, last := range c.lastUp {
		if !live[name] && time.Since(last.at) < away && last.node.Mismatch() == "" {
			all[last.node.Instance] = last.node.Memory
		}
	}
	return all
}

func (b budgets) sum() (sum journal.Memory) {
	for _, bytes := range b {
		sum.Worker, sum.Workers = max(sum.Worker, bytes), sum.Workers+bytes
	}
	return sum
}
