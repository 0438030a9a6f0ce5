// Package parallel runs the turns of a loop on all cores, with results that do not depend on timing,
// and lets a goroutine pause until it is cancelled.
package parallel

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
)

// For calls do for 0 to n-1, on all cores. A panic comes out in the caller.
func For(n int, do func(i int)) {
	var next atomic.Int64
	workers := NewGroup()
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		panic(err)
	}
}

// ForIf is For if the work is worth waking other threads for. Otherwise it takes the turns itself.
func ForIf(worthSharing bool, n int, do func(i int)) {
	if worthSharing && n > 1 {
		For(n, do)
		return
	}
	for i := range n {
		do(i)
	}
}

// Try is For for work that can fail. Of several errors it returns
// the one with the lowest number, so that a message does not depend on timing.
func Try(n int, do func(i int) error) error {
	errs := make([]error, n)
	For(n, func(i int) { errs[i] = do(i) })
	return cmp.Or(errs...)
}

// TryIf is ForIf for work that can fail. By itself it stops at an error.
func TryIf(worthSharing bool, n int, do func(i int) error) (err error) {
	if worthSharing && n > 1 {
		return Try(n, do)
	}
	for i := 0; i < n && err == nil; i++ {
		err = do(i)
	}
	return err
}

// Limited is for work that waits on a disk or a network. It calls do for 0 to n-1, at most limit at a time. The first
// error cancels the context of the calls under way, keeps the rest from starting, and is returned.
func Limited(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	group, ctx := WithContext(ctx)
	var next atomic.Int64
	for range min(n, max(limit, 1)) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(ctx, i); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
