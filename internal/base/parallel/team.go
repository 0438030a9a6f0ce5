package parallel

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A Team takes the turns of many short loops, one soon after another. Go wakes its threads one by one, which on many
// cores takes longer than such a loop. So while the loops are brief, a helper that is done stays awake for the next.
// Between loops, the helpers do its chores.
// The zero value is ready for use, and needs no closing. A nil one has no helpers that stay.
type Team struct {
	// Threads, unless zero, is the most that take the turns of one loop, or stay.
	Threads int

	// idle counts the helpers that are awake, less the calls that are on their way to them.
	idle atomic.Int64
	// lately is about the nanoseconds that a loop has taken.
	lately atomic.Int64
	calls  chan func()

	mu sync.Mutex
	// helpers counts them, idle or not. While there is any chore, there is one.
	helpers int
	chores  []func() bool
}

// A loop is brief, and a helper stays, for about as long as it takes to wake so many threads.
// See journal/wait-of-the-play.md.
func (t *Team) brief() time.Duration { return min(time.Duration(t.threads())*toWake, 32*toWake) }

const toWake = 64 * time.Microsecond

func (t *Team) threads() int {
	return min(cmp.Or(t.Threads, math.MaxInt), runtime.GOMAXPROCS(0))
}

// ForIf is that of the package. The caller takes turns too.
func (t *Team) ForIf(worthSharing bool, n int, do func(i int)) {
	worthSharing = worthSharing && (t == nil || t.threads() > 1)
	if t == nil || !worthSharing || n <= 1 {
		ForIf(worthSharing, n, do)
		return
	}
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
	for range min(n, t.threads()) - 1 {
		if t.claim() {
			t.calls <- help
		} else {
			t.mu.Lock()
			t.hire(help)
			t.mu.Unlock()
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

// Meanwhile has a helper call a chore until that reports that it is done, whenever no loop needs the helper.
// Each call should be short, and must not panic. Without a second core, nobody makes any.
func (t *Team) Meanwhile(chore func() (more bool)) {
	if t == nil || t.threads() == 1 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chores = append(t.chores, chore)
	if t.helpers < t.threads()-1 {
		t.hire(func() {})
	}
}

// hire starts a helper with its first call.
func (t *Team) hire(call func()) {
	if t.calls == nil {
		t.calls = make(chan func(), runtime.GOMAXPROCS(0))
	}
	t.helpers++
	go func() {
		for ; call != nil; call = t.await() {
			call()
		}
	}()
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

// await returns the next call, or nil if the helper leaves. Whatever else is ready to run goes first.
func (t *Team) await() func() {
	const mostPauses = 1 << 8 // A test's clock may stand still.
	var chore func() bool
	brief := t.brief()
	// One thread is left to the caller, and to hear the network.
	needed := t.idle.Add(1) < int64(t.threads())
	stays := needed && t.lately.Load() < int64(brief)
	for since, pauses := time.Now(), 0; ; pauses++ {
		select {
		case call := <-t.calls:
			if chore != nil {
				t.Meanwhile(chore)
			}
			return call
		default:
			runtime.Gosched()
		}
		if chore == nil {
			var left bool
			chore, left = t.takeChore(needed, !stays || time.Since(since) > brief || pauses > mostPauses)
			if left {
				return nil
			}
		}
		if chore == nil {
			t.pause()
		} else if !chore() {
			chore = nil
		}
	}
}

// takeChore returns one, if there is any for the helper. Otherwise that leaves, if it wants to and no call is for it.
func (t *Team) takeChore(needed, leaves bool) (chore func() bool, left bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.chores) > 0 && (needed || t.helpers == 1) {
		chore, t.chores[0] = t.chores[0], nil
		t.chores = t.chores[1:]
	} else if leaves && t.claim() {
		t.helpers--
		return nil, true
	}
	return chore, false
}

// pause spins for some microseconds, unless a call comes.
func (t *Team) pause() {
	const looks = 1 << 14
	for i := 0; i < looks && len(t.calls) == 0; {
		i++
	}
}
