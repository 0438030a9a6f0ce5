package lead

import (
	"fmt"
	"testing"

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
