package turns

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// views opens one pool twice, as two processes would.
func views(t *testing.T, slots int) (both [2]*Pool) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "turns")
	err := Create(path, slots)
	for i := 0; i < len(both) && err == nil; i++ {
		both[i], err = Open(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return both
}

func TestOnlySoManyComputeAtOnce(t *testing.T) {
	pools := views(t, 3)
	synctest.Test(t, func(t *testing.T) {
		var busy, full atomic.Int64
		var workers sync.WaitGroup
		for i := range 20 {
			workers.Go(func() {
				release, err := pools[i%2].Take(t.Context())
				if err != nil {
					t.Error(err)
					return
				}
				defer release()
				if n := busy.Add(1); n > 3 {
					t.Errorf("%d workers have a turn", n)
				} else if n == 3 {
					full.Add(1)
				}
				time.Sleep(5 * term)
				busy.Add(-1)
			})
		}
		workers.Wait()
		if full.Load() == 0 {
			t.Error("the three slots were never all in use")
		}
	})
}

func TestTurnOfAStoppedWorkerComesFree(t *testing.T) {
	pools := views(t, 1)
	for name, ahead := range map[string]time.Duration{"stopped": term, "stopped, and the clock set back": time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			pools[0].slots[0].Store(time.Now().Add(ahead).UnixNano())
			ctx, cancel := context.WithTimeout(t.Context(), 2*term)
			defer cancel()
			release, err := pools[1].Take(ctx)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			release()
		})
	}
}
