package coordinator

import (
	"context"
	"encoding/json"
	"errors"

	"halvard.example/rollcall/internal/cluster/lead"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/report"
)

// errSpread says that a run is not, or no longer, for one worker.
var errSpread = errors.New("the run is to be spread over the workers")

// whole has one worker compute a run's phases from the first, until the run is recalled.
func (c *Coordinator) whole(
	ctx context.Context, run lead.Computation, first int, led *ledRun,
) (phases []report.Phase, _ []engine.Shares, _ error) {
	if !run.Whole || led.recalled.Err() != nil || led.cramped.Load() {
		return nil, nil, errSpread
	}
	ctx, stop := led.untilDisplaced(ctx)
	defer stop()
	ctx, recall := context.WithCancelCause(ctx)
	defer recall(nil)
	defer context.AfterFunc(led.recalled, func() { recall(errSpread) })()

	order := c.orderFor(ctx, run)
	order.Whole, order.Key = &link.Whole{FirstPhase: first}, link.WholeKey(run.Inputs)
	answer, err := c.share(ctx, work{order: order, shards: link.Percent, progress: func(done int) {
		led.advance(float64(done) / float64(link.Percent.Len()))
	}})
	switch {
	case errors.Is(context.Cause(ctx), errSpread), err == nil && answer.Rehearsed.Phases == nil:
		led.recall()
		return nil, nil, errSpread
	case err != nil:
		return nil, nil, err
	}
	err = json.Unmarshal(answer.Rehearsed.Phases, &phases)
	return phases, answer.Rehearsed.Shares, err
}

// staff sums up the live workers of this coordinator. The lock is held.
func (c *Coordinator) staff() (staff lead.Staff) {
	for id, m := range c.members {
		if m.peer || !c.pool.Live(id) {
			continue
		}
		staff.Threads += m.status.Threads
		staff.Memory += m.status.Memory
		if !m.status.Crowded {
			staff.Workers++
			if c.pool.Vacant(id) {
				staff.Vacant++
			}
		}
	}
	return staff
}
