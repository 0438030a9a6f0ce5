package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A Team takes the turns of many short loops, one soon after another. Go wakes its threads one by one, which on many
// cores takes longer than such a loop. So while the loops are brief, a helper that is done stays awake for the next.
// The zero value is ready for use, and needs no closing. A nil one has no helpers that stay.
type Team struct {
	// idle counts the helpers that are awake, less the calls that are on their way to them.
	idle atomic.Int64
	// lately is about the nanoseconds that a loop has taken.
	lately atomic.Int64
	once   sync.Once
	calls  chan func()
}

// brief is also how long a helper stays. See journal/cost-of-a-try.md.
const brief = 2 * time.Millisecond

// ForIf is that of the package. The caller takes turns too.
func (t *Team) ForIf(worthSharing bool, n int, do func(i int)) {
	if t == nil || !worthSharing || n <= 1 {
		ForIf(worthSharing, n, do)
		return
	}
	t.once.Do(func() { t.calls = make(chan func(), runtime.GOMAXPROCS(0)) })
	var next, left atomic.Int64
	var failure atomic.Pointer[error]
	done, began := make(chan struct{}), time.Now()
	left.Store(int64(n))
	help := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			if err := Catch(func() error { do(i); return nil }); err != nil {
				failure.Store(&err)
			}
			if left.Add(-1) == 0 {
				close(done)
			}
		}
	}
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		if t.claim() {
			t.calls <- help
		} else {
			go t.serve(help)
		}
	}
	help()
	<-done
	t.lately.Add((int64(time.Since(began)) - t.lately.Load()) / 16)
	if err := failure.Load(); err != nil {
		panic(*err)
	}
}

// TryIf is that of the package.
func (t *Team) TryIf(worthSharing bool, n int, do func(i int) error) error {
	if !worthSharing {
		return TryIf(false, n, do)
	}
	errs := make([]error, n)
	t.ForIf(true, n, func(i int) { errs[i] = do(i) })
	return cmp.Or(errs...)
}

// claim takes one of the idle helpers, if there is any.
func (t *Team) claim() bool {
	for idle := t.idle.Load(); idle > 0; idle = t.idle.Load() {
		if t.idle.CompareAndSwap(idle, idle-1) {
			return true
		}
	}
	return false
}

func (t *Team) serve(call func()) {
	for ; call != nil; call = t.await() {
		call()
	}
}

// await returns the next call, or nil if none comes soon. Whatever else is ready to run goes first.
func (t *Team) await() func() {
	const looks, mostPauses = 1 << 12, 1 << 10 // A test's clock may stand still.
	// One thread is left to hear the network.
	stays := t.idle.Add(1) < int64(runtime.GOMAXPROCS(0)) && t.lately.Load() < int64(brief)
	for began, pauses := time.Now(), 0; ; pauses++ {
		for i := 0; stays && i < looks && len(t.calls) == 0; {
			i++
		}
		select {
		case call := <-t.calls:
			return call
		default:
		}
		if (!stays || time.Since(began) > brief || pauses > mostPauses) && t.claim() {
			return nil
		}
		runtime.Gosched()
	}
}
