package coordinator_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/memory"
	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/cluster/link"
	"halvard.example/rollcall/internal/cluster/worker"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/servicetest"
)

// Each run holds some ballast while its round is open, and the budget has room for that of one. The older run
// stays open for so long that the younger would be halted, if an interruption counted as a failure.
func TestARunThatIsInterruptedForMemoryWaitsItsTurnAndFinishes(t *testing.T) {
	const each = 64 << 20
	inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the guard's last look
		c.node(first).stop()
		c.guard = guardWithRoomFor(each * 3 / 2)
		c.startCoordinator(first)
		slow := c.impostor(jobs.Model)
		c.awaitWorkers(1)

		pop := must(population.Parse("population.yaml", []byte(fourShards)))(t)
		c.submit("older", parsePlan(t, servicetest.Plan), pop, 2)
		ballast := map[dispatch.Ticket][]byte{c.nextAssign(slow).Ticket: make([]byte, each)}
		c.submitExample()
		interruptions := 0
		for began := time.Now(); time.Since(began) < patience/2; slow.Send(link.Message{}) {
			switch m := must(slow.Receive())(t); {
			case m.Assign != nil:
				ballast[m.Assign.Ticket] = make([]byte, each)
				runtime.GC() // The guard looks at what the last collection found.
			case ballast[m.Cancel] != nil:
				delete(ballast, m.Cancel)
				interruptions++
			}
		}
		if interruptions != 1 {
			t.Errorf("%d interruptions, want one", interruptions)
		}
		clear(ballast)
		slow.Close()
		for _, name := range []string{"older", "run"} {
			if halted := c.run(name).Halted; halted != "" {
				t.Errorf("%s was halted: %s", name, halted)
			}
		}

		c.startWorker("worker")
		c.finish("older")
		c.finishExample()
	})
}

// In one process, a troupe's memory is the leader's too. The ballast stands for a troupe that is not cramped.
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
		var last *link.Brief
		wire := tripwire{trip: func() {}, meddle: func(call *link.Call) {
			ballast = nil
			if play := playOf(call); play != nil {
				cramped = append(cramped, play.Cramped)
				if play.Cramped && call.Brief.Attempt == last.Attempt {
					t.Error("the play is begun again, and its stop could still end it")
				}
				last = call.Brief
				if !play.Cramped {
					ballast, call.Ticket = make([]byte, room*5/4), 0 // It is never answered.
					runtime.GC()
				}
			}
		}}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		c.finish("storm")
		if !slices.Equal(cramped, []bool{false, true}) || ballast != nil {
			t.Errorf("the plays were cramped: %v", cramped)
		}
	})
}

// startSized starts a worker that claims a budget, and runs out of memory in whatever outgrows says.
func (c *cluster) startSized(name string, budget int64, outgrows func(link.Message) bool) {
	failure := link.Failure(fault.Refusedf("%w", memory.ErrTooLarge))
	c.startWorkerBy(name, worker.Config{Name: name}, c.through(func(m link.Message) bool {
		switch {
		case m.Status != nil:
			m.Status.Memory = budget
		case !outgrows(m):
		case m.Reply != nil:
			m.Reply.Failure = failure
		default:
			m.Return.Failure = failure
		}
		return true
	}))
}

func inNothing(link.Message) bool { return false }

// Each kind of work fails on all the small workers, whichever coordinator they serve.
var outgrowing = map[string]func(link.Message) bool{
	"rounds": func(m link.Message) bool { return m.Reply != nil },
	"plays":  func(m link.Message) bool { return m.Return != nil && m.Return.Answer.Report != nil },
}

func TestARunFindsTheOnlyWorkerThatItFits(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	for name, outgrows := range outgrowing {
		inCluster(t, 2, 0, func(t *testing.T, c *cluster) {
			c.stolen = map[string]float64{"large": 0.5} // It is the last choice.
			for i := range 12 {
				c.startSized(fmt.Sprint("small-", i), 64<<20, outgrows)
			}
			c.awaitWorkers(12)
			c.startSized("large", 2<<30, inNothing)
			c.awaitWorkers(13)
			c.submit("storm", p, pop, 1)
			c.until("the end", func() bool { return !c.run("storm").Pending() })
			if run := c.run("storm"); !run.Complete() {
				t.Errorf("its %s have stopped it: %s", name, run.Halted)
			}
		})
	}
}

func TestARunThatFitsNoWorkerStopsUntilALargerOneJoins(t *testing.T) {
	p, pop := echoingStorm.Load(t)
	for name, outgrows := range outgrowing {
		inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
			c.startSized("small", 64<<20, outgrows)
			c.submit("storm", p, pop, 1)
			c.until("the halt", func() bool { return !c.run("storm").Pending() })
			halted := c.run("storm")
			if why := halted.Stopped(); fault.ExitCode(why) != 3 || !strings.Contains(why.Error(), "over 64 MiB") {
				t.Fatalf("its %s have stopped it: %v", name, why)
			}
			for _, node := range []string{first, "small"} {
				c.node(node).stop()
			}
			c.startCoordinator(first)
			c.startSized("small", 64<<20, outgrows)
			time.Sleep(10 * time.Second)
			if c.run("storm").Version != halted.Version {
				t.Errorf("its %s are tried again with no more memory", name)
			}
			c.startSized("large", 2<<30, inNothing)
			c.until("the reports", func() bool { return c.run("storm").Complete() })
		})
	}
}

// The ballast is what the worker in the leader's process takes for its work. The guard blames both.
func TestARunThatOutgrowsTheLeadersOwnWorkerGoesOnWhenALargerOneJoins(t *testing.T) {
	const room = 128 << 20
	p, pop := echoingStorm.Load(t)
	for name, outgrows := range outgrowing {
		inCluster(t, 1, 0, func(t *testing.T, c *cluster) {
			t.Cleanup(func() { time.Sleep(time.Second) }) // for the guard's last look
			c.node(first).stop()
			c.guard, c.together = guardWithRoomFor(room), true
			c.stolen = map[string]float64{"large": 0.5} // It is the last choice.
			c.startCoordinator(first)
			var ballast atomic.Pointer[[]byte]
			c.startWorkerBy("own", worker.Config{Name: "own"}, c.through(func(m link.Message) bool {
				if m.Release != nil {
					ballast.Store(nil)
				} else if outgrows(m) && ballast.Load() == nil {
					ballast.Store(new(make([]byte, room*5/4)))
					runtime.GC()
				}
				return !outgrows(m)
			}))
			c.submit("storm", p, pop, 1)
			c.until("the halt", func() bool { return !c.run("storm").Pending() })
			if why := c.run("storm").Stopped(); why == nil || !strings.Contains(why.Error(), "a worker with over") {
				t.Fatalf("its %s have stopped it: %v", name, why)
			}
			c.startSized("large", memory.Budget()+1, inNothing)
			c.until("the resumption", func() bool { return c.run("storm").Halted == "" })
			c.until("the end", func() bool { return !c.run("storm").Pending() })
			if run := c.run("storm"); !run.Complete() {
				t.Errorf("its %s have stopped it again: %s", name, run.Halted)
			}
		})
	}
}

// guardWithRoomFor returns a guard that acts once the heap has grown by so many bytes.
func guardWithRoomFor(bytes int64) *memory.Guard {
	var stats runtime.MemStats
	memo.Shared.Empty()
	runtime.GC()
	runtime.GC() // It takes two to empty a sync.Pool.
	runtime.ReadMemStats(&stats)
	return memory.NewGuard((int64(stats.HeapAlloc) + bytes) / 4 * 5)
}
