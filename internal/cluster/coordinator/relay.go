package coordinator

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal/jobs"
)

// mostRelayed is how many parts a relay passes on as they came. Merging
// so few would hold the round up for longer than it spares the leader.
const mostRelayed = 64

var errSuperseded = fault.Unavailablef("another coordinator has taken the run over")

// relayFor offers this coordinator's workers to a peer until ctx ends.
func (c *Coordinator) relayFor(ctx context.Context, address string) {
	attendant := link.Attendant{
		Status:   c.status,
		Do:       c.relay,
		Other:    c.fromLeader,
		Patience: link.DeadTicks,
		Choosy:   true,
	}
	var backoff link.Backoff
	for {
		l, _, err := c.config.Dial.Reach(ctx, []string{address}, 0, 0, func(err error) {
			c.log.Warn("cannot reach a peer; still trying", "address", address, "error", err)
		})
		if err != nil {
			return
		}
		l.AnswerCalls(c.answerPeer)
		l.Send(link.Message{Status: c.status()})
		began := time.Now()
		err = attendant.Attend(ctx, l)
		if backoff.Await(ctx, time.Since(began), 1) && ctx.Err() == nil {
			c.log.Warn("lost a peer", "address", address, "error", err)
		}
	}
}

// relay shares a leader's range among this coordinator's workers. It merges their tallies if they are many, so that
// the leader's work does not grow with the cluster. Other results get no smaller so, and go on as they come.
func (c *Coordinator) relay(ctx context.Context, assign *link.Assign, attempt *link.Attempt) (*link.Answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if assign.Task != nil && assign.Task.IsFirstCensus() && assign.Priority == dispatch.Foreground {
		go c.prepareToAddUp(ctx, assign.Order)
	}
	began, sum := time.Now(), link.NewSum(ctx)
	var parts []*link.Answer
	merged, passes := 0, assign.Task != nil && !assign.Task.HasTallies()
	answer, err := c.share(ctx, work{
		order: assign.Order, shards: assign.Shards, local: true, progress: attempt.Progress().Report,
		drop: func() { cancel(errSuperseded) },
		part: func(part *link.Answer) {
			if passes {
				attempt.SendAhead(part.Results)
				return
			}
			parts = append(parts, part)
			for ; len(parts) > mostRelayed && merged < len(parts); merged++ {
				sum.Add(parts[merged])
			}
		},
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if err == nil && passes {
		return &link.Answer{Paces: answer.Paces}, nil
	}
	if err == nil && assign.Collect != nil {
		answer = answer.Join(&link.Answer{Blocks: c.outcomes.disk.Read(*assign.Collect)})
	}
	if err != nil || answer.Bytes() == 0 || merged == 0 {
		return answer, err
	}
	shared := time.Now()
	var total *link.Answer
	err = parallel.Catch(func() (err error) {
		total, err = sum.Merged()
		return err
	})
	if err != nil {
		return nil, err
	}
	c.log.Debug("relayed a range", "shards", assign.Shards.Len(), "took", time.Since(began),
		"merging", time.Since(shared), "parts", merged, "bytes", answer.Bytes(), "bytes_out", total.Bytes())
	total.Paces = answer.Paces
	return total, nil
}

func (c *Coordinator) status() *link.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	status := &link.Status{
		Node: c.node, Standing: c.machine.Standing(), Workers: c.ownWorkers(), Headway: map[string]jobs.Headway{},
	}
	status.Held, status.Crews = c.pool.Held(), c.relayedCrews()
	status.Podium = c.ownPodium()
	// Without the journal it could not fetch its workers' inputs.
	if c.machine.InTouch() {
		status.Threads = c.pool.Threads(true)
	}
	for name, led := range c.leading {
		status.Headway[name] = led.headway()
	}
	return status
}

func (c *Coordinator) fromLeader(m link.Message) {
	switch {
	case m.Release != nil:
		c.release(*m.Release, false)
	case m.Final != "":
		c.tell(link.Message{Final: m.Final}, true, false)
	case m.Checkpoint != nil:
		c.shelve(m.Checkpoint)
	case m.Learn != nil:
		c.outcomes.learn(m.Learn)
	}
}
