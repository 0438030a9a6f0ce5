package coordinator

import (
	"context"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/crew"
	"halvard.example/rollcall/internal/cluster/link"
)

// spread takes a conductor's cue, and has each coordinator gather the answers of its own workers.
// If a peer fails at that, this one asks all of those seats again, wherever their workers are by then.
func (c *Coordinator) spread(ctx context.Context, order link.Order) {
	type way struct {
		peer  *member
		heard context.Context
	}
	groups := map[way][]link.Seat{}
	for _, seat := range order.Cue.Seats {
		var by way
		if next, heard, _ := c.route(seat.Worker, false); next != nil && next.peer {
			by = way{next, heard}
		}
		groups[by] = append(groups[by], seat)
	}
	var gathering sync.WaitGroup
	for by, seats := range groups {
		part := order
		part.Cue = new(*order.Cue)
		part.Cue.Seats = seats
		gathering.Go(func() {
			if by.peer != nil {
				if _, err := callWhile(ctx, by.heard, by.peer.link, "", part); err == nil || ctx.Err() != nil {
					return
				}
			}
			c.gather(ctx, part)
		})
	}
	gathering.Wait()
}

// gather does so for the seats of an order's cue.
func (c *Coordinator) gather(ctx context.Context, order link.Order) {
	began := time.Now()
	ask := func(ctx context.Context, worker string, cue *link.Cue) ([]byte, error) {
		single := order
		single.Cue = cue
		answer, err := c.call(ctx, worker, single, false)
		if err != nil {
			return nil, err
		}
		return answer.Told, nil
	}
	summed := crew.Gather(ctx, order.Cue, memory.Budget()/4, ask)
	if summed > 0 {
		c.metrics.summed.Add(float64(summed))
		c.log.Debug("added up answers", "cue", order.Cue.Number, "seats", len(order.Cue.Seats), "summed", summed,
			"took", time.Since(began))
	}
}
