package link

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// Heartbeats, in ticks of dispatch.TickEvery.
const (
	// BeatTicks is the gap between heartbeats.
	BeatTicks = 4
	// DeadTicks is the silence after which a link is closed even if there is nowhere else to go.
	DeadTicks = 200
	// tripTicks is added to the wait for the coordinator's first word, which takes a round trip.
	tripTicks = 20
	// RestFactor slows the heartbeats of a large, idle cluster, which would otherwise keep several cores busy.
	RestFactor = 5
)

const beatEvery = BeatTicks * dispatch.TickEvery

// ErrSilent ends a link on which the coordinator has stopped talking.
var ErrSilent = errors.New("the coordinator has fallen silent")

// ErrMismatch ends a link to a coordinator that this release cannot work with.
var ErrMismatch = errors.New("the coordinator is of another release")

func (m Message) checkHello() error {
	if m.Hello == nil {
		return fmt.Errorf("%w: it does not name its model", ErrMismatch)
	}
	if mismatch := m.Hello.Mismatch(); mismatch != "" {
		return fmt.Errorf("%w: %s", ErrMismatch, mismatch)
	}
	return nil
}

// Attendant works for a coordinator: it is a worker, or a peer that relays to its own workers.
type Attendant struct {
	// Status, unless it is or returns nil, goes with every heartbeat.
	Status func() *Status
	// Do carries out an assignment, and tells the attempt of the shards it begins. Calls overlap.
	Do func(ctx context.Context, assign *Assign, attempt *Attempt) (*Answer, error)
	// Other takes every message but Assign, AskBack and Cancel, and must not block.
	Other func(Message)
	// Patience is how many ticks of silence end the link. It is at least InCrowd, once the coordinator is Crowded.
	Patience, InCrowd int
	// Choosy ends the link at once, with ErrMismatch, if the coordinator is of another release.
	Choosy bool
}

// Attend serves a link until it ends, and returns why. Assignments are
// cancelled with it, and may still be winding down when it returns.
func (a Attendant) Attend(ctx context.Context, l *Link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &session{Attendant: a, link: l, beats: time.NewTicker(beatEvery), attempts: map[dispatch.Ticket]*Attempt{}}
	defer s.beats.Stop()
	go func() { l.close(s.keepAlive(ctx)) }()
	for first := true; ; first = false {
		m, err := l.Receive()
		if err == nil && first && a.Choosy {
			err = m.checkHello()
		}
		if err != nil {
			return err
		}
		s.pace(m.Rest)
		if m.Crowded {
			s.crowded.Store(true)
		}
		switch {
		case m.Assign != nil:
			s.recall(m.Assign)
			s.start(ctx, m.Assign)
		case m.AskBack != 0:
			s.giveBack(m.AskBack)
		case m.Cancel != 0:
			s.end(m.Cancel)
		default:
			a.Other(m)
		}
	}
}

type session struct {
	Attendant
	link    *Link
	beats   *time.Ticker
	resting bool
	last    Order // of the latest Assign
	crowded atomic.Bool

	mu       sync.Mutex
	attempts map[dispatch.Ticket]*Attempt
}

func (s *session) pace(rest bool) {
	switch {
	case rest && !s.resting:
		s.beats.Reset(RestFactor * beatEvery)
	case !rest && s.resting:
		s.beats.Reset(beatEvery)
	}
	s.resting = rest
}

// recall puts back the task that an Assign has left out.
func (s *session) recall(assign *Assign) {
	if assign.Key == s.last.Key && assign.Task == nil {
		assign.Task = s.last.Task
	}
	s.last = Order{Key: assign.Key, Task: assign.Task}
}

// start sends a finished answer even if it has been cancelled, so that it can be compared with the winner's.
func (s *session) start(ctx context.Context, assign *Assign) {
	ctx, cancel := context.WithCancel(ctx)
	at := NewAttempt(assign.Shards)
	at.cancel = cancel
	at.send = func(results [][]byte) { s.link.Send(Message{Ahead: &Ahead{assign.Ticket, results}}) }
	s.mu.Lock()
	s.attempts[assign.Ticket] = at
	s.mu.Unlock()
	go func() {
		defer at.End()
		defer s.end(assign.Ticket)
		reply := &Reply{Ticket: assign.Ticket}
		switch answer, err := s.Do(ctx, assign, at); {
		case err == nil:
			reply.Answer = *answer
		case ctx.Err() != nil:
			at.send(nil)
			return
		default:
			reply.Failure, reply.Conflict = Failure(err), errors.Is(err, dispatch.ErrConflict)
		}
		s.link.Send(Message{Reply: reply})
	}()
}

func (s *session) giveBack(ticket dispatch.Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.attempts[ticket]; at != nil {
		at.Progress().giveBack(2, leastShared, func(shards int) {
			s.link.Send(Message{GivenBack: &GivenBack{ticket, shards}})
		})
	}
}

func (s *session) end(ticket dispatch.Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.attempts[ticket]; at != nil {
		at.cancel()
		delete(s.attempts, ticket)
	}
}

// keepAlive counts beats rather than reading the clock, so that waking from a stall is not taken for silence.
func (s *session) keepAlive(ctx context.Context) error {
	for silent := -tripTicks; silent < s.Patience || s.crowded.Load() && silent < s.InCrowd; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.beats.C:
		}
		s.link.Send(s.beat())
		silent += BeatTicks
		if s.link.Heard() {
			silent = 0
		}
	}
	return ErrSilent
}

func (s *session) beat() Message {
	m := Message{Begun: map[dispatch.Ticket]int{}}
	if s.Status != nil {
		m.Status = s.Status()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for ticket, at := range s.attempts {
		m.Begun[ticket] = at.Progress().count()
		if at.instalmentDue(m.Begun[ticket]) {
			s.handIn(ticket, at)
		}
	}
	return m
}

// handIn gives back all that an attempt has not begun, so that its result comes now. The rest is assigned anew.
func (s *session) handIn(ticket dispatch.Ticket, at *Attempt) {
	at.Progress().giveBack(1, instalment/2, func(shards int) {
		if shards > 0 {
			s.link.Send(Message{GivenBack: &GivenBack{ticket, shards}})
		}
	})
}
