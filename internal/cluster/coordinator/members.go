package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
)

const (
	// remembered is how long a worker that has gone is still listed, as down.
	remembered = 10 * time.Minute
	// A coordinator with more than crowd workers lets its workers rest after restAfter ticks without a round.
	crowd     = 32
	restAfter = 40
)

// A member is a worker of this coordinator, or a peer that relays for it.
type member struct {
	id     dispatch.MemberID
	link   *link.Link
	peer   bool
	status link.Status
	silent int    // ticks
	task   string // the key of the last one that it was sent
	// hangUp ends heard, and with it the calls that pass through the member.
	heard  context.Context
	hangUp context.CancelFunc
}

// workers yields the one that it is, or those that are up by its word.
func (m *member) workers(yield func(*link.Node) bool) {
	if !m.peer {
		yield(&m.status.Node)
		return
	}
	for i := range m.status.Workers {
		if w := &m.status.Workers[i]; w.Up && !yield(w) {
			return
		}
	}
}

// isStranded reports whether it is a peer that could not fetch its workers' inputs, or has none.
func (m *member) isStranded() bool { return m.peer && m.status.Threads == 0 }

// assign leaves out a task that the member has just been sent, since its shares can take megabytes.
func (m *member) assign(a *link.Assign) {
	if a.Key == m.task {
		a.Task, a.Blobs = nil, nil
	}
	m.task = a.Key
	m.link.Send(link.Message{Assign: a})
}

type sighting struct {
	node link.Node
	at   time.Time
}

// ServeWorker gives work to the worker at the other end of a link, until the link or ctx ends.
func (c *Coordinator) ServeWorker(ctx context.Context, l *link.Link) { c.serve(ctx, l, false) }

// ServePeer is ServeWorker for another coordinator, which passes the work on to its workers.
func (c *Coordinator) ServePeer(ctx context.Context, l *link.Link) { c.serve(ctx, l, true) }

func (c *Coordinator) serve(ctx context.Context, l *link.Link, peer bool) {
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	mute := time.AfterFunc(link.DeadTicks*dispatch.TickEvery, l.Close)
	hello, err := l.Receive()
	mute.Stop()
	if err != nil || hello.Status == nil {
		if err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
			c.log.Warn("a node has connected, but did not say who it is", "error", err)
		}
		return
	}
	m := &member{link: l, peer: peer}
	m.heard, m.hangUp = context.WithCancel(context.Background())
	l.AnswerCalls(c.answerWorker)
	c.changePool(func() { c.join(m, hello.Status) })
	for err == nil {
		var message link.Message
		message, err = l.Receive()
		if err == nil {
			c.receive(ctx, m, message)
		}
	}
	c.changePool(func() { c.leave(m) })
	c.changeMachine(func() {}) // A lost leader's runs are claimed at once.
	if ctx.Err() == nil {
		c.log.Info("a node has left", "peer", hello.Status.Name, "reason", err)
	}
}

func (c *Coordinator) join(m *member, status *link.Status) {
	if mismatch := status.Mismatch(); mismatch != "" {
		c.log.Warn("a node of another release gets no work", "peer", status.Name, "reason", mismatch)
	}
	m.id, m.status = c.pool.Join(usableThreads(status), m.peer, status.Held), *status
	c.members[m.id], c.routes = m, nil
	c.hear(m)
	c.machine.SetStaff(c.staff())
	hello := c.heartbeat(m)
	hello.Hello = &c.node
	m.link.Send(hello)
	if m.peer {
		c.bequeath(m)
	}
}

func usableThreads(status *link.Status) int {
	if status.Mismatch() != "" {
		return 0
	}
	return status.Threads
}

func (c *Coordinator) update(m *member, status *link.Status) {
	m.status, c.routes = *status, nil
	c.hear(m)
	c.pool.SetStolen(m.id, status.Stolen)
	c.pool.Engage(m.id, engagedThreads(status))
	c.pool.Update(m.id, usableThreads(status), status.Held)
}

// hear passes a sign of life on. Any bytes will do: a heartbeat may be stuck behind a large result.
//
// While the coordinator is adrift, a peer counts as silent for the pool. The first link to come back
// would otherwise be given all of a round that nobody needs, ahead of the runs that are wanted now.
func (c *Coordinator) hear(m *member) {
	var largest int64
	now := time.Now()
	for worker := range m.workers {
		c.lastUp[worker.Name] = sighting{*worker, now}
		if worker.Mismatch() == "" {
			largest = max(largest, worker.Memory)
		}
	}
	c.pool.SetMemory(m.id, largest)
	if !m.peer || !c.machine.Adrift() {
		c.pool.Hear(m.id)
	}
	if m.peer && m.status.Mismatch() == "" {
		c.machine.Hear(m.status.Name, m.status.Standing)
	}
}

