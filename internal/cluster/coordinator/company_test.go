package coordinator_test

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/cluster/coordinator"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
)

// It has enough shards for its play to go to the workers.
var echoingStorm = populationtest.Case{Plan: `
start: 2030-01-01
end: 4h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, udp_per_second: 60}, {name: b, udp_per_second: 90}]
steps: [{id: storm, at: 1h}, {id: echo, at: 2h}]`, Groups: `
groups:
  - {name: relay, count: 3, software: dnsmasq}
  - {name: steady, count: 16000, software: powerdns}
  - {name: fleet, count: 3000, software: unbound, restarts: [{at: {uniform: [90m, 90m4s]}}]}
  - {name: client, count: 1000, software: powerdns, upstream: relay, restarts: [{at: 90m}]}`}

// A tripwire stands between a worker and its coordinator, and calls trip before it lets the third cue through.
// From then on it lets nothing through if freezes is set.
type tripwire struct {
	trip    func()
	freezes bool
	cues    atomic.Int64
	// holds, unless nil, is asked of each order and each cancellation whether to keep it back.
	holds func(link.Message) bool
}

func (w *tripwire) tripped() bool { return w.cues.Load() >= 3 }

//nolint:revive // A dialer takes this in place of a method of the coordinator.
func (w *tripwire) serve(c *coordinator.Coordinator, ctx context.Context, toWorker *link.Link) {
	toCoordinator, far := link.Pipe()
	go w.pass(toWorker, toCoordinator)
	go w.pass(toCoordinator, toWorker)
	c.ServeWorker(ctx, far)
}

func (w *tripwire) pass(from, to *link.Link) {
	defer to.Close()
	for m, err := from.Receive(); err == nil; m, err = from.Receive() {
		if m.Assign != nil && m.Assign.Play != nil && m.Assign.Play.Cue != nil && w.cues.Add(1) == 3 {
			go w.trip()
		}
		if w.holds != nil && (m.Assign != nil || m.Cancel != 0) && w.holds(m) {
			continue
		}
		if !w.freezes || !w.tripped() {
			to.Send(m)
		}
	}
}

func TestAFaultInThePlayChangesNoDigest(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	phases, _, err := must(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))(t).Run(t.Context(), engine.Options{Threads: 2})
	var want []string
	for _, phase := range must(phases, err)(t) {
		want = append(want, phase.Digest)
	}
	for name, story := range map[string]struct {
		others  int
		freezes bool
		fault   func(*cluster)
	}{
		"one worker, and no fault": {0, false, func(*cluster) {}},
		"a worker dies":            {7, true, func(c *cluster) { c.node("watched").stop() }},
		"a worker freezes":         {2, true, func(*cluster) {}},
		"the only worker dies, and many join": {0, true, func(c *cluster) {
			c.node("watched").stop()
			for i := range 30 {
				c.startWorker(fmt.Sprint("late-", i))
			}
		}},
		"the leader dies": {3, false, func(c *cluster) { c.node(c.run("storm").Coordinator).stop() }},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 2, story.others, func(t *testing.T, c *cluster) {
				wire := tripwire{freezes: story.freezes, trip: func() { story.fault(c) }}
				c.startWorkerBy("watched", worker.Config{Name: "watched", Instance: "watched"}, c.dialer(wire.serve))
				c.awaitWorkers(story.others + 1)
				c.submit("storm", p, pop, 1)
				if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" || !wire.tripped() {
					t.Errorf("after %d cues (-alone +cluster):\n%s", wire.cues.Load(), diff)
				}
			})
		})
	}
}

// startSpoiler starts a worker that fails every cue.
func (c *cluster) startSpoiler(name, instance string) {
	spoiler := tripwire{trip: func() {}, holds: func(m link.Message) bool {
		if m.Assign != nil && m.Assign.Play != nil && m.Assign.Play.Cue != nil {
			m.Assign.Play = new(*m.Assign.Play)
			m.Assign.Play.Cue = []byte("none")
		}
		return false
	}}
	c.startWorkerBy(name, worker.Config{Name: name, Instance: instance}, c.dialer(spoiler.serve))
}

