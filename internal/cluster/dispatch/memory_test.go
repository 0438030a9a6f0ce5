package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/fault"
)

func TestARoundFailsForMemoryOnlyIfItFitsNoMember(t *testing.T) {
	tooLarge := fault.Refusedf("it does not fit").WithCode(NoMemory)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, budgets := newWorld(t, 0, 0, 0), map[MemberID]int64{}
		var largest int64
		for range 1 + random.IntN(40) {
			id, budget := w.join(1+random.IntN(16), 1, random.IntN(8) == 0).id, int64(64<<random.IntN(3)<<(random.IntN(20)/19*3))
			w.pool.SetMemory(id, budget)
			budgets[id], largest = budget, max(largest, budget)
		}
		shards := 1 + random.IntN(60)
		dear, need := random.IntN(shards), int64(50<<random.IntN(6))
		id := w.pool.Start(Round{Shards: Range{To: shards}, Priority: Priority(random.IntN(3))})
		for ticks := 0; w.done[id].Round != id; ticks++ {
			if ticks > 1000 {
				t.Fatalf("seed %d: the round does not end", seed)
			}
			w.deliver()
			for _, worker := range w.workers {
				worker.tasks = slices.DeleteFunc(worker.tasks, func(task fakeTask) bool {
					fails := task.Shards.From <= dear && dear < task.Shards.To && budgets[worker.id] < need
					if fails {
						w.pool.Fail(worker.id, task.Ticket, tooLarge)
					}
					return fails
				})
			}
			if len(w.pool.actions.Assign) == 0 {
				w.tick()
			}
		}
		if err := w.done[id].Err(); need <= largest && err != nil || need > largest && !LacksMemory(err) {
			t.Errorf("seed %d: a shard needs %d of at most %d, and the round ends with %v", seed, need, largest, err)
		}
	}
}
