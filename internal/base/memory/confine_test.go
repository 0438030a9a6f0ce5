package memory

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/known"
)

// The request is alone, and takes twice the whole budget without asking for room.
func TestARequestThatNeverFitsIsRefused(t *testing.T) {
	const budget = 32 << 20
	defer Budget() // It sizes the caches again.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(budget))
	runtime.GC()
	err := Serve(t.Context(), func(ctx context.Context) error {
		held := make([]byte, 2*budget)
		<-ctx.Done()
		runtime.KeepAlive(held)
		return ctx.Err()
	})
	if !errors.Is(err, ErrTooLarge) {
		t.Fatal("it was not stopped for its memory:", err)
	}
	var wrong error
	invited := errors.New("it is invited to come again")
	if fault.KindOf(err) == fault.Unavailable {
		wrong = invited
	}
	known.Issue(t, wrong, invited)
}

// The node's own work takes twice the budget, and ends just as the wait is stopped.
func TestAWaitIsNotBlamedForWhatTheNodeHeldMeanwhile(t *testing.T) {
	const budget = 32 << 20
	defer Budget() // It sizes the caches again.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(budget))
	runtime.GC()
	err := Serve(t.Context(), func(ctx context.Context) error {
		var node sync.WaitGroup
		defer node.Wait()
		node.Go(func() {
			defer runtime.KeepAlive(make([]byte, 2*budget))
			runtime.GC()
			<-ctx.Done()
		})
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, ErrTooLarge) || fault.KindOf(err) != fault.Unavailable {
		t.Errorf("got %v, of kind %v", err, fault.KindOf(err))
	}
}
