package parallel

import (
	"context"
	"time"
)

type stallKey struct{}

// WithStallTimeout is like [context.WithTimeout], but the time begins anew at each call of [Advance].
// When it runs out, the context's cause is [context.DeadlineExceeded].
func WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, stallKey{}, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// Advance tells the context's innermost stall timeout, if it has one, that its work is moving.
func Advance(ctx context.Context) {
	if renew, ok := ctx.Value(stallKey{}).(func()); ok {
		renew()
	}
}
