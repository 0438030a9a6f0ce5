package judge_test

import (
	"runtime"
	"testing"

	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
)

func TestManySmallCachesTakeLittleRoomInALongPhase(t *testing.T) {
	const caches, mostBytesEach, late = 10_000, 2000, 299 * 86400
	frame := newWorld("2030-01-01", "1h", "300d", "301d", "{users_failing: 10%}").frames[1]
	chance := judge.NewChance()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for cache := range caches {
		chance.Below(0, cache).AddDoubts(frame, []keyset.Span{{From: late, To: late + 90}}, 1)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / caches; each > mostBytesEach {
		t.Errorf("a cache with one doubt takes %d bytes", each)
	}
}

// Two caches have 3,000 users in doubt each, so the spread is twice the users of one.
func TestACachesClientsCountAsOneHoweverManyAndHoweverSplit(t *testing.T) {
	w := newWorld("2030-01-01", "1h", "3h", "4h", "{users_failing: 10%, peak: 10%}")
	frame, tally := w.frames[1], w.tally(1, []member{failing(100_000)})
	frame.Complete(tally, []string{"all"})
	for _, clients := range []int{1, 300, 1000, 3000} {
		for _, threads := range []int{1, 2, 7} {
			sum := judge.NewChance()
			for thread := range threads {
				part := judge.NewChance()
				for i := thread; i < 2*clients; i += threads {
					part.Below(0, i/clients).AddDoubts(frame, []keyset.Span{{From: 4000, To: 5000}}, int64(3000/clients))
				}
				sum.Merge(frame, part)
			}
			if l := frame.WithChance(tally, new(judge.Tally), sum); l.Margin != 4000 {
				t.Errorf("%d clients each, on %d threads: the margin is %d, want 4000", clients, threads, l.Margin)
			}
		}
	}
}
