package lead

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/journal"
)

// submit registers a run of an operator's, in the background if it is part of a sweep.
func (w *world) submit(name, operator, sweep string) {
	w.must(journal.Command{Run: name, Actor: operator, Register: &journal.Register{
		Outline: outline("plan"), Target: 1, Background: sweep != "", Sweep: sweep,
	}})
}

func TestNobodyWaitsInLineBehindAColleagueOrAnotherSweep(t *testing.T) {
	for _, c := range []struct{ large, operator, small string }{
		{"large", "bob", "small"}, {"large", "bob", "large"}, {"large", "alice", "small"}, {"", "bob", ""},
	} {
		w := newWorld(t, 1)
		for i := range 100 {
			w.submit(fmt.Sprint("run-", i), "alice", c.large)
		}
		w.wait(10)
		w.submit("late", c.operator, c.small)
		w.finish("late", w.takes+4, 1)
	}
}

func TestManySweepsGetNoMorePlacesThanAColleaguesOne(t *testing.T) {
	w := workload{queues: map[queue]*admitted{}}
	alice, bob := w.open(queue{"alice", dispatch.Background}), w.open(queue{"bob", dispatch.Background})
	for i := range 2 * maxSweeps {
		for operator, sweep := range map[string]string{"alice": fmt.Sprint("sweep-", i), "bob": "only"} {
			r := journal.Run{CreatedBy: operator, Sweeps: []string{sweep}}
			r.Resolvers = 1e6
			if w.admits(&r, dispatch.Background, 4) {
				w.add(&Computation{Run: r, Priority: dispatch.Background})
			}
		}
	}
	if bob.runs == 0 || alice.runs != bob.runs {
		t.Errorf("alice has %d places, and bob %d", alice.runs, bob.runs)
	}
}
