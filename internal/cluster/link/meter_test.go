package link

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halvard.example/rollcall/internal/cluster/dispatch"
	"halvard.example/rollcall/internal/sim/engine"
)

func TestProgressMovesInEveryStageAndNeverFalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told []float64
		m := Meter{Tell: func(fraction float64) { told = append(told, fraction) }}
		for _, stage := range []engine.Stage{engine.Counting, engine.Playing, engine.Judging, engine.Confirming} {
			before := m.fraction
			for _, share := range []float64{0, 0.5, 1, 0, 1} { // A further lottery begins again.
				time.Sleep(dispatch.TickEvery)
				m.Advance(stage, share)
				m.Round(share / 2)
			}
			if told[len(told)-1] <= before {
				t.Errorf("it stands still while %s", stage)
			}
		}
		if !slices.IsSorted(told) || slices.Max(told) >= 1 {
			t.Errorf("it goes %v", told)
		}
	})
}

func TestPresumedVerdictsMoveTheProgressBeforeAndAfterThePlayEnds(t *testing.T) {
	var told []float64
	m := Meter{Tell: func(fraction float64) { told = append(told, fraction) }}
	for step, stage := range []engine.Stage{engine.Playing, engine.Playing, engine.Judging, engine.Judging} {
		m.Presumed(float64(step) / 4)
		m.Advance(stage, 0)
		before := m.fraction
		m.Presumed(float64(step+1) / 4)
		m.Advance(stage, 0)
		if m.fraction <= before {
			t.Errorf("it stands still at %v while %s", before, stage)
		}
	}
	if !slices.IsSorted(told) || slices.Max(told) >= 1 {
		t.Errorf("it goes %v", told)
	}
}