func TestARunWaitsForAWorkerThatNeverServedItOrHasFailedIt(t *testing.T) {
	const absence = 5*time.Second + time.Millisecond // It never ends on a tick.
	p, pop := echoingStorm.Load(t)
	for restarts, halts := range map[int]bool{0: false, 2: false, 20: true} {
		inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
			names := []string{"one", "other"}
			for _, name := range names {
				c.startSpoiler(name, "first "+name)
			}
			c.awaitWorkers(2)
			c.node("other").stop()
			c.submit("storm", p, pop, 1)
			for i := range restarts {
				time.Sleep(absence)
				c.node(names[i%2]).stop()
				c.startSpoiler(names[(i+1)%2], fmt.Sprint(i))
			}
			time.Sleep(absence)
			c.startWorker(names[(restarts+1)%2])
			c.until("the end", func() bool { return !c.run("storm").Pending() })
			if run := c.run("storm"); (run.Halted != "") != halts {
				t.Errorf("after %d restarts in vain, halted: %q", restarts, run.Halted)
			}
		})
	}
}

func TestAPlayThatFailsOnTheWorkersLeftWaitsForOneThatRestarts(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	for _, returns := range []bool{true, false} {
		inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
			wire := tripwire{freezes: true, trip: func() { c.node("large").stop() }}
			c.startWorkerBy("large", worker.Config{Name: "large", Instance: "first"}, c.dialer(wire.serve))
			c.awaitWorkers(1)
			c.submit("storm", p, pop, 1)
			time.Sleep(10 * time.Second)
			c.startSpoiler("small", "small")
			time.Sleep(20 * time.Second)
			if returns {
				c.startWorker("large")
				c.finish("storm")
			}
			c.until("the end", func() bool { return !c.run("storm").Pending() })
			if run := c.run("storm"); (run.Halted == "") != returns {
				t.Errorf("the worker returns: %t; halted: %q", returns, run.Halted)
			}
		})
	}
}

// A command waits for as long as a coordinator says that it is computing.
func TestAPlayWithoutWorkersIsNotComputing(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		wire := tripwire{freezes: true, trip: func() { c.node("watched").stop() }}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.dialer(wire.serve))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		time.Sleep(time.Minute)
		if leader := c.node(c.run("storm").Coordinator); !wire.tripped() || leader.Computing() {
			t.Errorf("after %d cues, it is still computing", wire.cues.Load())
		}
	})
}

// The budget has room for the play, but not for the ballast that comes with any casting that is not cramped.
func TestALeaderThatRunsOutOfMemoryPlaysAgainWithLess(t *testing.T) {
	const room = 256 << 20
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the guard's last look
		c.node(first).stop()
		c.guard = guardWithRoomFor(room)
		c.startCoordinator(first)
		var cramped []bool
		var ballast []byte
		wire := tripwire{trip: func() {}, holds: func(m link.Message) bool {
			ballast = nil
			if m.Assign != nil && m.Assign.Play != nil && m.Assign.Play.Casting != nil {
				cramped = append(cramped, m.Assign.Play.Casting.Cramped)
				if !m.Assign.Play.Casting.Cramped {
					ballast = make([]byte, room*5/4)
					runtime.GC() // The guard looks at what the last collection found.
				}
			}
			return ballast != nil
		}}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.dialer(wire.serve))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		c.finish("storm")
		if diff := cmp.Diff([]bool{false, true}, cramped); diff != "" {
			t.Errorf("the castings were cramped (-want +got):\n%s", diff)
		}
	})
}

// Asking for a run's progress changes its priority, which displaces its computation.
func TestAskingForProgressCostsNoFurtherLottery(t *testing.T) {
	storm := echoingStorm
	storm.Plan += "\nlimits: {users_failing: 100%, peak: 100%}"
	storm.Groups += "\n  - {name: box, count: 1, updates: opaque}"
	p, pop := storm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		castings := 0
		wire := tripwire{trip: func() {}, holds: func(m link.Message) bool {
			if m.Assign != nil && m.Assign.Play != nil && m.Assign.Play.Casting != nil &&
				m.Assign.Play.Casting.Lottery.Number == 1 {
				castings++
				_, _ = c.node(first).Progress(t.Context(), "storm")
				time.Sleep(time.Second / 4)
			}
			return false
		}}
		c.submit("storm", p, pop, 1)
		time.Sleep(10 * time.Second)
		c.submitExample() // Nobody attends to the storm any more, so it gives way.
		time.Sleep(10 * time.Second)
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.dialer(wire.serve))
		c.finish("storm")
		if castings != 1 {
			t.Errorf("the first further lottery was cast %d times", castings)
		}
	})
}
