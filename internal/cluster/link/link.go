// Package link carries messages between a coordinator and those who compute for it.
//
// A link is one long-lived connection that delivers in order or breaks. Work is
// pushed down it and results come back up, so a round costs one round trip.
// Tests join two ends with a Pipe, which passes pointers and encodes nothing.
package link

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

// ErrClosed is returned by a link that was closed at this end, or at either end of a Pipe.
var ErrClosed = errors.New("the link is closed")

// Dialer opens a byte stream to a coordinator. The context bounds only the connecting.
type Dialer func(ctx context.Context, address string) (io.ReadWriteCloser, error)

// Link is one end of a connection. Only Receive must not be called concurrently.
type Link struct {
	in, out  *queue
	heard    *atomic.Bool
	received atomic.Int64
	decoding atomic.Bool
	closed   context.Context
	close    context.CancelCauseFunc
	calls    calls
	// ahead holds the results that have come before their Reply.
	ahead map[dispatch.Ticket][][]byte
}

func newLink(in, out *queue, heard *atomic.Bool) *Link {
	l := &Link{in: in, out: out, heard: heard, ahead: map[dispatch.Ticket][][]byte{}}
	l.calls.made, l.calls.taken = map[dispatch.Ticket]*caller{}, map[dispatch.Ticket]context.CancelFunc{}
	return l
}

// Pipe returns the two ends of a link within one process.
func Pipe() (*Link, *Link) {
	closed, closeBoth := context.WithCancelCause(context.Background())
	up, down := newQueue(), newQueue()
	end := func(in, out *queue) *Link {
		l := newLink(in, out, &in.stirred)
		l.closed, l.close = closed, closeBoth
		return l
	}
	return end(up, down), end(down, up)
}

// Send never waits for the other end, so a frozen peer holds nobody up. A closed link drops the message.
func (l *Link) Send(m Message) {
	if l.closed.Err() == nil {
		l.out.push(m)
	}
}

// Receive waits for the next message that belongs to no call and is not sent Ahead, or for the link to end.
func (l *Link) Receive() (Message, error) {
	for {
		if m, err := l.in.pop(l.closed); err != nil || !l.takeCall(&m) && !l.takeAhead(&m) {
			return m, err
		}
	}
}

// Heard reports whether anything has arrived since the last call, even part of a large message. While this end is
// busy with what has arrived, it is not listening, and so finds no silence.
func (l *Link) Heard() bool { return l.heard.Swap(false) || l.decoding.Load() }

// Received counts the bytes that have arrived. A Pipe has none.
func (l *Link) Received() int64 { return l.received.Load() }

// Close ends the link. Messages not yet sent are lost.
func (l *Link) Close() { l.close(ErrClosed) }

// A queue has no bound of its own: a link that stops draining is soon closed for its silence.
type queue struct {
	mu       sync.Mutex
	messages []Message
	ready    chan struct{}
	stirred  atomic.Bool
}

func newQueue() *queue { return &queue{ready: make(chan struct{}, 1)} }

func (q *queue) push(m Message) {
	q.mu.Lock()
	q.messages = append(q.messages, m)
	q.mu.Unlock()
	q.stirred.Store(true)
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *queue) pop(ctx context.Context) (Message, error) {
	for {
		if m, ok := q.take(); ok {
			return m, nil
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
			return Message{}, context.Cause(ctx)
		}
	}
}

func (q *queue) take() (m Message, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.messages) == 0 {
		return m, false
	}
	m, q.messages[0] = q.messages[0], m
	q.messages = q.messages[1:]
	return m, true
}
