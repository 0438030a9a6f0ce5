package dispatch

import (
	"fmt"
	"testing"
)

// startJob starts a round of one of eight jobs on 40 threads.
func (w *world) startJob(name string) RoundID {
	return w.pool.Start(Round{Task: name, Job: name, Shards: thousand, Priority: Background, PerThread: 8 * 1000 / 40})
}

// takers returns the shards that each member has been given of a round.
func (w *world) takers(id RoundID) map[MemberID]int {
	w.deliver()
	shards := map[MemberID]int{}
	for _, a := range w.assigned {
		if a.Round == id {
			shards[a.Member] += a.Shards.Len()
		}
	}
	return shards
}

// eightJobs takes eight through a round each, so that the pool knows them all, and starts another for each.
func (w *world) eightJobs() (rounds []RoundID) {
	for pass := range 2 {
		rounds = nil
		for i := range 8 {
			rounds = append(rounds, w.startJob(fmt.Sprint(i)))
			if pass == 0 {
				w.pool.Abandon(rounds[i])
			}
		}
	}
	return rounds
}

func TestJobsInTheBackgroundEachGoToAFewWorkers(t *testing.T) {
	w := newWorld(t, 40, 1, 1)
	for _, worker := range w.workers {
		worker.shares = true
	}
	rounds := w.eightJobs()
	for _, id := range rounds {
		if got := len(w.takers(id)); got != 10 {
			t.Errorf("round %d went to %d of 40 workers, want 10", id, got)
		}
	}
	ticks := 0
	for _, id := range rounds {
		ticks += w.await(id, thousand)
	}
	if ideal := 8 * 1000 / 40; ticks > ideal*11/10 {
		t.Errorf("they took %d ticks, and need only %d", ticks, ideal)
	}
}

func TestARelayGetsItsUsualPartOfAJob(t *testing.T) {
	w := newWorld(t, 30, 1, 1)
	relay := w.join(10, 10, true)
	for _, id := range w.eightJobs() {
		if got := w.takers(id)[relay.id]; got != 250 {
			t.Errorf("the relay got %d shards, want 250", got)
		}
	}
}

func TestAJobGoesOnWhenItsCrewIsLost(t *testing.T) {
	w := newWorld(t, 3, 2, 10)
	relay := w.join(2, 10, true)
	w.await(w.startJob("job"), thousand)
	for range 3 {
		w.kill(0)
	}
	id := w.startJob("job")
	if got := w.takers(id)[relay.id]; got != 1000 {
		t.Errorf("the relay got %d shards, want all", got)
	}
	w.await(id, thousand)
}
