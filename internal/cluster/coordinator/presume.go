package coordinator

import (
	"context"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
)

// mayPresume reports whether there are so many machines that they mostly wait during a play, in its crew or not.
func (c *Coordinator) mayPresume(order link.Order) bool {
	if order.Priority != dispatch.Foreground {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	machines := 0
	for _, worker := range c.liveWorkers {
		if !worker.Crowded {
			machines++
		}
	}
	return machines >= dispatch.ManyMachines
}

// presume is an engine.Rehearsal's.
func (c *Coordinator) presume(
	ctx context.Context, order link.Order, task *engine.Task, meter *link.Meter,
	round func(context.Context, link.Order, func(float64)) (*engine.Result, error),
) (presumed engine.Presumed, err error) {
	order, err = order.For(task)
	if err != nil {
		return presumed, err
	}
	order.Presumed = true
	presumed.Final = func() { c.tell(link.Message{Final: order.Key}, true, true) }
	presumed.Result, err = round(ctx, order, meter.Presumed)
	return presumed, err
}
