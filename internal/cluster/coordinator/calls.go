package coordinator

import (
	"context"
	"errors"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

// Workers listen on no port, so the calls between a conductor and its crew pass through their coordinators.

// gathering is how long after its start a coordinator expects workers that it has not yet heard of.
const gathering = time.Second

// answerWorker passes a worker's call on, or gets it the items or the round that it asks for.
func (c *Coordinator) answerWorker(ctx context.Context, call *link.Call) (*link.Answer, error) {
	switch {
	case call.To != "":
		return c.call(ctx, call.To, call.Order, false)
	case call.Cue != nil:
		c.spread(ctx, call.Order)
		return &link.Answer{}, nil
	case call.Fetch != nil:
		return &link.Answer{Stored: shelf{Coordinator: c}.Fetch(ctx, call.Fetch)}, nil
	case call.Task == nil:
		return nil, errors.New("the worker gave an empty order")
	}
	result, err := c.round(ctx, call.Order, func(float64) {})
	if err != nil {
		return nil, err
	}
	encoded, err := result.MarshalBinary()
	return &link.Answer{Results: [][]byte{encoded}}, err
}

func (c *Coordinator) answerPeer(ctx context.Context, call *link.Call) (*link.Answer, error) {
	if call.Fetch != nil {
		return &link.Answer{Stored: c.stored(call.Fetch)}, nil
	}
	if call.AddUp != nil {
		return c.addUp(ctx, call.Order)
	}
	if call.Cue != nil && call.To == "" {
		c.gather(ctx, call.Order)
		return &link.Answer{}, nil
	}
	return c.call(ctx, call.To, call.Order, true)
}

// call gives an order to one worker: its own, or unless local is set a peer's. It waits for a worker that may only be
// on its way from a lost coordinator, and may then give the order twice. Otherwise a lost worker is link.ErrGone.
func (c *Coordinator) call(ctx context.Context, to string, order link.Order, local bool) (*link.Answer, error) {
	for {
		next, heard, expected := c.route(to, local)
		if next == nil && (local || !expected) {
			return nil, link.ErrGone
		}
		if next != nil {
			answer, err := callWhile(ctx, heard, next.link, to, order)
			if !errors.Is(err, link.ErrBroken) {
				return answer, err
			}
			if !next.peer {
				return nil, link.ErrGone
			}
		}
		if !parallel.Sleep(ctx, link.Redial) {
			return nil, context.Cause(ctx)
		}
	}
}

// callWhile breaks a call off if another context ends.
func callWhile(ctx, heard context.Context, l *link.Link, to string, order link.Order) (*link.Answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(heard, func() { cancel(link.ErrBroken) })()
	return l.Call(ctx, to, order)
}

// route returns the member that is or has a worker, and a context that ends if it falls silent.
func (c *Coordinator) route(instance string, local bool) (next *member, heard context.Context, expected bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = 0
	if c.routes == nil {
		c.routes = map[string]*member{}
		for m, worker := range c.liveWorkers {
			if other := c.routes[worker.Instance]; other == nil || other.peer && !m.peer || other.id < m.id && !m.peer {
				c.routes[worker.Instance] = m
			}
		}
		for m, podium := range c.livePodiums {
			c.routes[podium.Instance] = m
		}
	}
	next = c.routes[instance]
	if next == nil || next.peer && local {
		return nil, nil, c.expectsWorkers()
	}
	return next, next.whileHeard(), false
}

// whileHeard returns a context that ends when the member next falls silent. The lock is held.
func (m *member) whileHeard() context.Context {
	if m.heard.Err() != nil {
		m.heard, m.hangUp = context.WithCancel(context.Background())
	}
	return m.heard
}

// expectsWorkers is called with the lock held.
func (c *Coordinator) expectsWorkers() bool {
	return c.pool.Regrouping() || time.Since(c.began) < gathering
}

// liveWorkers yields those of the whole cluster that can be given work, each with its member. The lock is held.
func (c *Coordinator) liveWorkers(yield func(*member, *link.Node) bool) {
	for _, m := range c.members {
		if m.silent >= dispatch.Silence || m.status.Mismatch() != "" {
			continue
		}
		for w := range m.workers {
			if w.Mismatch() == "" && !yield(m, w) {
				return
			}
		}
	}
}
