package replica

import (
	"context"
	"sync"
	"time"
)

const (
	// A window holds between so many bytes. It is the least again once it has not been used for windowMemory.
	leastWindow, mostWindow = 64 << 10, 64 << 20
	windowMemory            = 10 * time.Second
	// A blob that takes longer than slowBlob has held up others. Behind it, a read would miss a client's probe.
	slowBlob = 400 * time.Millisecond
)

// A window bounds the bytes of the blobs that a replica has on their way into the log. The log is one queue, so
// on slow links an upload would otherwise make every proposal expire, its own too. Like TCP's, the window
// grows with each blob that passes, and shrinks with each that a link has held up.
// A slow disk or a long way delays any number of blobs alike, so neither keeps the window small.
type window struct {
	// turn is held by the first in line, who waits for left.
	turn, left chan struct{}

	mu                      sync.Mutex
	size, used              int
	lastUsed, lastCongested time.Time
}

func newWindow() *window { return &window{turn: make(chan struct{}, 1), left: make(chan struct{}, 1)} }

// enter waits for room, and returns what to call with the proposal's outcome. A blob of any size fits by itself.
func (w *window) enter(ctx context.Context, bytes int) (leave func(error), err error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for ctx.Err() == nil {
		if leave := w.tryEnter(bytes); leave != nil {
			return leave, nil
		}
		select {
		case <-w.left:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (w *window) tryEnter(bytes int) (leave func(error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	began, empty := time.Now(), w.used == 0
	if empty && began.Sub(w.lastUsed) > windowMemory {
		w.size = leastWindow
	}
	if !empty && w.used+bytes > w.size {
		return nil
	}
	w.used += bytes
	return func(err error) { w.leave(bytes, began, err) }
}

// congested notes that a link has just held up a post.
func (w *window) congested() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastCongested = time.Now()
}

func (w *window) leave(bytes int, began time.Time, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used, w.lastUsed = w.used-bytes, time.Now()
	if err != nil || time.Since(began) > slowBlob && w.lastCongested.After(began) {
		w.size = max(w.size-bytes, leastWindow)
	} else {
		w.size = min(w.size+bytes, mostWindow)
	}
	select {
	case w.left <- struct{}{}:
	default:
	}
}
