package lead

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/journal"
)

// outgrow ends the computation of a run's leader for want of memory.
func (w *world) outgrow(name string, had journal.Memory) {
	w.wait(5)
	n := w.leader(name)
	n.computing = nil
	n.Computed(name, nil, OutgrownError{errors.New("it does not fit"), had})
	w.wait(5)
}

func (w *world) setMemory(memory journal.Memory) {
	for _, n := range w.nodes {
		n.SetMemory(memory)
	}
}

func TestARunThatAwaitsMemoryGoesOnOnceThereIsMore(t *testing.T) {
	now := journal.Memory{Worker: 64, Workers: 128, Coordinator: 256}
	round, play := journal.Memory{Worker: 64}, journal.Memory{Worker: 64, Workers: 128}
	leader := journal.Memory{Coordinator: 256}
	larger, another := journal.Memory{Worker: 65, Workers: 65}, journal.Memory{Worker: 64, Workers: 192}
	for name, c := range map[string]struct {
		had, then       journal.Memory
		cancelled, ends bool
	}{
		"nothing changes":                {play, now, false, false},
		"a round and a larger worker":    {round, larger, false, true},
		"a round and another as small":   {round, another, false, false},
		"a play and another as small":    {play, another, false, true},
		"a leader and a larger worker":   {leader, larger, false, false},
		"a leader that restarts larger":  {leader, journal.Memory{Coordinator: 257}, false, true},
		"an operator who has had enough": {round, larger, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.setMemory(now)
			w.register("run", false)
			w.outgrow("run", c.had)
			if run := w.run("run"); run.Outgrown != c.had || run.Stopped() == nil {
				t.Fatalf("the run is %+v", run)
			}
			if c.cancelled {
				w.must(journal.Command{Run: "run", Cancel: true})
			}
			for _, n := range w.nodes { // All coordinators restart.
				n.Machine = New(n.name, model, len(w.nodes)-1)
			}
			w.setMemory(c.then)
			w.wait(100)
			if run := w.run("run"); run.Complete() != c.ends || (run.Halted == "") != c.ends {
				t.Errorf("the run is %+v", run)
			}
		})
	}
}

func TestALargerCoordinatorTakesOverARunThatHasOutgrownItsLeader(t *testing.T) {
	for _, background := range []bool{false, true} {
		w := newWorld(t, 4)
		w.register("run", background)
		w.wait(5)
		w.setMemory(journal.Memory{Coordinator: 128})
		last := w.leader("run").Succession("run")[2]
		for _, n := range w.nodes {
			if n.name == last {
				n.SetMemory(journal.Memory{Coordinator: 256})
			}
		}
		w.outgrow("run", journal.Memory{Coordinator: 128})
		if run := w.run("run"); !run.Pending() || run.Coordinator != last {
			t.Fatalf("the run is %+v", run)
		}
		w.finish("run", 50, 2)
	}
}

func TestCoordinatorsThatAreCutApartEachTryAHopelessRunOnce(t *testing.T) {
	w := newWorld(t, 2)
	w.register("run", false)
	w.wait(5)
	small := w.leader("run")
	w.split = true
	w.setMemory(journal.Memory{Worker: 64, Workers: 64, Coordinator: 1024})
	small.SetMemory(journal.Memory{Worker: 1024, Workers: 1024, Coordinator: 64})
	small.peers = nil
	small.computing = nil
	small.Computed("run", nil, OutgrownError{errors.New("it does not fit"), journal.Memory{Coordinator: 64}})
	w.wait(5)
	if run := w.run("run"); !run.Pending() || w.leader("run") == small {
		t.Fatalf("the larger coordinator has not resumed %+v", run)
	}
	w.outgrow("run", journal.Memory{Worker: 64})
	w.wait(100)
	if run := w.run("run"); !run.AwaitsMemory() {
		t.Fatalf("it is tried again where it has failed: %+v", run)
	}
	w.split = false
	w.leader("run").SetMemory(journal.Memory{Worker: 1024, Workers: 1088, Coordinator: 1024})
	w.wait(100)
	if run := w.run("run"); !run.Complete() {
		t.Errorf("the run is %+v", run)
	}
}
