package dispatch

import (
	"fmt"
	"testing"
)

func (w *world) startWhole(name string) RoundID {
	return w.pool.Start(Round{Task: name, Job: name, Shards: thousand, Priority: Background, Whole: true})
}

func TestWholeRoundsGoToTheWorkersByTheirThreads(t *testing.T) {
	w := newWorld(t, 3, 1, 1)
	large, relay := w.join(2, 1, false), w.join(100, 1, true)
	held := map[MemberID]int{}
	for i := range 10 {
		for member, shards := range w.takers(w.startWhole(fmt.Sprint(i))) {
			held[member] += shards
		}
	}
	if held[w.workers[0].id] != 2000 || held[large.id] != 4000 || held[relay.id] != 0 {
		t.Errorf("the members hold %v", held)
	}
}

func TestAWholeRoundMovesOnlyWhenItsWorkerIsLostAndCountsOnce(t *testing.T) {
	w := newWorld(t, 3, 1, 1)
	id := w.startWhole("run")
	w.wait(10 * blindPatience)
	if takers := w.takers(id); len(takers) != 1 || w.pool.Vacant(w.workers[0].id) {
		t.Fatalf("it went to %v", takers)
	}
	w.workers[0].frozen = true
	w.wait(Silence + 1)
	w.workers[0].frozen = false
	if takers := w.takers(id); len(takers) != 2 || takers[w.workers[1].id] != 1000 {
		t.Fatalf("after a freeze, it went to %v", takers)
	}
	w.await(id, thousand)
}
