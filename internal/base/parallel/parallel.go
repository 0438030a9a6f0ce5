// Package parallel runs the turns of a loop on all cores, with results that do not depend on timing,
// and lets a goroutine pause until it is cancelled.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// For calls do for 0 to n-1, on all cores.
func For(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

// Try is For for work that can fail. Of several errors it returns
// the one with the lowest number, so that a message does not depend on timing.
func Try(n int, do func(i int) error) error {
	errs := make([]error, n)
	For(n, func(i int) { errs[i] = do(i) })
	return cmp.Or(errs...)
}
