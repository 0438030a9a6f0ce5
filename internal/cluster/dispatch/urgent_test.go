package dispatch

import "testing"

func TestAnUrgentRoundDoesNotWaitForATickToRepeatItsLastShards(t *testing.T) {
	for each, stalling := range map[int]int{2: 10, 200: 2} {
		shards := Range{0, 100 * each}
		w := newWorld(t, 100, 1, 0)
		id := w.pool.Start(Round{Shards: shards, Urgent: true})
		w.deliver()
		for next := stalling; next < len(w.assigned); next++ {
			a := w.assigned[next]
			w.pool.Finish(a.Member, a.Ticket, tallyOf(a.Shards))
			w.deliver()
		}
		if ticks := w.await(id, shards); ticks > 0 {
			t.Errorf("took %d ticks", ticks)
		}
		computed := 0
		for _, a := range w.assigned {
			computed += a.Shards.Len()
		}
		if computed > shards.Len()*5/4 {
			t.Errorf("%d shards were given out for %d", computed, shards.Len())
		}
	}
}

func TestASmallUrgentRoundGoesToEveryCoordinator(t *testing.T) {
	w := newWorld(t, 0, 0, 0)
	relays := []*fakeWorker{w.join(100, 1, true), w.join(100, 1, true), w.join(100, 1, true)}
	for range 25 {
		w.join(4, 1, false)
	}
	shards := Range{0, 32}
	id := w.pool.Start(Round{Shards: shards, Urgent: true})
	w.deliver()
	for _, relay := range relays {
		if len(relay.tasks) != 1 || relay.tasks[0].Shards.Len() != 8 {
			t.Errorf("a relay has %v, want a quarter", relay.tasks)
		}
	}
	if len(w.assigned) != len(relays)+2 {
		t.Errorf("got %v, want two of the workers beside the relays", w.assigned)
	}
	w.await(id, shards)
}

func TestARoundAsideLeavesTheCrewsAlone(t *testing.T) {
	w := newWorld(t, 20, 1, 10)
	relay := w.join(30, 150, true)
	w.pool.Engage(relay.id, 15)
	for _, worker := range w.workers[:5] {
		w.pool.Engage(worker.id, 1)
	}
	if !w.pool.CanSpareCrews() {
		t.Error("30 of 50 threads are too few")
	}
	w.await(w.pool.Start(Round{Shards: thousand, Urgent: true, Aside: true}), thousand)
	for _, a := range w.assigned {
		if a.Member <= w.workers[4].id || a.Member == relay.id && a.Shards.Len() != thousand.Len()/2 {
			t.Errorf("got %+v", a)
		}
	}
	for _, worker := range w.workers {
		w.pool.Engage(worker.id, 30)
	}
	if w.pool.CanSpareCrews() {
		t.Error("all are engaged, and yet can be spared")
	}
	w.await(w.pool.Start(Round{Shards: thousand, Urgent: true, Aside: true}), thousand)
}

func TestAFewShardsGoToTheSteadiest(t *testing.T) {
	w := newWorld(t, 3, 1, 1)
	w.pool.SetStolen(w.workers[0].id, 0.25)
	w.await(w.pool.Start(Round{Shards: Range{0, 2}}), Range{0, 2})
	if len(w.assigned) != 2 || w.assigned[0].Member == w.workers[0].id {
		t.Errorf("got %+v", w.assigned)
	}
}
