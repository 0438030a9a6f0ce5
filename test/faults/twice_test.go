//go:build linux

package faults

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/test/faults/clients"
	"halvard.example/rollcall/test/faults/record"
	"halvard.example/rollcall/test/faults/rig"
)

// These stage each way in which a coordinator gets two results for the same resolvers.

// givenUp is longer than a worker may be silent before its work goes to others.
const givenUp = 2 * time.Second

// withoutRelays has one coordinator, so that all results meet in one place.
func withoutRelays(t *testing.T, story func(*striker)) {
	t.Parallel()
	b, dir := newBench(t, "testdata/shards", *seedFlag), evidenceDir(t)
	s := b.newStriker(t, dir, rig.Size{Replicas: 3, Coordinators: 1, Workers: 3})
	story(s)
	s.expectNoOverlap()
	b.judge(t, s.operator.Session, dir)
}

func (s *striker) expectNoOverlap() {
	s.t.Helper()
	for _, n := range slices.Concat(s.cluster.Coordinators(), s.cluster.Workers()) {
		if n.Logged("cover the same shard") {
			s.t.Errorf("two results cover the same shard at %s, which only a further try has mended", n.Name)
		}
	}
}

// The third worker dies with its first result unsent, so that two others' results are joined to make up for it.
func TestEveryResultArrivesTwice(t *testing.T) {
	withoutRelays(t, func(s *striker) {
		third := s.cluster.Node("worker-3")
		var lost, repeated atomic.Int64
		s.cluster.RepeatResults(func(worker string) int {
			if worker == third.Name {
				lost.Add(1)
				return 0
			}
			repeated.Add(1)
			return 2
		})
		startFirst, startSecond := s.cluster.Node("worker-1").Stop(), s.cluster.Node("worker-2").Stop()
		finish := beginRehearsal(t, s.operator)
		await(t, "a result", func() bool { return lost.Load() > 0 })
		startFirst()
		startSecond()
		s.awaitWorkers(3)
		third.Stop()
		finish()
		if repeated.Load() < 10 {
			t.Errorf("only %d results were repeated", repeated.Load())
		}
	})
}

// Each worker in turn is left alone with the first round, and its results are lost. When the last dies, two hold it.
func TestTwoWorkersHoldOneRange(t *testing.T) {
	withoutRelays(t, func(s *striker) {
		first, second := s.cluster.Node("worker-1"), s.cluster.Node("worker-2")
		third := s.cluster.Node("worker-3")
		var answered sync.Map
		var mended atomic.Bool
		s.cluster.RepeatResults(func(worker string) int {
			defer answered.Store(worker, true)
			if mended.Load() && worker != third.Name {
				return 1
			}
			return 0
		})
		awaitResult := func(worker rig.Node) {
			await(t, "a result", func() bool { return answered.CompareAndDelete(worker.Name, true) })
		}
		startSecond, startThird := second.Stop(), third.Stop()
		finish := beginRehearsal(t, s.operator)
		awaitResult(first)
		resumeFirst := first.Pause()
		time.Sleep(givenUp)
		startSecond()
		awaitResult(second)
		resumeSecond := second.Pause()
		time.Sleep(givenUp)
		startThird()
		awaitResult(third)
		s.cluster.Node("coordinator-1").Stop()() // A range that goes to its holder is not cut anew when others join.
		awaitResult(third)
		mended.Store(true)
		resumeFirst()
		resumeSecond()
		s.awaitWorkers(3)
		third.Stop()
		finish()
	})
}

// Workers that were given up still have their troupes, and answer: after the conductor has cast others, and when all
// were frozen, so that the same ones are cast again.
func TestTroupesAreCastTwice(t *testing.T) {
	withoutRelays(t, func(s *striker) {
		inThePlay, moment := round{thePlay, 0}, s.afterResults(12)
		s.during("a frozen crew", inThePlay, moment, func(ctx context.Context, _ rig.NodeStatus) bool {
			conductor, found := s.awaitConductor(ctx, s.run(), nil)
			if !found {
				return false
			}
			for _, worker := range s.cluster.Workers() {
				if worker.Name != conductor.Name {
					defer worker.Pause()()
				}
			}
			casts := func() int { return conductor.Mentions("casting lost troupes") + conductor.Mentions("moving troupes") }
			for before := casts(); ctx.Err() == nil && casts() == before; {
				s.step(ctx)
			}
			return ctx.Err() == nil
		})
		s.during("frozen workers", inThePlay, moment, func(ctx context.Context, _ rig.NodeStatus) bool {
			for _, worker := range s.cluster.Workers() {
				defer worker.Pause()()
			}
			return clients.Sleep(ctx, givenUp)
		})
	})
}

// beginRehearsal starts the run "run". finish waits for its end, and audits it.
func beginRehearsal(t *testing.T, operator clients.Client) (finish func()) {
	ctx, cancel := context.WithTimeout(t.Context(), 3**patienceFlag)
	t.Cleanup(cancel)
	last, done := operator.Files.Script.Last(), make(chan *record.Call, 1)
	go func() { done <- operator.Repeat(ctx, rehearsal("run", last)) }()
	return func() {
		t.Helper()
		if answer := <-done; answer.Outcome != record.Done || len(answer.Report.Phases) != last+1 {
			t.Fatalf("the rehearsal did not reach its end: %v", answer)
		}
		check(t, operator.Audit(ctx, "run", 1, last))
	}
}
