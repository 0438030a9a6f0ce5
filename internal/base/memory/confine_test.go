package memory

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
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
