package coordinator_test

import (
	"context"
	"io"
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
)

// failUntilBack submits a run that fails on the workers that are left, and starts a sound one half a minute later.
func (c *cluster) failUntilBack(sound string) {
	c.t.Helper()
	p, pop := echoingStorm.Load(c.t)
	c.submit("storm", p, pop, 1)
	time.Sleep(30*time.Second + time.Millisecond)
	if run := c.run("storm"); !run.Pending() {
		c.t.Fatalf("the run did not wait; halted: %q", run.Halted)
	}
	c.startWorker(sound)
	c.finish("storm")
}

func TestARunWaitsForAWorkerThatWasLostWithItsCoordinator(t *testing.T) {
	inCluster(t, 2, 0, func(_ *testing.T, c *cluster) {
		home, dial := c.names[1], c.dialer((*coordinator.Coordinator).ServeWorker)
		c.startWorkerBy("large", worker.Config{Name: "large", Instance: "first"},
			func(ctx context.Context, _ string) (io.ReadWriteCloser, error) { return dial(ctx, home) })
		c.awaitWorkers(1)
		c.node(home).stop()
		c.node("large").stop()
		c.awaitWorkers(0)
		c.startSpoiler("small", "small")
		c.awaitWorkers(1)
		c.failUntilBack("large")
	})
}

func TestEachAbsenceOfAWorkerIsWaitedFor(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 1, func(_ *testing.T, c *cluster) {
		c.deadline.Reset(2 * patience)
		c.startSpoiler("small", "small")
		c.awaitWorkers(2)
		c.node("worker-0").stop()
		c.submit("in-vain", p, pop, 2)
		c.until("the halt", func() bool { return c.run("in-vain").Halted != "" })

		c.startWorker("worker-0")
		c.awaitWorkers(2)
		c.node("worker-0").stop()
		c.failUntilBack("worker-0")
	})
}

func TestNoRunWaitsForAWorkerOfAnotherRelease(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		c.startSpoiler("small", "small")
		c.startWorkerBy("old", worker.Config{Name: "old"}, c.through(func(m link.Message) bool {
			if m.Status != nil {
				m.Status.Model = "earlier"
			}
			return true
		}))
		c.submit("storm", p, pop, 1)
		time.Sleep(30 * time.Second)
		if c.run("storm").Halted == "" {
			t.Error("the run is still waiting")
		}
	})
}
