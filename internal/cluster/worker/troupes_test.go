package worker

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/troupe"
)

func TestAWorkerThatIsTooSmallLeavesItsSeatsToTheOthers(t *testing.T) {
	ps, all := plays{byID: map[string]*play{}}, dispatch.Range{To: 8}
	defer ps.dismiss(func(string, *play) bool { return true })
	offer := &link.Assign{Shards: all}
	offer.Play = &link.Play{ID: "play", Casting: new(engine.Casting), Vacant: []dispatch.Range{all}}
	sits := func(seated map[string]int) bool {
		offer.Play.Seated = seated
		seats, err := ps.sit(offer, new(link.Node), nil)
		return err == nil && len(seats) > 0
	}
	others := map[string]int{"other": 4}
	if !sits(others) {
		t.Error("it declined at first")
	}
	ps.fail("play", memory.ErrTooLarge)
	if sits(others) || !sits(nil) {
		t.Error("after a failure it must sit only if nobody else does")
	}
}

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
		all, began := dispatch.Range{To: 8}, time.Now().Add(time.Second).UnixNano()
		assign := &link.Assign{Order: verdicts(), Shards: all}
		assign.Play = &link.Play{ID: "play", Began: began, Casting: new(engine.Casting), Vacant: []dispatch.Range{all}}
		must.Have(w.do(ctx, assign, nil))
		assign.Play.Cue = must.Have(link.Pack(&troupe.Cue{Afresh: true}))
		cue := &computation{Assign: assign, job: &job{}, stop: func() {}}
		w.computations.change(func() { w.computations.all = append(w.computations.all, cue) })
		go func() { _, _ = w.follow(ctx, cue) }()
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
		all := dispatch.Range{To: 8}
		assign := &link.Assign{Order: verdicts(), Shards: all}
		assign.Play = &link.Play{
			ID: "play", Began: time.Now().UnixNano(), Casting: new(engine.Casting), Vacant: []dispatch.Range{all},
		}
		must.Have(w.do(ctx, assign, nil))
		cast := w.plays.byID["play"].seats[0]
		cast.troupe = new(troupe.Troupe)
		answered := make(chan link.Answer)
		go func() { answered <- must.Have(w.follow(t.Context(), &computation{Assign: assign, job: &job{}})) }()
		synctest.Wait()
		if cast.troupe != nil {
			t.Error("the first in line would be blamed for its troupe")
		}
		stop()
		if answer := <-answered; len(answer.Seats) > 0 {
			t.Errorf("the leader should cast anew, but is told %+v", answer.Seats)
		}
		w.Close()
		time.Sleep(time.Minute)
	})
}
