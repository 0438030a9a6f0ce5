package coordinator

import (
	"context"
	"errors"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/census"
)

// helpers returns the peers, to share the adding up of a census for which somebody is waiting.
func (c *Coordinator) helpers(order link.Order) (helpers []census.Helper) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.members {
		if !m.peer || !c.pool.Live(m.id) || order.Priority != dispatch.Foreground {
			continue
		}
		helpers = append(helpers, func(ctx context.Context, portion []byte) ([]byte, error) {
			answer, err := m.link.Call(ctx, "", link.Order{Inputs: order.Inputs, Claim: order.Claim, AddUp: portion})
			if err != nil {
				return nil, err
			}
			if len(answer.Results) != 1 {
				return nil, errors.New("a peer gave no sums")
			}
			return answer.Results[0], nil
		})
	}
	return helpers
}

// prepareToAddUp loads a job while the workers take its census.
func (c *Coordinator) prepareToAddUp(ctx context.Context, order link.Order) {
	_ = parallel.Catch(func() error { // addUp tries again.
		_, err := c.jobs.Get(ctx, order.Inputs)
		return err
	})
}

// addUp is a peer's helper.
func (c *Coordinator) addUp(ctx context.Context, order link.Order) (*link.Answer, error) {
	var sums []byte
	began := time.Now()
	// The leader can do without it, so it is the first to give way.
	job := memory.Job{ID: new(int), Priority: int(dispatch.Unattended)}
	err := c.config.Memory.Do(ctx, job, 1, func(ctx context.Context, _ int) error {
		return parallel.Catch(func() error {
			job, err := c.jobs.Get(ctx, order.Inputs)
			if err == nil {
				sums, err = job.AddUp(ctx, order.AddUp)
			}
			return err
		})
	})
	if err == nil {
		c.log.Debug("added up a part of a census", "run", order.Claim.Run, "took", time.Since(began),
			"bytes", len(order.AddUp), "bytes_out", len(sums))
	}
	return &link.Answer{Results: [][]byte{sums}}, err
}