func (c *Coordinator) leave(m *member) {
	delete(c.members, m.id)
	c.routes = nil
	c.pool.Leave(m.id)
	if !m.peer {
		c.departed[m.status.Name] = sighting{m.status.Node, time.Now()}
		return
	}
	for _, other := range c.members {
		if other.peer && other.status.Name == m.status.Name {
			return // It has already dialled again.
		}
	}
	c.machine.Lose(m.status.Name)
}

func (c *Coordinator) receive(ctx context.Context, m *member, message link.Message) {
	switch reply := message.Reply; {
	case message.Status != nil || len(message.Begun) > 0:
		c.changePool(func() {
			if message.Status != nil {
				c.update(m, message.Status)
			}
			for ticket, shards := range message.Begun {
				c.pool.Advance(m.id, ticket, shards)
			}
		})
	case message.GivenBack != nil:
		c.changePool(func() { c.pool.GivenBack(m.id, message.GivenBack.Ticket, message.GivenBack.Shards) })
	case message.Checkpoint != nil:
		c.shelve(message.Checkpoint)
	case message.Want != "":
		go c.sendBlob(ctx, m.link, message.Want)
	case reply == nil:
	case reply.Conflict:
		c.changePool(func() {
			c.pool.Fail(m.id, reply.Ticket,
				fmt.Errorf("among the workers of %s: %w", m.status.Name, dispatch.ErrConflict))
		})
	case reply.Failure != nil:
		c.changePool(func() { c.pool.Fail(m.id, reply.Ticket, fmt.Errorf("%s: %w", m.status.Name, reply.Failure)) })
	default:
		c.changePool(func() { c.pool.Finish(m.id, reply.Ticket, &reply.Answer) })
	}
}

func (c *Coordinator) sendBlob(ctx context.Context, l *link.Link, hash string) {
	l.Send(link.Message{Blob: c.blobs.forWorker(ctx, hash)})
}

// checkMembers sends the heartbeats that are due and notes who has been heard.
// Silence grows only in a tick that counts. The lock is held.
func (c *Coordinator) checkMembers(tick int, counts bool) {
	c.idle++
	if len(c.rounds) > 0 {
		c.idle = 0
	}
	wasResting := c.resting
	c.resting = c.idle > restAfter && c.crowded()
	stranded := !c.machine.InTouch()
	for _, m := range c.members {
		beat, slower := c.heartbeat(m), 1
		beat.Stranded = stranded
		if beat.Rest {
			slower = link.RestFactor
		}
		own := tick + int(m.id) // spreads the members over the ticks
		if own%(slower*link.BeatTicks) == 0 || c.resting != wasResting {
			m.link.Send(beat)
		}
		if m.link.Heard() {
			if m.silent >= dispatch.Silence {
				c.routes = nil
			}
			m.silent = 0
			c.hear(m)
		} else if counts && own%slower == 0 {
			c.missed(m)
		}
		if beat.Rest && m.silent < dispatch.Silence {
			c.hear(m)
		}
	}
	oldest := time.Now().Add(-remembered)
	forgotten := func(_ string, s sighting) bool { return s.at.Before(oldest) }
	maps.DeleteFunc(c.departed, forgotten)
	maps.DeleteFunc(c.lastUp, forgotten)
}

func (c *Coordinator) crowded() bool { return len(c.members)-len(c.peers) > crowd }

func (c *Coordinator) heartbeat(m *member) link.Message {
	return link.Message{Rest: c.resting && !m.peer, Crowded: c.crowded()}
}

func (c *Coordinator) missed(m *member) {
	m.silent++
	switch m.silent {
	case dispatch.Silence:
		c.log.Warn("a node has fallen silent", "peer", m.status.Name)
		m.hangUp()
		c.routes = nil
	case link.DeadTicks:
		m.link.Close()
	}
}

// Workers lists the workers of the whole cluster, and those that have lately gone, by name.
func (c *Coordinator) Workers() []link.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	workers := c.ownWorkers()
	for _, m := range c.members {
		if m.peer && m.silent < dispatch.Silence {
			workers = append(workers, m.status.Workers...)
		}
	}
	return link.WithoutEchoes(workers, func(w link.Node) link.Node { return w })
}

func (c *Coordinator) ownWorkers() (workers []link.Node) {
	add := func(node link.Node, up bool) {
		node.Coordinator, node.Up = c.node.Name, up
		workers = append(workers, node)
	}
	for _, m := range c.members {
		if !m.peer {
			add(m.status.Node, m.silent < dispatch.Silence)
		}
	}
	for _, d := range c.departed {
		add(d.node, false)
	}
	return workers
}

// tell sends a message to the workers of this coordinator, to its peers, or to both.
func (c *Coordinator) tell(message link.Message, workers, peers bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = 0 // Any message ends a rest.
	for _, m := range c.members {
		if m.peer && peers || !m.peer && workers {
			m.link.Send(message)
		}
	}
}
