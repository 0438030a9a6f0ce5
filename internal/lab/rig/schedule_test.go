package rig

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

func TestScheduleStopsAtEventsAndLooksCloselyAfterThem(t *testing.T) {
	const step, restart, end = 10*day + 7, 20*day + 11, 40 * day
	s := newSchedule(&Trial{
		Timeline: &keyset.Timeline{
			Sets:   []keyset.KeySet{{TTL: 2 * day}},
			Phases: []keyset.Phase{{Span: keyset.Span{From: 0, To: step}}, {Span: keyset.Span{From: step, To: end}}},
			End:    end,
		},
		Links: []Link{{Behaviour: population.Behaviour{Restarts: population.Restarts{Times: []int64{restart}}}}},
	})
	var stops []int64
	for at := -warmUp; at < end; at = s.next(at) {
		stops = append(stops, at)
	}
	for _, event := range []int64{0, step - lastLook, step, restart, end - lastLook} {
		if !slices.Contains(stops, event) {
			t.Errorf("the clock does not stop at second %d", event)
		}
	}
	for i, at := range stops[:len(stops)-1] {
		longest := 3 * hour
		if at >= step && at <= step+2*day || at >= restart && at <= restart+2*day {
			longest = FineStep
		}
		if gap := stops[i+1] - at; gap <= 0 || gap > longest {
			t.Errorf("the step from second %d takes %d seconds", at, gap)
		}
	}
	if int64(len(stops)) > end/hour/2 {
		t.Errorf("%d stops are hardly fewer than one an hour", len(stops))
	}
}
