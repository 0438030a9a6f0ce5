package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

// work is an order for a range of shards.
type work struct {
	order  link.Order
	shards dispatch.Range
	// local keeps it among this coordinator's own workers.
	local bool
	// drop, unless nil, ends it once whoever ordered it has lost the run.
	drop func()
	// progress, unless nil, hears now and then how many shards are done. It is called with the lock held.
	progress func(shards int)
	// part, unless nil, is given each part of the answer as it comes. It too is called with the lock held.
	part func(*link.Answer)
}

type openRound struct {
	work
	done chan dispatch.Done[*link.Answer]
}

// changePool gives the pool an event and sends what it decides.
func (c *Coordinator) changePool(event func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	event()
	actions := c.pool.Actions()
	for _, a := range actions.Assign {
		c.members[a.Member].assign(&link.Assign{Order: c.rounds[a.Round].order, Ticket: a.Ticket, Shards: a.Shards})
	}
	for _, ask := range actions.AskBack {
		c.members[ask.Member].link.Send(link.Message{AskBack: ask.Ticket})
	}
	for _, cancel := range actions.Cancel {
		c.members[cancel.Member].link.Send(link.Message{Cancel: cancel.Ticket})
	}
	for _, part := range actions.Part {
		if round := c.rounds[part.Round]; round.part != nil {
			round.part(part.Result)
		}
	}
	for _, done := range actions.Done {
		c.rounds[done.Round].done <- done
		delete(c.rounds, done.Round)
	}
}

// share has an order carried out once for each shard, however long it takes to find workers.
func (c *Coordinator) share(ctx context.Context, w work) (*link.Answer, error) {
	for _, key := range w.order.Discard {
		c.discard(key)
	}
	began := time.Now()
	round := &openRound{work: w, done: make(chan dispatch.Done[*link.Answer], 1)}
	var id dispatch.RoundID
	c.changePool(func() {
		if !w.local && w.order.Priority == dispatch.Background {
			round.order.PerThread = max(w.shards.Len()/c.machine.Width(w.order.Claim.Run), 1)
		}
		urgent := c.isUrgent(&w.order)
		if !w.local {
			round.order.Aside = urgent && len(c.plays) > 0 && c.pool.CanSpareCrews()
		}
		id = c.pool.Start(dispatch.Round{
			Task: w.order.Key, Job: fmt.Sprint(w.order.Inputs), Shards: w.shards, Priority: w.order.Priority,
			Operator: w.order.Operator, Local: w.local, Poll: w.order.Polls(),
			PerThread: round.order.PerThread, Whole: w.order.Whole != nil, Urgent: urgent, Aside: round.order.Aside,
			LeastMemory: c.leastMemory(w.order.Claim.Run),
		})
		c.rounds[id], c.idle = round, 0
	})
	select {
	case done := <-round.done:
		if err := done.Err(); err != nil {
			return nil, workersError{error: err}
		}
		c.metrics.rounds.Observe(time.Since(began).Seconds())
		return new(link.Answer).Join(done.Parts...), nil
	case <-ctx.Done():
		c.changePool(func() {
			c.pool.Abandon(id)
			delete(c.rounds, id)
		})
		return nil, ctx.Err()
	}
}

// isUrgent does not hold where workers take turns on one machine, and so have no time to spare. The lock is held.
func (c *Coordinator) isUrgent(order *link.Order) bool {
	for _, m := range c.members {
		if m.status.Crowded {
			return false
		}
	}
	return order.Priority == dispatch.Foreground && order.Task != nil
}

// engagedThreads counts those of a member's workers that have troupes, and too few cores to compute beside them.
func engagedThreads(status *link.Status) (threads int) {
	for _, worker := range append(slices.Clip(status.Workers), status.Node) {
		if worker.Plays > 0 && worker.Threads < link.ManyThreads {
			threads += worker.Threads
		}
	}
	return threads
}

// dropSuperseded keeps a frozen leader's rounds from competing with its successor's. The lock is held.
func (c *Coordinator) dropSuperseded() {
	for _, round := range c.rounds {
		if round.drop != nil && c.machine.Superseded(round.order.Claim) {
			round.drop()
		}
	}
}

// reportProgress is called with the lock held.
func (c *Coordinator) reportProgress() {
	for id, round := range c.rounds {
		if round.progress != nil {
			round.progress(c.pool.Progress(id))
		}
	}
}
