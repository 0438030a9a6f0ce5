package memory

import (
	"context"
	"errors"
	"sync"

	"halvard.example/rollcall/internal/base/fault"
)

// In one process a command may wait for a request, and a request for a run. So they cannot share a line.
var commands, requests = sync.OnceValue(newJunior), sync.OnceValue(newJunior)

func newJunior() *Guard {
	g := NewGuard(Budget())
	g.senior = Process()
	return g
}

// Read keeps a reader of a run's records within the budget. Readers that fit one by one take turns, so read may be
// called again. One that does not fit alone is refused. Within other guarded work, it is a part of that.
func Read(ctx context.Context, read func(context.Context) error) error {
	return wordRefusal(commands().within(ctx, 0, read))
}

// Answer is Read for a request to a node. The lowest priority is the last to be interrupted.
func Answer(ctx context.Context, priority int, read func(context.Context) error) error {
	return wordRefusal(requests().within(ctx, priority, read))
}

// Prepare is Answer for the work that a write takes before anything is saved. Its caller words the refusal.
func Prepare(ctx context.Context, work func(context.Context) error) error {
	return requests().within(ctx, 0, work)
}

// HalfFull reports whether over half of the budget is in use after a collection, beside so many bytes.
func HalfFull(beside int64) bool { return liveHeap(true)-beside > Budget()/2 }

func (g *Guard) within(ctx context.Context, priority int, work func(context.Context) error) error {
	if ctx.Value(guardKey{}) != nil {
		return work(ctx)
	}
	job := Job{ID: new(int), Priority: priority}
	return g.Do(ctx, job, 1, func(ctx context.Context, _ int) error { return work(ctx) })
}

func wordRefusal(err error) error {
	if errors.Is(err, ErrTooLarge) {
		return fault.Refusedf("stopped while reading the records: %w", err).
			WithFix("raise the budget, or ask for one phase")
	}
	return err
}
