package coordinator

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/link"
)

func TestSpeedsIgnoreThreadsAndNoiseButNotASlowWorker(t *testing.T) {
	s, threads := speeds{"gone": -1}, map[string]int{"usual": 1, "wide": 8, "noisy": 1, "slow": 1}
	for range 3 {
		s.learn([]link.Pace{
			{Instance: "usual", Shards: 10, Took: time.Second}, {Instance: "wide", Shards: 80, Took: time.Second},
			{Instance: "noisy", Shards: 11, Took: time.Second}, {Instance: "slow", Shards: 1, Took: time.Second},
		}, threads)
	}
	for _, worker := range []string{"usual", "wide", "noisy", "gone"} {
		if s.of(worker) != 1 {
			t.Errorf("%s has the speed %.2f", worker, s.of(worker))
		}
	}
	if s.of("slow") >= leastSpeed {
		t.Errorf("a worker that is ten times slower has the speed %.2f", s.of("slow"))
	}
}
