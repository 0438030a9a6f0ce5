package memory

import (
	"cmp"
	"context"
	"reflect"
	"runtime/debug"
	"time"

	"halvard.example/rollcall/internal/base/fault"
)

// guardKey finds, in the context of some work, the Guard that has called it.
type guardKey struct{}

// Allocate calls allocate once there is room for so many more bytes, or fails if the work is interrupted first.
// A guard sees only what is in use already, which is too late for a piece that is a good part of the budget.
func Allocate(ctx context.Context, bytes int64, allocate func()) error {
	const small = 1 << 20
	if g, guarded := ctx.Value(guardKey{}).(*Guard); guarded && bytes > small {
		if err := ctx.Err(); err != nil {
			return err
		}
		defer g.expected.Add(-bytes)
		// The collector lets garbage fill the budget, and makes room only afterwards. An eighth more does no harm.
		for g.expected.Add(bytes); g.allocated()+g.expected.Load() > g.Budget()/8*9 && g.over(true); {
			if !g.hasWork() { // This has outlived its request, so nobody would end the wait.
				break
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(lookEvery):
			}
		}
	}
	allocate()
	return nil
}

// Room is Allocate for work that takes so many bytes bit by bit, and cannot be interrupted on the way.
func Room(ctx context.Context, bytes int64) error {
	return cmp.Or(ctx.Err(), Allocate(ctx, bytes, func() {}))
}

// Fits refuses so many bytes if they alone are over the budget. It gives no budget to a program that has none.
func Fits(bytes int64) error {
	if budget := debug.SetMemoryLimit(-1); bytes > max(budget, ownBytes) {
		return tooLarge(budget)
	}
	return nil
}

func tooLarge(budget int64) error {
	return fault.Refusedf("%w of %d MiB, which GOMEMLIMIT sets", ErrTooLarge, budget>>20)
}

// An Allocator is Allocate for code that has no context. A nil one always has room.
type Allocator func(bytes int64, allocate func()) error

// For returns the allocator of the work that ctx belongs to. It fails only once ctx has ended.
func For(ctx context.Context) Allocator {
	return func(bytes int64, allocate func()) error { return Allocate(ctx, bytes, allocate) }
}

// Reserve gives a list a larger capacity, unless there is no room for that.
func Reserve[T any](allocator Allocator, list *[]T, capacity int) error {
	allocate := func() { *list = append(make([]T, 0, capacity), *list...) }
	if allocator == nil {
		allocate()
		return nil
	}
	return allocator(int64(capacity)*int64(reflect.TypeFor[T]().Size()), allocate)
}
