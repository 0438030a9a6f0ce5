package worker

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/troupe"
)

func TestAnInterruptedCueDoesNotPauseTheWorkThatItWaitsFor(t *testing.T) {
	runtime.GC() // The guard looks at what the last collection found.
	synctest.Test(t, func(t *testing.T) {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Memory: memory.NewGuard(1)}))
		ctx, stop := context.WithCancel(t.Context())
		// Beside a colleague's job, only the older of an operator's two computations goes on.
		first := &computation{Assign: &link.Assign{}, job: &job{}, running: true, stop: func() {}}
		colleagues := &computation{Assign: &link.Assign{}, job: &job{}, running: true, stop: func() {}}
		colleagues.Operator, w.computations.all = "colleague", []*computation{first, colleagues}
		goOn := func(context.Context, int) error { <-ctx.Done(); return ctx.Err() }
		go func() { _ = w.memory.Do(ctx, memory.Job{ID: "first"}, 1, goOn) }()
		place := link.Seat{ID: 1, Shards: dispatch.Range{To: 8}, Began: time.Now().Add(time.Second)}
		s := must.Have(w.seatFor(verdicts(), place, true))
		go func() { _, _ = w.follow(s, verdicts(), &troupe.Cue{Afresh: true}) }()
		time.Sleep(time.Second / 2)
		w.computations.change(func() { slices.Reverse(w.computations.all) }) // The first has its next cue.
		if first.job.paused.Load() {
			t.Error("each waits for the other")
		}
		stop()
		w.Close()
		time.Sleep(time.Minute)
	})
}

func TestACueThatWaitsForItsFirstTryHoldsNoTroupes(t *testing.T) {
	runtime.GC() // The guard looks at what the last collection found.
	synctest.Test(t, func(t *testing.T) {
		w := must.Have(New(Config{Name: "worker", Dir: t.TempDir(), Memory: memory.NewGuard(1)}))
		ctx, stop := context.WithCancel(t.Context())
		// The first never ends, and the second is interrupted, so that newcomers wait.
		for _, id := range []string{"first", "second"} {
			go func() {
				_ = w.memory.Do(ctx, memory.Job{ID: id}, 1, func(trying context.Context, _ int) error {
					if id == "first" {
						trying = ctx
					}
					<-trying.Done()
					return trying.Err()
				})
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second / 2)
		s := must.Have(w.seatFor(verdicts(), link.Seat{ID: 1, Began: time.Now()}, true))
		s.cast = true
		s.troupe.Store(new(troupe.Troupe))
		failed := make(chan error)
		go func() {
			_, err := w.follow(s, verdicts(), new(troupe.Cue))
			failed <- err
		}()
		synctest.Wait()
		if s.troupe.Load() != nil {
			t.Error("the first in line would be blamed for its troupe")
		}
		stop()
		if err := <-failed; !errors.Is(err, link.ErrGone) {
			t.Errorf("the conductor should cast anew, but is told %v", err)
		}
		w.Close()
		time.Sleep(time.Minute)
	})
}
