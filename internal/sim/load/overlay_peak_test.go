package load_test

import (
	"testing"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/report"
)

func TestAPeakIsSetAgainstTheCapacityOfItsMoment(t *testing.T) {
	counted := report.Load{Peak: 3000, Capacity: new(int64(500)), WhenNeeded: &report.Moment{Capacity: new(int64(9000))}}
	for _, played := range []report.Load{{Peak: 1}, {Peak: 600, OverloadedSeconds: 2}} {
		if got := load.Overlay(counted, played, nil); got.Peak != 3000 || *got.CapacityWhenNeeded() != 9000 {
			t.Errorf("with %+v: got %+v", played, got)
		}
	}
}
