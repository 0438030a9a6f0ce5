package coordinator_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
)

// A playbill lists the coordinators that have begun to conduct a play, by their logs.
type playbill struct {
	mu         sync.Mutex
	conductors []string
}

type billWriter struct {
	*playbill
	name string
}

func (w billWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if bytes.Contains(line, []byte("conducting a play")) {
		w.conductors = append(w.conductors, w.name)
	}
	return len(line), nil
}

func (b *playbill) list() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.conductors)
}

// strengthen restarts some coordinators with eight threads each.
func (c *cluster) strengthen(names ...string) *playbill {
	bill := new(playbill)
	c.threads, c.log = 8, func(name string) *slog.Logger {
		return slog.New(slog.NewTextHandler(billWriter{bill, name}, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	for _, name := range names {
		c.node(name).stop()
		c.startCoordinator(name)
	}
	return bill
}

// startCrew starts so many workers, of which the last is watched.
func (c *cluster) startCrew(workers int, wire *tripwire) (names []string) {
	for i := range workers - 1 {
		names = append(names, fmt.Sprint("worker-", i))
		c.startWorker(names[i])
	}
	c.startWorkerBy("watched", worker.Config{Name: "watched", Instance: "watched"}, c.through(wire.passes))
	c.awaitWorkers(workers)
	time.Sleep(time.Second) // for the leader to count them
	return append(names, "watched")
}

func (c *cluster) playsOn(workers []string) (plays int) {
	for _, name := range workers {
		plays += c.metric(name, "worker_plays_total", "")
	}
	return plays
}

func TestACoordinatorConductsForSmallWorkersThroughFaults(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want := digestsAlone(t, echoingStorm)
	for name, story := range map[string]struct {
		coordinators, workers int
		// The play is begun so often on coordinators, and on workers.
		onPodiums, onWorkers int
		fault                func(c *cluster, conductor string, workers []string)
	}{
		"a lone worker conducts itself": {2, 1, 0, 1, func(*cluster, string, []string) {}},
		"no fault":                      {1, 8, 1, 0, func(*cluster, string, []string) {}},
		"a worker dies":                 {2, 8, 1, 0, func(c *cluster, _ string, _ []string) { c.node("watched").stop() }},
		"the conductor dies":            {2, 8, 2, 0, func(c *cluster, conductor string, _ []string) { c.node(conductor).stop() }},
		"the leader dies, which the play outlives": {3, 10, 1, 0, func(c *cluster, _ string, _ []string) {
			time.Sleep(time.Second / 2) // for a heartbeat
			c.node(c.run("storm").Coordinator).stop()
		}},
		"the whole crew dies, and one worker joins": {2, 8, 1, 1, func(c *cluster, _ string, workers []string) {
			for _, name := range workers {
				c.node(name).stop()
			}
			time.Sleep(time.Second)
			c.startWorker(workers[0])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, story.coordinators, 0, func(t *testing.T, c *cluster) {
				bill := c.strengthen(c.names...)
				var workers []string
				wire := &tripwire{alone: story.workers == 1}
				struck := make(chan struct{})
				wire.trip = func() {
					defer close(struck)
					story.fault(c, append(bill.list(), "")[0], workers)
				}
				wire.meddle = func(*link.Call) {
					if wire.tripped() {
						<-struck
					}
				}
				workers = c.startCrew(story.workers, wire)
				c.submit("storm", p, pop, 1)
				if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" || !wire.tripped() {
					t.Errorf("after %d cues (-alone +cluster):\n%s", wire.cues.Load(), diff)
				}
				if len(bill.list()) != story.onPodiums || c.playsOn(workers) != story.onWorkers {
					t.Errorf("%q conducted, and workers %d times", bill.list(), c.playsOn(workers))
				}
			})
		})
	}
}

// Each coordinator in turn is the only strong one.
func TestALeaderThatConductsIsLost(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want, led := digestsAlone(t, echoingStorm), 0
	for strong := range 2 {
		inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
			bill, name := c.strengthen(c.names[strong]), c.names[strong]
			wire := &tripwire{freezes: true, trip: func() {
				if c.run("storm").Coordinator == name {
					led++
				}
				c.node(name).stop()
			}}
			workers := c.startCrew(8, wire)
			c.submit("storm", p, pop, 1)
			if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" {
				t.Errorf("(-alone +cluster):\n%s", diff)
			}
			if len(bill.list()) != 1 || c.playsOn(workers) == 0 {
				t.Errorf("%q conducted, and workers %d times", bill.list(), c.playsOn(workers))
			}
		})
	}
	if led != 1 {
		t.Errorf("the conductor was the leader %d times", led)
	}
}

