package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
)

// The worker is lost once the play has ended, and before any verdict is computed.
func TestAPlaySurvivesTheRestartOfEveryNode(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
		wire := tripwire{freezes: true}
		wire.see = func(m link.Message) {
			if m.Assign != nil && wire.briefed.Load() {
				wire.cues.Store(3)
			}
		}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		c.until("the verdicts", wire.tripped)
		for _, name := range append([]string{"watched"}, c.names...) {
			c.node(name).stop()
		}
		for _, name := range c.names {
			c.startCoordinator(name)
		}
		c.startWorker("late")
		c.finish("storm")
		if cast := c.metric("late", "worker_shards_total", "play"); cast > 0 {
			t.Errorf("%d shards were played again", cast)
		}
	})
}

func TestACoordinatorAsksItsPeerForSharesThatItHasLost(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 2, 1, func(t *testing.T, c *cluster) {
		c.submit("storm", p, pop, 1)
		run := c.finish("storm")
		hash := run.Phases[1].Seal.SharesHash
		want := must(c.node(first).Shares(c.ctx, run.Inputs, 1, hash))(t)
		c.node("worker-0").stop()
		c.node(first).stop()
		if err := os.RemoveAll(filepath.Join(c.dir, first)); err != nil || hash == journal.Hash(nil) {
			t.Fatal("there are no shares to lose:", err)
		}
		c.startCoordinator(first)
		time.Sleep(time.Second)
		got := must(c.node(first).Shares(c.ctx, run.Inputs, 1, hash))(t)
		if computed := c.metric(first, "coordinator_phases_total", "computed"); computed > 0 || !cmp.Equal(got, want) {
			t.Errorf("%d phases were computed again, or the shares differ", computed)
		}
	})
}
