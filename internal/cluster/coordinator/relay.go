package coordinator

import (
	"context"
	"errors"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
)

// relayFor offers this coordinator's workers to a peer until ctx ends.
func (c *Coordinator) relayFor(ctx context.Context, address string) {
	attendant := link.Attendant{
		Status: c.status,
		Do: func(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
			began := time.Now()
			answer, err := c.share(ctx, work{order: assign.Order, shards: assign.Shards, local: true, progress: attempt.Progress().Report})
			if err != nil {
				return nil, err
			}
			shared, results, bytes := time.Now(), len(answer.Results), answer.Bytes()
			err = answer.Condense()
			c.log.Debug("relayed a range", "shards", assign.Shards.Len(), "took", time.Since(began),
				"merging", time.Since(shared), "results", results, "bytes", bytes, "bytes_out", answer.Bytes())
			return answer, err
		},
		Other:    c.fromLeader,
		Patience: link.DeadTicks,
		Choosy:   true,
	}
	for {
		l, _, err := c.config.Dial.Reach(ctx, []string{address}, 0, func(err error) {
			c.log.Warn("cannot reach a peer; still trying", "address", address, "error", err)
		})
		if err != nil {
			return
		}
		l.Send(link.Message{Status: c.status()})
		err = attendant.Attend(ctx, l)
		pause := journalPause
		if errors.Is(err, link.ErrMismatch) {
			pause = link.AwaitUpgrade
		}
		if parallel.Sleep(ctx, pause) {
			c.log.Warn("lost a peer", "address", address, "error", err)
		}
	}
}

func (c *Coordinator) status() *link.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	status := &link.Status{Node: c.node, Standing: c.machine.Standing(), Workers: c.ownWorkers(), Progress: map[string]float64{}}
	status.Held = c.pool.Held()
	// Without the journal it could not fetch its workers' inputs.
	if c.machine.InTouch() {
		status.Threads = c.pool.Threads(true)
	}
	for name, led := range c.leading {
		status.Progress[name] = led.progress
	}
	return status
}

func (c *Coordinator) fromLeader(m link.Message) {
	switch {
	case m.Release != nil:
		c.release(*m.Release, false)
	case m.Learn != nil:
		c.outcomes.learn(m.Learn)
	}
}
