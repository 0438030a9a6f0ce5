package memory

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"runtime/debug"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
)

// Each request is stopped while twice the whole budget is in use, for which nobody has asked for room.
func TestOnlyAReadThatNeverFitsIsRefused(t *testing.T) {
	const budget = 32 << 20
	defer Budget() // It sizes the caches again.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(budget))
	outgrow := func(ctx context.Context) error {
		held := make([]byte, 2*budget)
		<-ctx.Done()
		runtime.KeepAlive(held)
		return ctx.Err()
	}
	var ofTheNode []byte
	for _, c := range []struct {
		name, method string
		work         func(context.Context) error
		want         fault.Kind
	}{
		{"a read alone", http.MethodGet, outgrow, fault.Refused},
		{"a write, which may be saved", http.MethodPost, outgrow, fault.Unavailable},
		{"a read that another request overtakes", http.MethodGet, func(ctx context.Context) error {
			return errors.Join(Serve(ctx, http.MethodGet, func(context.Context) error { return nil }), outgrow(ctx))
		}, fault.Unavailable},
		{"a read while the node itself grows", http.MethodGet, func(ctx context.Context) error {
			ofTheNode = make([]byte, 2*budget)
			<-ctx.Done()
			return ctx.Err()
		}, fault.Unavailable},
	} {
		runtime.GC()
		err := Serve(t.Context(), c.method, c.work)
		if !errors.Is(err, ErrTooLarge) || fault.KindOf(err) != c.want {
			t.Errorf("%s: got %v, of kind %v, want %v", c.name, err, fault.KindOf(err), c.want)
		}
	}
	runtime.KeepAlive(ofTheNode)
}
