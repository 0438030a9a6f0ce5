package report_test

import (
	"testing"
	"time"

	"halvard.example/rollcall/report"
)

func TestALagGivesWayOnlyToEvidenceAsGood(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 3, n, 0, 0, 0, 0, time.UTC) }
	both := []string{"K1", "K2"}
	lag := &report.Signals{Day: day(10), Sources: 100, Keys: both, Lagging: both[1:]}
	for name, c := range map[string]struct {
		next report.Signals
		lags bool
	}{
		"later, half as many": {report.Signals{Day: day(11), Sources: 50, Keys: both}, false},
		"the same day":        {report.Signals{Day: day(10), Sources: 100, Keys: both}, false},
		"earlier":             {report.Signals{Day: day(9), Sources: 500, Keys: both}, true},
		"too few":             {report.Signals{Day: day(11), Sources: 49, Keys: both}, true},
		"another key":         {report.Signals{Day: day(11), Sources: 100, Keys: both[:1]}, true},
	} {
		if lag.Then(c.next).Lags() != c.lags {
			t.Errorf("%s: want a lag %v", name, c.lags)
		}
	}
	if few := (&report.Signals{Day: day(11), Sources: 3, Keys: both}); !few.Then(*lag).Lags() {
		t.Error("a few good signals hide a lag that is saved after them")
	}
}