// Every cue is slow, so that the play outlasts the coming of a strong coordinator and of more workers.
func TestAWorkerHandsAGrownCrewToAStrongCoordinator(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	want := digestsAlone(t, echoingStorm)
	inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
		var workers []string
		begun := make(chan struct{})
		wire := &tripwire{trip: func() { close(begun) }, meddle: func(call *link.Call) {
			if call.Cue != nil {
				parallel.Sleep(c.ctx, time.Second/4)
			}
		}}
		join := func(count int) {
			for range count {
				name := fmt.Sprint("worker-", len(workers))
				workers = append(workers, name)
				c.startWorkerBy(name, worker.Config{Name: name, Instance: name}, c.through(wire.passes))
			}
			c.awaitWorkers(len(workers))
			time.Sleep(time.Second)
		}
		join(3)
		c.submit("storm", p, pop, 1)
		<-begun
		bill := c.strengthen(c.names[1-slices.Index(c.names, c.run("storm").Coordinator)])
		join(10)
		if diff := cmp.Diff(want, digests(c.finish("storm"))); diff != "" {
			t.Errorf("(-alone +cluster):\n%s", diff)
		}
		if len(bill.list()) != 1 || c.playsOn(workers) != 1 {
			t.Errorf("%q conducted, and workers %d times", bill.list(), c.playsOn(workers))
		}
	})
}

// Whichever coordinator leads, the play keeps off the crowded hosts.
func TestAPlayAvoidsMachinesWhoseTimeIsStolen(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	for crowded := range 2 {
		inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
			c.stolen = map[string]float64{c.names[crowded]: 0.5, "worker-3": 0.4, "worker-7": 0.25}
			bill := c.strengthen(c.names...)
			workers := c.startCrew(10, &tripwire{trip: func() {}})
			c.submit("storm", p, pop, 1)
			c.finish("storm")
			for _, name := range workers {
				if hired := c.metric(name, "worker_shards_total", "play") > 0; hired != (c.stolen[name] == 0) {
					t.Errorf("%s had a troupe: %t", name, hired)
				}
			}
			if got := bill.list(); !slices.Equal(got, []string{c.names[1-crowded]}) {
				t.Errorf("%q conducted, while %s was crowded", got, c.names[crowded])
			}
		})
	}
}

// The ballast stands for what the play takes in the coordinator, which is also the leader.
func TestACoordinatorThatIsShortOfMemoryLeavesThePlayToAWorker(t *testing.T) {
	const room = 512 << 20
	p, pop := echoingStorm.Load(t)
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the guard's last look
		c.guard = guardWithRoomFor(room)
		bill := c.strengthen(c.names...)
		var ballast []byte
		var once sync.Once
		cramped, givenUp := false, make(chan struct{})
		wire := &tripwire{trip: func() {}}
		wire.meddle = func(call *link.Call) {
			if call.Cue != nil {
				cramped = cramped || call.Cue.Casting.Cramped
				once.Do(func() {
					ballast, call.Ticket = make([]byte, room*5/4), 0 // It is never answered.
					runtime.GC()
				})
			}
			if call.Dismiss != 0 && ballast != nil {
				ballast = nil
				runtime.GC()
				close(givenUp)
			}
		}
		workers := c.startCrew(4, wire)
		c.submit("storm", p, pop, 1)
		<-givenUp
		c.finish("storm")
		if len(bill.list()) != 1 || c.playsOn(workers) != 1 || cramped {
			t.Errorf("%q conducted, and workers %d times; cramped: %t", bill.list(), c.playsOn(workers), cramped)
		}
	})
}
