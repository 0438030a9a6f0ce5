package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// farJournal holds its news back while it is cut off.
type farJournal struct {
	journal.Journal
	cut atomic.Bool
}

func (j *farJournal) Changes(ctx context.Context, after uint64) (journal.Changes, error) {
	changes, err := j.Journal.Changes(ctx, after)
	for j.cut.Load() && ctx.Err() == nil {
		parallel.Sleep(ctx, time.Millisecond)
	}
	if j.cut.Load() {
		return journal.Changes{}, ctx.Err()
	}
	return changes, err
}

// idlePeer offers a thread, never leads and never answers.
type idlePeer struct {
	cut     atomic.Bool
	assigns atomic.Int64
}

func (p *idlePeer) join(ctx context.Context, leader *coordinator.Coordinator, name string) {
	near, far := link.Pipe()
	go leader.ServePeer(ctx, far)
	go func() {
		status := &link.Status{Node: link.Node{Name: name, Model: jobs.Model, Protocol: link.Protocol, Threads: 1}}
		for parallel.Sleep(ctx, 100*time.Millisecond) {
			if !p.cut.Load() {
				near.Send(link.Message{Status: status})
			}
		}
	}()
	go func() {
		for m, err := near.Receive(); err == nil; m, err = near.Receive() {
			if m.Assign != nil {
				p.assigns.Add(1)
			}
		}
	}()
}

func TestALeaderThatWasCutOffGivesNoWorkUntilItHearsTheJournal(t *testing.T) {
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		c.node(first).stop()
		far := &farJournal{Journal: c.store}
		leader := must(coordinator.New(coordinator.Config{Name: "leader", Dir: t.TempDir(), Journal: far}))(t)
		n := &node{Coordinator: leader}
		c.start("leader", n, leader.Run)
		var back, gone idlePeer
		back.join(n.ctx, leader, "back")
		gone.join(n.ctx, leader, "gone")
		time.Sleep(time.Second)
		c.submitExample()
		c.until("the round", func() bool { return back.assigns.Load() > 0 && gone.assigns.Load() > 0 })

		far.cut.Store(true)
		back.cut.Store(true)
		gone.cut.Store(true)
		time.Sleep(2 * time.Second)
		before := back.assigns.Load()
		back.cut.Store(false)
		time.Sleep(time.Second)
		if back.assigns.Load() > before {
			t.Fatal("it gave out work for a run that may be over")
		}
		far.cut.Store(false)
		c.until("the other peer's shards", func() bool { return back.assigns.Load() > before })
	})
}

// startFar replaces a coordinator by one that hears no peer, and can be cut off from the journal.
func (c *cluster) startFar(name string) *farJournal {
	c.node(name).stop()
	far := &farJournal{Journal: c.store}
	alone := must(coordinator.New(coordinator.Config{Name: name, Dir: c.t.TempDir(), Journal: far}))(c.t)
	c.start(name, &node{Coordinator: alone}, alone.Run)
	return far
}

func TestWorkersLeaveACoordinatorThatHasLostTheJournal(t *testing.T) {
	inCluster(t, 2, 0, func(_ *testing.T, c *cluster) {
		journals := map[string]*farJournal{}
		for _, name := range c.names {
			journals[name] = c.startFar(name)
		}
		c.startWorker("worker")
		time.Sleep(time.Second)
		for name, far := range journals {
			far.cut.Store(len(c.node(name).Workers()) == 1)
		}
		time.Sleep(journal.LongPoll)
		c.submitExample()
		c.finishExample()
	})
}

func TestACoordinatorComputesOnlyWithAWorkerAndTheJournal(t *testing.T) {
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		far := c.startFar(first)
		leader := c.node(first)
		c.submitExample()
		c.until("the claim", func() bool { return len(leader.Leading()) == 1 })
		if leader.Computing() {
			t.Error("it is computing without a worker")
		}
		slow := c.impostor(jobs.Model)
		go func() {
			for parallel.Sleep(c.ctx, 100*time.Millisecond) {
				slow.Send(link.Message{})
			}
		}()
		c.until("the computing", leader.Computing)
		far.cut.Store(true)
		c.until("its end", func() bool { return !leader.Computing() })
	})
}
