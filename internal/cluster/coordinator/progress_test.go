package coordinator

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestThePaceOfProgressTellsWhatIsLeftWhileSolving(t *testing.T) {
	const census, verdicts, steps = time.Second, 9 * time.Second, 100
	for _, solver := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var shown float64
			m := meter{tell: func(fraction float64) { shown = fraction }}
			m.round(censusPart)(1)
			solved, step := m.accepting(censusPart, census), solver/steps
			for i := 1; i <= steps; i++ {
				before := shown
				time.Sleep(step)
				solved(float64(i) / steps)
				got := step.Seconds() * (1 - shown) / (shown - before)
				want := (solver - time.Duration(i)*step + verdicts).Seconds()
				if math.Abs(got/want-1) > 0.01 {
					t.Fatalf("at %d%% of %v, the pace says that %.1f s are left, not %.1f", i, solver, got, want)
				}
			}
			before := shown
			m.round(verdictsPart)(1)
			if shown <= before || shown >= 1 {
				t.Errorf("the verdicts took it from %v to %v", before, shown)
			}
		})
	}
}

func TestProgressMovesThroughALongCheck(t *testing.T) {
	const verdicts, check, steps = 9 * time.Second, 8 * time.Second, 40
	synctest.Test(t, func(t *testing.T) {
		var shown float64
		m := meter{tell: func(fraction float64) { shown = fraction }}
		m.round(censusPart)(1)
		m.round(verdictsPart)(1)
		checked := m.accepting(verdictsPart, verdicts)
		for i := 1; i <= steps; i++ {
			before := shown
			time.Sleep(check / steps)
			checked(float64(i) / steps)
			if shown <= before || shown >= 1 {
				t.Fatalf("step %d of the check took it from %v to %v", i, before, shown)
			}
		}
	})
}
