package coordinator_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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
		var stop atomic.Uint64
		var stopped atomic.Bool
		wire := tripwire{trip: func() {}, meddle: func(call *link.Call) {
			ballast = nil
			if call.Brief != nil && call.Brief.Stop {
				stop.Store(uint64(call.Ticket))
			}
			if play := playOf(call); play != nil {
				cramped = append(cramped, play.Cramped)
				if play.Cramped && !stopped.Load() {
					t.Error("the play is begun again while its stop could still end it")
				}
				if !play.Cramped {
					ballast, call.Ticket = make([]byte, room*5/4), 0 // It is never answered.
					runtime.GC()
				}
			}
		}}
		wire.see = func(m link.Message) {
			if m.Return != nil && m.Return.Ticket != 0 && uint64(m.Return.Ticket) == stop.Load() {
				time.Sleep(100 * time.Millisecond)
				stopped.Store(true)
			}
		}
		c.startWorkerBy("watched", worker.Config{Name: "watched"}, c.through(wire.passes))
		c.awaitWorkers(1)
		c.submit("storm", p, pop, 1)
		c.finish("storm")
		if !slices.Equal(cramped, []bool{false, true}) || ballast != nil {
			t.Errorf("the plays were cramped: %v", cramped)
		}
	})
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
