package coordinator_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal"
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

// A tripwire stands between a worker and its coordinator, and calls trip before it lets the third cue through,
// whether the worker gives or follows it. To a conductor without a crew, it does so at the first brief.
// From then on it lets nothing through if freezes is set.
type tripwire struct {
	trip    func()
	freezes bool
	alone   bool
	// conducts makes the worker the first choice for that, and otherwise the last, by its memory.
	conducts bool
	briefed  atomic.Bool
	cues     atomic.Int64
	// meddle, unless nil, is given each call first.
	meddle func(*link.Call)
	// see, unless nil, is given every message.
	see func(link.Message)
}

func (w *tripwire) tripped() bool { return w.cues.Load() >= 3 }

func (w *tripwire) passes(m link.Message) bool {
	if call := m.Call; call != nil && (call.Cue != nil && w.cues.Add(1) == 3 ||
		w.alone && call.Brief != nil && w.cues.CompareAndSwap(0, 3)) {
		go w.trip()
	}
	if m.Call != nil && m.Call.Brief != nil {
		w.briefed.Store(true)
	}
	if m.Status != nil {
		m.Status.Memory += map[bool]int64{true: 1, false: -1}[w.conducts]
	}
	if w.see != nil {
		w.see(m)
	}
	if w.meddle != nil && m.Call != nil {
		w.meddle(m.Call)
	}
	return !w.freezes || !w.tripped()
}

// digestsAlone returns those of the seed 1, without a cluster.
func digestsAlone(t *testing.T, inputs populationtest.Case) (all []string) {
	p, pop := inputs.Load(t)
	phases, _, err := must(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))(t).Run(t.Context(), engine.Options{Threads: 2})
	for _, phase := range must(phases, err)(t) {
		all = append(all, phase.Digest)
	}
	return all
}

func TestAFaultInThePlayChangesNoDigest(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want := digestsAlone(t, echoingStorm)
	dies := func(c *cluster) { c.node("watched").stop() }
	for name, story := range map[string]struct {
		others            int
		conducts, freezes bool
		fault             func(*cluster)
	}{
		"one worker, and no fault": {0, true, false, func(*cluster) {}},
		"a worker dies":            {7, false, true, dies},
		"a worker freezes":         {2, false, true, func(*cluster) {}},
		"the conductor dies":       {7, true, true, dies},
		"the conductor freezes":    {2, true, true, func(*cluster) {}},
		"the only worker dies, and many join": {0, true, true, func(c *cluster) {
			dies(c)
			for i := range 30 {
				c.startWorker(fmt.Sprint("late-", i))
			}
		}},
		"the leader dies": {3, false, false, func(c *cluster) { c.node(c.run("storm").Coordinator).stop() }},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 2, story.others, func(t *testing.T, c *cluster) {
				wire := tripwire{freezes: story.freezes, alone: story.others == 0, trip: func() { story.fault(c) }}
				wire.conducts = story.conducts
				c.startWorkerBy("watched", worker.Config{Name: "watched", Instance: "watched"}, c.through(wire.passes))
				c.awaitWorkers(story.others + 1)
				c.submit("storm", p, pop, 1)
				if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" || !wire.tripped() {
					t.Errorf("after %d cues (-alone +cluster):\n%s", wire.cues.Load(), diff)
				}
				if wire.briefed.Load() != story.conducts {
					t.Errorf("the worker conducted: %t", !story.conducts)
				}
			})
		})
	}
}

// A conductor belongs to no coordinator. Its troupes may still move, since one worker's calls are slow.
func TestTheNextLeaderFindsTheConductor(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 2, 3, func(t *testing.T, c *cluster) {
		wire := tripwire{meddle: func(*link.Call) { parallel.Sleep(c.ctx, 20*time.Millisecond) }}
		wire.trip = func() { c.node(c.run("storm").Coordinator).stop() }
		c.startWorkerBy("watched", worker.Config{Name: "watched", Instance: "watched"}, c.through(wire.passes))
		c.awaitWorkers(4)
		c.submit("storm", p, pop, 1)
		run, begun := c.finish("storm"), 0
		for _, name := range []string{"watched", "worker-0", "worker-1", "worker-2"} {
			begun += c.metric(name, "worker_plays_total", "")
		}
		if begun != 1 || run.Epoch != 2 {
			t.Errorf("the play was begun %d times, under %d leaders", begun, run.Epoch)
		}
	})
}

