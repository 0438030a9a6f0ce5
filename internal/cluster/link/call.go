package link

import (
	"context"
	"errors"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/cluster/dispatch"
)

var (
	// ErrBroken ends a call whose link has ended. The other side may have carried it out.
	ErrBroken = errors.New("the link broke during a call")
	// ErrGone ends a call to a worker that has died, fallen silent, or lost what the call is about.
	ErrGone = errors.New("the worker is gone")
)

// A Call is an order that either end of a link may give, and that nobody splits or races.
type Call struct {
	Order
	Ticket dispatch.Ticket
	// To is the Instance of the worker that is to carry it out, and coordinators pass it on.
	// A call to nobody is for the coordinator itself: a Fetch, a Cue for Seats, or a Task for the whole cluster.
	To string
}

// A Return answers a Call.
type Return struct {
	Ticket dispatch.Ticket
	Answer Answer
	Mishap
	// Parcel, unless nil, is for the Hear of the call's Cue, and the call goes on.
	Parcel *Parcel
}

// A Mishap is the error of a call in the form that travels, or zero.
type Mishap struct {
	Failure *fault.Error
	// Gone and Conflict say that the failure is ErrGone or dispatch.ErrConflict.
	Gone, Conflict bool
}

// MishapOf returns that of an error, which may be nil.
func MishapOf(err error) Mishap {
	return Mishap{Failure(err), errors.Is(err, ErrGone), errors.Is(err, dispatch.ErrConflict)}
}

// Err returns the error.
func (m Mishap) Err() error {
	switch {
	case m.Gone:
		return ErrGone
	case m.Conflict:
		return errors.Join(m.Failure, dispatch.ErrConflict)
	case m.Failure != nil:
		return m.Failure
	}
	return nil
}

// A caller waits for a Return.
type caller struct {
	cue      *Cue
	returned chan *Return
}

// calls holds those that are open on a link, in both directions.
type calls struct {
	mu     sync.Mutex
	answer func(context.Context, *Call) (*Answer, error)
	serial dispatch.Ticket
	made   map[dispatch.Ticket]*caller
	taken  map[dispatch.Ticket]context.CancelFunc
}

// AnswerCalls says who carries out the calls that arrive. It must come before the first Receive, and without it
// the messages of calls are like any others.
func (l *Link) AnswerCalls(answer func(context.Context, *Call) (*Answer, error)) {
	l.calls.answer = answer
}

// Call waits for an order's answer, which Receive hands over. If ctx ends first, so does the other side's.
func (l *Link) Call(ctx context.Context, to string, order Order) (*Answer, error) {
	returned := make(chan *Return, 1)
	ticket := l.open(&Call{Order: order, To: to}, returned)
	defer func() {
		l.calls.mu.Lock()
		defer l.calls.mu.Unlock()
		delete(l.calls.made, ticket)
	}()
	select {
	case r := <-returned:
		return &r.Answer, r.Err()
	case <-l.closed.Done():
		return nil, ErrBroken
	case <-ctx.Done():
		l.Send(Message{HangUp: ticket})
		return nil, context.Cause(ctx)
	}
}

func (l *Link) open(call *Call, returned chan *Return) dispatch.Ticket {
	c := &l.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	call.Ticket, c.made[c.serial] = c.serial, &caller{call.Cue, returned}
	l.Send(Message{Call: call})
	return c.serial
}

// takeCall reports whether a message belongs to a call, and then deals with it.
func (l *Link) takeCall(m *Message) bool {
	if l.calls.answer == nil || m.Call == nil && m.Return == nil && m.HangUp == 0 {
		return false
	}
	c := &l.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case m.Call != nil:
		var ctx context.Context
		ctx, c.taken[m.Call.Ticket] = context.WithCancel(l.closed)
		go l.carryOut(ctx, m.Call)
	case m.Return != nil && c.made[m.Return.Ticket] != nil:
		if to := c.made[m.Return.Ticket]; m.Return.Parcel != nil {
			to.cue.Hear(m.Return.Parcel)
		} else {
			to.returned <- m.Return
			delete(c.made, m.Return.Ticket)
		}
	case c.taken[m.HangUp] != nil:
		c.taken[m.HangUp]()
	}
	return true
}

func (l *Link) carryOut(ctx context.Context, call *Call) {
	if call.Cue != nil {
		call.Cue = new(*call.Cue) // A Pipe has passed the caller's own.
		call.Cue.Hear = func(p *Parcel) { l.Send(Message{Return: &Return{Ticket: call.Ticket, Parcel: p}}) }
	}
	answer, err := l.calls.answer(ctx, call)
	r := &Return{Ticket: call.Ticket, Mishap: MishapOf(err)}
	if err == nil {
		r.Answer = *answer
	}
	if ctx.Err() == nil {
		l.Send(Message{Return: r})
	}
	l.calls.mu.Lock()
	defer l.calls.mu.Unlock()
	l.calls.taken[call.Ticket]()
	delete(l.calls.taken, call.Ticket)
}

// Redial is the pause before a call is made again, by another way.
const Redial = 5 * time.Millisecond
