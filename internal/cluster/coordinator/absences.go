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
	"halvard.example/rollcall/internal/cluster/link"
)

const (
	// longestAbsence is how long a worker is waited for each time that it is away, by all runs together.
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

// noteWorkers ends the absence of each worker that is up by the word of a member. The lock is held.
func (c *Coordinator) noteWorkers(m *member) {
	now := time.Now()
	note := func(worker link.Node) {
		c.lastUp[worker.Name] = sighting{worker, now}
		delete(c.awaited, worker.Name)
	}
	if !m.peer {
		note(m.status.Node)
		return
	}
	for _, worker := range m.status.Workers {
		if worker.Up {
			note(worker)
		}
	}
}

// knownWorkers adds to Workers, as down, those that have gone together with their coordinators.
func (c *Coordinator) knownWorkers() []link.Node {
	workers := c.Workers()
	c.mu.Lock()
	for _, last := range c.lastUp {
		last.node.Up = false
		workers = append(workers, last.node)
	}
	c.mu.Unlock()
	return link.WithoutEchoes(workers, func(w link.Node) link.Node { return w })
}

// awaitReturn reports whether any worker is up that has not been present throughout, and counts those by name.
func (c *Coordinator) awaitReturn(
	ctx context.Context, run string, present map[string]bool, returns map[string]int,
) bool {
	for first := true; first || parallel.Sleep(ctx, dispatch.TickEvery); first = false {
		var away []string
		returned, up := false, map[string]bool{}
		for _, worker := range c.knownWorkers() {
			up[worker.Instance] = worker.Up
			switch {
			case returns[worker.Name] >= mostReturns, worker.Mismatch() != "":
			case !worker.Up:
				away = append(away, worker.Name)
			case !present[worker.Instance]:
				returns[worker.Name]++
				returned = true
			}
		}
		maps.DeleteFunc(present, func(instance string, _ bool) bool { return !up[instance] })
		if expected := c.expects(away); returned || !expected {
			return returned
		}
		if first {
			c.log.Warn("waiting for a worker, since a run fails on the others", "run", run, "away", len(away))
		}
	}
	return false
}

// expects takes the names of those that are away, and reports whether any has yet to be waited for long enough.
func (c *Coordinator) expects(away []string) (expected bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.awaited, func(name string, _ time.Time) bool { return !slices.Contains(away, name) })
	for _, name := range away {
		c.awaited[name] = cmp.Or(c.awaited[name], time.Now())
		expected = expected || time.Since(c.awaited[name]) < longestAbsence
	}
	return expected
}