// A leader that is stopping loses its conductor too, and must not begin the play again beside it.
func TestAnAbandonedPlayGetsNoFurtherConductor(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		wire := tripwire{freezes: true, conducts: true, alone: true, trip: func() {
			c.node("watched").stop()
			time.Sleep(link.Redial / 2)
			must(c.store.Alarm(c.ctx, journal.Alarm{Run: "storm", Epoch: 1, Reason: "abandoned"}))(t)
		}}
		c.startWorkerBy("watched", worker.Config{Name: "watched", Instance: "watched"}, c.through(wire.passes))
		c.awaitWorkers(2)
		c.submit("storm", p, pop, 1)
		c.until("the end", func() bool { return !c.run("storm").Pending() })
		time.Sleep(time.Second)
		if begun := c.metric("worker-0", "worker_plays_total", ""); begun != 0 {
			t.Errorf("the play was begun %d more times", begun)
		}
	})
}

// startSpoiler starts a worker that fails every cue and every play.
func (c *cluster) startSpoiler(name, instance string) {
	spoiler := tripwire{trip: func() {}, meddle: func(call *link.Call) {
		if call.Cue != nil {
			call.Cue.Packed = []byte("none")
		}
		if call.Brief != nil {
			call.Brief.Play = []byte("none")
		}
	}}
	c.startWorkerBy(name, worker.Config{Name: name, Instance: instance}, c.through(spoiler.passes))
}

func TestARunWaitsForAWorkerThatNeverServedItOrHasFailedIt(t *testing.T) {
	const absence = 5*time.Second + time.Millisecond // It never ends on a tick.
	p, pop := echoingStorm.Load(t)
	for _, restarts := range []int{0, 2, 20} {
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
			if run := c.run("storm"); run.Halted != "" {
				t.Errorf("after %d restarts in vain, halted: %q", restarts, run.Halted)
			}
		})
	}
}

func TestAPlayThatFailsOnTheWorkersLeftWaitsForOneThatRestarts(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	for _, returns := range []bool{true, false} {
		inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
			wire := tripwire{freezes: true, alone: true, trip: func() { c.node("large").stop() }}
			c.startWorkerBy("large", worker.Config{Name: "large", Instance: "first"}, c.through(wire.passes))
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
		wire := tripwire{freezes: true, alone: true, trip: func() { c.node("watched").stop() }}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		time.Sleep(time.Minute)
		if leader := c.node(c.run("storm").Coordinator); !wire.tripped() || leader.Computing() {
			t.Errorf("after %d cues, it is still computing", wire.cues.Load())
		}
	})
}

func TestAPlayThatHasFailedIsTriedAgainWithLessMemory(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		var cramped []bool
		wire := tripwire{trip: func() {}, meddle: func(call *link.Call) {
			if play := playOf(call); play != nil {
				cramped = append(cramped, play.Cramped)
				if !play.Cramped {
					call.Brief.Play = []byte("none")
				}
			}
		}}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		c.finish("storm")
		if diff := cmp.Diff([]bool{false, true}, cramped); diff != "" {
			t.Errorf("the plays were cramped (-want +got):\n%s", diff)
		}
	})
}

// playOf returns the one that a call begins, or nil.
func playOf(call *link.Call) *engine.Play {
	play := new(engine.Play)
	if call.Brief == nil || link.Unpack(call.Brief.Play, play) != nil {
		return nil
	}
	return play
}

// Asking for a run's progress changes its priority, which displaces its computation.
func TestAskingForProgressCostsNoFurtherLottery(t *testing.T) {
	storm := echoingStorm
	storm.Plan += "\nlimits: {users_failing: 100%, peak: 100%}"
	storm.Groups += "\n  - {name: box, count: 1, updates: opaque}"
	p, pop := storm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		castings := 0
		wire := tripwire{trip: func() {}, meddle: func(call *link.Call) {
			if play := playOf(call); play != nil && play.Lottery.Number == 1 {
				castings++
				_, _ = c.node(first).Progress(t.Context(), "storm")
				time.Sleep(time.Second / 4)
			}
		}}
		c.submit("storm", p, pop, 1)
		time.Sleep(10 * time.Second)
		c.submitExample() // Nobody attends to the storm any more, so it gives way.
		time.Sleep(10 * time.Second)
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.finish("storm")
		if castings != 1 {
			t.Errorf("the first further lottery was cast %d times", castings)
		}
	})
}
