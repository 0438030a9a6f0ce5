package coordinator

import (
	"testing"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
)

func TestTimeSlowsAfterRepeatedStallsAndRecovers(t *testing.T) {
	var p pacer
	now := time.Unix(0, 0)
	counted := func(ticks int) (n int) {
		for range ticks {
			now = now.Add(dispatch.TickEvery)
			if p.counts(now) {
				n++
			}
		}
		return n
	}
	before := counted(20)
	now = now.Add(time.Minute)
	if thawed := counted(20); thawed != 20 {
		t.Errorf("of 20 ticks, %d counted after a single stall", thawed)
	}
	for range 2 {
		now = now.Add(time.Second)
		counted(2)
	}
	stalled := counted(20)
	counted(160)
	if later := counted(20); before != 20 || stalled > 4 || later != 20 {
		t.Errorf("of 20 ticks, %d counted before two stalls, %d just after and %d ten seconds later",
			before, stalled, later)
	}
}
