//go:build linux

package faults

import (
	"context"
	"flag"
	"syscall"
	"testing"

	"halvard.example/rollcall/test/faults/rig"
)

var (
	freezesFlag = flag.String("freezes", "testdata/cached",
		"rehearse the plan and population in this `folder` on sixteen workers, while one leader after another freezes")
	freezesBudgetFlag = flag.Int64("freezes-budget", 64, "give each of those workers so many `MiB`")
)

// TestFreezesKeepToTheBudget shows that a run fits its workers, and then freezes whoever leads it until another has
// taken over, again and again. Each takeover cuts the shards that nobody holds into more ranges, and a worker must
// neither take on all those at once, nor blame the run for what earlier ones have left in its memory.
func TestFreezesKeepToTheBudget(t *testing.T) {
	t.Parallel()
	t.Run("played", func(t *testing.T) {
		freezeLeaders(t, "testdata/crowded", 3, crowdsBudget, (*rig.Cluster).LimitMemory)
	})
	t.Run("cached", func(t *testing.T) {
		freezeLeaders(t, *freezesFlag, 16, *freezesBudgetFlag<<20, (*rig.Cluster).LimitWorkers)
	})
}

func freezeLeaders(t *testing.T, folder string, workers int, budget int64, limit func(*rig.Cluster, int64)) {
	t.Helper()
	t.Parallel()
	const freezes = 6
	b, dir := newBench(t, folder, *seedFlag), evidenceDir(t)
	b.cores = busyCores
	s := b.newStriker(t, dir, rig.Size{Replicas: 3, Coordinators: 3, Workers: workers})
	limit(s.cluster, budget)
	s.awaitWorkers(workers)
	frozen := 0
	checkBudget := func() {
		peak, node := s.cluster.PeakMemory()
		t.Logf("after %d freezes, %s has held %d MiB", frozen, node, peak>>20)
		if peak > budget/4*5 {
			t.Fatalf("that is far over %d MiB", budget>>20)
		}
		for _, worker := range s.cluster.Workers() {
			if worker.Logged("needs more memory") {
				t.Fatalf("%s says that the run does not fit", worker.Name)
			}
		}
	}
	s.rehearse(func(context.Context) {})
	checkBudget()
	for try := 0; try < tries && frozen < freezes; try++ {
		s.rehearse(func(ctx context.Context) {
			for frozen < 2*freezes && s.pass(ctx, 1+s.random.IntN(8)) {
				if leader := s.awaitLeader(ctx, 0); s.strike(ctx, leader, leader, syscall.SIGSTOP) {
					frozen++
				}
			}
		})
	}
	checkBudget()
	if frozen < freezes {
		t.Errorf("the leader was frozen only %d times", frozen)
	}
	b.judge(t, s.operator.Session, dir)
}
