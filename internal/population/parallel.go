package population

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// everyCore calls do for 0 to n-1, on all cores.
func everyCore(n int, do func(i int)) {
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

// inParallel is everyCore for work that can fail. Of several errors it returns
// the one with the lowest number, so that a message does not depend on timing.
func inParallel(n int, do func(i int) error) error {
	errs := make([]error, n)
	everyCore(n, func(i int) { errs[i] = do(i) })
	return cmp.Or(errs...)
}
