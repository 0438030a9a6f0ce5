package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// A body of up to smallBodyBytes is never made to wait.
	smallBodyBytes = 64 << 10
	// bodyCopies is how many times its size a body takes while it is decoded, hashed and passed on.
	// So many of those are kept until it is answered.
	bodyCopies, keptCopies = 6, 3
	// windowBytes is what HTTP/2 lets a client send of a body that nobody reads yet.
	windowBytes = 2 << 20
)

// An intake reads the bodies of as many writes at a time as a replica can afford.
type intake struct {
	budget int64
	bytes  *semaphore.Weighted

	// waiting holds the HTTP/2 connections on which a body waits. Two would use up a connection's window,
	// and stall the very request that they wait for.
	mu          sync.Mutex
	waiting     map[string]bool
	mostWaiting int
}

func newIntake(budget int64) *intake {
	return &intake{
		budget: budget, bytes: semaphore.NewWeighted(budget / bodyCopies),
		waiting: map[string]bool{}, mostWaiting: parallel.Affordable(windowBytes, 256),
	}
}

// A bodyHandler is a handler whose request's body has been read.
type bodyHandler func(w http.ResponseWriter, r *http.Request, body []byte) error

// answerBody is answer for a bodyHandler.
func answerBody[T any](ask func(*http.Request, []byte) (T, error)) bodyHandler {
	return func(w http.ResponseWriter, r *http.Request, body []byte) error {
		return answer(func(r *http.Request) (T, error) { return ask(r, body) })(w, r)
	}
}

// admit calls a handler once there is room for the request's body. One that would not fit alone
// is refused, and uses up its id in s, which is nil for a route that has none.
func (in *intake) admit(s service.Service, handler bodyHandler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		memory.Carry(r.Context(), 0)
		r.Body = &pacedBody{ReadCloser: r.Body, control: http.NewResponseController(w)}
		body, err := readMore(r, nil, smallBodyBytes)
		most, held := in.budget/bodyCopies, int64(0)
		defer func() { in.bytes.Release(held) }()
		for err == nil && int64(len(body)) > max(held, smallBodyBytes) {
			size := r.ContentLength
			if size < 0 { // It takes its room step by step.
				size = min(2*int64(len(body)), most)
			}
			if size > most || size <= held {
				return in.refuse(s, r, body)
			}
			if err := in.enter(r, size-held, held == 0); err != nil {
				return err
			}
			held = size
			body, err = readMore(r, body, size)
		}
		if err != nil {
			return err
		}
		memory.Carry(r.Context(), keptCopies*int64(len(body)))
		return handler(w, r, body)
	}
}

// A pacedBody cuts off a client that is too slow. The time between reads is not counted against it.
type pacedBody struct {
	io.ReadCloser
	control *http.ResponseController
	// bytes have come in the time taken.
	bytes int
	taken time.Duration
}

func (b *pacedBody) Read(into []byte) (int, error) {
	began := time.Now()
	_ = b.control.SetReadDeadline(began.Add(slowestWrite - b.taken)) // A test's writer has none.
	n, err := b.ReadCloser.Read(into)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		_ = b.control.SetReadDeadline(time.Time{})
	}
	b.bytes, b.taken = b.bytes+n, b.taken+time.Since(began)
	if b.bytes >= writeBytes {
		b.bytes, b.taken = 0, 0
	}
	return n, err
}

// readMore reads on until the body ends, or has over so many bytes.
func readMore(r *http.Request, begun []byte, most int64) ([]byte, error) {
	body := bytes.NewBuffer(begun)
	body.Grow(max(int(min(r.ContentLength, most))-len(begun), 0) + bytes.MinRead)
	if _, err := io.CopyN(body, r.Body, most+1-int64(len(begun))); err != nil && !errors.Is(err, io.EOF) {
		return nil, fault.Unavailablef("reading the request: %w", err)
	}
	return body.Bytes(), nil
}

// enter takes room for so many bytes. A body that holds some must not wait, since another may be waiting for that.
func (in *intake) enter(r *http.Request, size int64, waits bool) error {
	if in.bytes.TryAcquire(size) {
		return nil
	}
	busy := fault.Unavailablef("other writes take all the memory that this replica has for them").
		WithFix("repeat the write later, or at another replica")
	if !waits {
		return busy
	}
	if r.ProtoMajor > 1 {
		if !in.mayWait(r.RemoteAddr) {
			return busy
		}
		defer in.endWait(r.RemoteAddr)
	}
	waiting, cancel := context.WithTimeout(r.Context(), longestStandstill)
	defer cancel()
	if in.bytes.Acquire(waiting, size) != nil {
		return busy
	}
	return nil
}

func (in *intake) mayWait(connection string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.waiting[connection] || len(in.waiting) >= in.mostWaiting {
		return false
	}
	in.waiting[connection] = true
	return true
}

func (in *intake) endWait(connection string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.waiting, connection)
}

// refuse passes over a body that is too large to hold, and of which some has been read.
func (in *intake) refuse(s service.Service, r *http.Request, begun []byte) error {
	id := findRequestID(r.Header, io.MultiReader(bytes.NewReader(begun), r.Body))
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return fault.Unavailablef("reading the request: %w", err)
	}
	refusal := fault.Refusedf("the replica cannot hold the request: %w of %d MiB, which GOMEMLIMIT sets",
		memory.ErrTooLarge, in.budget>>20).
		WithFix("raise the budget, or send an inventory with the command line, which does so in chunks")
	if s == nil {
		return refusal
	}
	return service.RefuseUnread(fromSender(r), s, id, refusal)
}
