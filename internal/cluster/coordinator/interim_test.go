package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALongExchangeDoesNotPutTheNextCheckpointOff(t *testing.T) {
	for spreading, want := range map[time.Duration]int{0: 60, time.Second / 2: 4} {
		synctest.Test(t, func(t *testing.T) {
			saves, saved := newInterval(time.Second/2, 30), 0
			saves.isOver() // The play begins.
			for range 60 {
				time.Sleep(time.Second)
				if saves.isOver() {
					saves.endPause(spreading)
					saved++
				}
			}
			if saved != want {
				t.Errorf("if spreading one takes %v, a minute has %d checkpoints, want %d", spreading, saved, want)
			}
		})
	}
}
