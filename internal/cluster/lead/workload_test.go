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
			if c := (&Computation{Run: r, Priority: dispatch.Background, part: 0.25}); w.admits(c) {
				w.add(c)
			}
		}
	}
	if bob.runs == 0 || alice.runs != bob.runs {
		t.Errorf("alice has %d places, and bob %d", alice.runs, bob.runs)
	}
}

// employ gives a coordinator some workers, each with so many threads and GiB.
func (n *node) employ(workers, threads, gibibytes int) {
	n.threads = workers * threads
	n.SetStaff(Staff{Workers: workers, Threads: workers * threads, Memory: int64(workers*gibibytes) << 30})
}

// sweep registers the runs of one, and counts those that each coordinator then has whole, and spread.
func (w *world) sweep(runs int) (whole, spread []int) {
	w.wait(2)
	for i := range runs {
		w.must(journal.Command{Run: fmt.Sprint("run-", i), Register: &journal.Register{
			Outline: outline(fmt.Sprint("plan-", i%w.distinct)), Target: 1, Background: true, Sweep: "sweep",
			Variant: journal.Variant{Variants: 1, Seeds: runs},
		}})
	}
	w.wait(12)
	return w.manners()
}

func (w *world) manners() (whole, spread []int) {
	for _, n := range w.nodes {
		busy := n.underWay()
		whole, spread = append(whole, len(n.computing)-busy.spread), append(spread, busy.spread)
	}
	return whole, spread
}

func TestRunsAreAdmittedByThreadsAndMemory(t *testing.T) {
	for name, c := range map[string]struct{ workers, threads, gibibytes, runs, whole, spread int }{
		"two for each worker":       {16, 8, 24, 100, 32, 0},
		"memory for one each":       {200, 1, 3, 300, 200, 0},
		"too large for one worker":  {16, 8, 1, 100, 0, 8},
		"fewer runs than workers":   {16, 8, 24, 8, 0, 8},
		"more than one can merge":   {200, 8, 24, 100, 0, maxSpread},
		"too large for the cluster": {2, 8, 1, 100, 0, minBackground},
	} {
		w := newWorld(t, 1)
		w.nodes[0].employ(c.workers, c.threads, c.gibibytes)
		if whole, spread := w.sweep(c.runs); whole[0] != c.whole || spread[0] != c.spread {
			t.Errorf("%s: %d runs are whole, and %d spread", name, whole[0], spread[0])
		}
	}
}

func TestRunsGoWhereTheWorkersAre(t *testing.T) {
	w := newWorld(t, 2)
	w.nodes[0].employ(28, 8, 24)
	w.nodes[1].employ(4, 8, 24)
	if whole, _ := w.sweep(32); whole[0] != 28 || whole[1] != 4 {
		t.Errorf("the coordinators have %v runs", whole)
	}
}

func TestTheRunsThatLagAreRecalledOnceEachCanHaveSeveralWorkers(t *testing.T) {
	w := newWorld(t, 1)
	n := w.nodes[0]
	w.takes = 100
	n.employ(200, 1, 3)
	w.sweep(200)
	for i := range 200 {
		n.Advance(fmt.Sprint("run-", i), float64((i+100)%200))
	}
	for _, c := range []struct{ vacant, spread int }{{2, 0}, {3, 1}, {8, 2}, {190, maxSpread}} {
		n.staff.Vacant = c.vacant
		w.wait(1)
		if _, spread := w.manners(); spread[0] != c.spread || c.spread > 0 && n.byName["run-100"].computing.Whole {
			t.Errorf("with %d workers vacant, %d runs are spread", c.vacant, spread[0])
		}
	}
	if got := n.Width("run-100"); got != 190/maxSpread {
		t.Errorf("one has %d threads", got)
	}
}

func TestAskingAboutOneRunOfASweepKeepsAllAwaited(t *testing.T) {
	w := newWorld(t, 2)
	w.takes = 10 * attention
	for i := 1; i < 20; i++ {
		w.abandoned[fmt.Sprint("run-", i)] = true
	}
	w.nodes[0].OnlyAwaited, w.nodes[1].OnlyAwaited = true, true
	w.nodes[0].employ(10, 8, 24)
	w.nodes[1].employ(10, 8, 24)
	w.sweep(20)
	w.finish("run-19", w.takes, 1)
}

func TestBackgroundRunsShareTheThreadsOfTheirOperator(t *testing.T) {
	w := newWorld(t, 1)
	n := w.nodes[0]
	n.employ(16, 8, 24)
	w.submit("colleague's", "bob", "other")
	w.submit("own", "", "")
	w.sweep(8)
	for run, want := range map[string]int{"run-0": 16, "colleague's": 128, "own": 128} {
		if got := n.Width(run); got != want {
			t.Errorf("%s has %d threads, want %d", run, got, want)
		}
	}
}

func TestVariantsThatShareMostPhasesWaitForTheFirstOnlyIfWorkersAreScarce(t *testing.T) {
	for workers, first := range map[int]int{10: 3, 100: 23} {
		w := newWorld(t, 1)
		w.distinct = 3
		w.nodes[0].employ(workers, 8, 24)
		w.sweep(23)
		if got := len(w.nodes[0].computing); got != first {
			t.Errorf("%d workers begin with %d runs, want %d", workers, got, first)
		}
		w.finish("run-22", 2*w.takes, 1)
	}
}
