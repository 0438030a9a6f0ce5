package api

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/transport/wire"
)

const (
	// A client that takes longer than slowestWrite for writeBytes of an answer is cut off.
	writeBytes, slowestWrite = 256 << 10, 30 * time.Second
	// longestStandstill is how long a request waits in a line that does not move.
	longestStandstill = 2 * slowestWrite
	// lastWords is how long an answer that has begun may still be sent once its work is interrupted.
	lastWords = 3 * time.Second
)

// A line lets in as many requests at a time as a node can afford. Their answers are large, and are held in memory
// until the client has taken them.
type line struct {
	places chan struct{}
	served atomic.Int64
	task   memory.Task
}

// newLine returns a line for at most so many requests at a time, which each take about so many bytes.
func newLine(most int, bytes int64) *line {
	return &line{places: make(chan struct{}, parallel.Affordable(bytes, most)), task: memory.Reading}
}

// inTurn has a handler wait for a place.
func (l *line) inTurn(handler wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := l.enter(r.Context()); err != nil {
			return err
		}
		defer l.leave()
		return handler(w, r)
	}
}

// admit is inTurn for a handler that reads no body, and also holds it to the memory budget.
func (l *line) admit(handler wire.Handler) wire.Handler {
	return l.inTurn(func(w http.ResponseWriter, r *http.Request) error {
		var cutOff error
		err := memory.Answer(r.Context(), l.task, func(ctx context.Context) error {
			begun, err := hurry(ctx, handler, w, r)
			if begun { // It cannot be repeated.
				cutOff, err = err, nil
			}
			return err
		})
		if err != nil {
			return err
		}
		return cutOff
	})
}

func (l *line) enter(ctx context.Context) error {
	for {
		served := l.served.Load()
		select {
		case l.places <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(longestStandstill):
		}
		if l.served.Load() == served {
			return fault.Unavailablef("other readers take all the memory that this node has for them").
				WithFix("try again later, or at another replica")
		}
	}
}

func (l *line) leave() {
	l.served.Add(1)
	<-l.places
}

// hurry calls a handler whose work may be interrupted, and reports whether it has begun to answer.
func hurry(work context.Context, handler wire.Handler, w http.ResponseWriter, r *http.Request) (bool, error) {
	sending, cutOff := context.WithCancel(r.Context())
	defer cutOff()
	stop := context.AfterFunc(work, func() {
		parallel.Sleep(sending, lastWords)
		cutOff()
	})
	defer stop()
	hurried := &hurriedWriter{ResponseWriter: w, work: work, sending: sending}
	err := handler(hurried, r.WithContext(work))
	return hurried.begun, err
}

// A hurriedWriter begins no answer once work has ended, so that the request can still be repeated or refused.
// It does not wait for a client that has stopped reading, or once sending has ended.
type hurriedWriter struct {
	http.ResponseWriter
	work, sending context.Context
	begun         bool
}

func (h *hurriedWriter) Write(data []byte) (written int, err error) {
	if !h.begun && h.work.Err() != nil {
		return 0, h.work.Err()
	}
	h.begun = true
	control := http.NewResponseController(h.ResponseWriter)
	until := func(deadline time.Time) { _ = control.SetWriteDeadline(deadline) } // A test's writer has none.
	hurried := make(chan struct{})
	stop := context.AfterFunc(h.sending, func() {
		until(time.Now())
		close(hurried)
	})
	defer func() {
		if stop() {
			until(time.Time{})
		} else {
			<-hurried // The response must not be touched once the handler has returned.
		}
	}()
	for piece := range slices.Chunk(data, writeBytes) {
		until(time.Now().Add(slowestWrite))
		if h.sending.Err() != nil {
			return written, h.sending.Err()
		}
		n, err := h.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
