package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
)

const (
	// longestAbsence is how long a worker is waited for, by all runs together.
	longestAbsence = time.Minute
	// mostReturns keeps a worker that restarts for ever from keeping a hopeless run alive.
	mostReturns = 3
)

// A workersError is one that other workers might not have had.
type workersError struct{ error }

func (e workersError) Unwrap() error { return e.error }

// withAllWorkers calls compute again if that fails on the workers, and one that it lacked has come or soon comes.
func (c *Coordinator) withAllWorkers(ctx context.Context, run string, compute func() error) error {
	returns := map[string]int{}
	for {
		present := c.present()
		err := compute()
		if _, theirs := errors.AsType[workersError](err); !theirs || errors.Is(err, dispatch.ErrConflict) {
			return err
		}
		if len(present) == 0 { // It began before the cluster had.
			present = c.present()
		}
		if !c.awaitReturn(ctx, run, present, returns) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// present returns the instances of the workers that are up.
func (c *Coordinator) present() map[string]bool {
	present := map[string]bool{}
	for _, worker := range c.Workers() {
		if worker.Up {
			present[worker.Instance] = true
		}
	}
	return present
}

// awaitReturn reports whether any worker is up that has not been present throughout, and counts those by name.
func (c *Coordinator) awaitReturn(
	ctx context.Context, run string, present map[string]bool, returns map[string]int,
) bool {
	for first := true; first || parallel.Sleep(ctx, dispatch.TickEvery); first = false {
		var away []string
		returned := false
		for _, worker := range c.Workers() {
			switch {
			case returns[worker.Name] >= mostReturns:
			case !worker.Up:
				delete(present, worker.Instance)
				away = append(away, worker.Instance)
			case !present[worker.Instance]:
				returns[worker.Name]++
				returned = true
			}
		}
		if expected := c.expects(away); returned || !expected {
			return returned
		}
		if first {
			c.log.Warn("waiting for a worker, since a run fails on the others", "run", run, "away", len(away))
		}
	}
	return false
}

// expects takes the instances that are away, and reports whether any has yet to be waited for long enough.
func (c *Coordinator) expects(away []string) (expected bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.awaited, func(instance string, _ time.Time) bool { return !slices.Contains(away, instance) })
	for _, instance := range away {
		c.awaited[instance] = cmp.Or(c.awaited[instance], time.Now())
		expected = expected || time.Since(c.awaited[instance]) < longestAbsence
	}
	return expected
}
