package judge_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/verdict"
)

// Of 1,000 users, 10 may fail.
func TestANoGoRestsOnOverloadIfTheOtherCausesAreWithinTheLimits(t *testing.T) {
	for _, c := range []struct {
		stale int64
		cause verdict.Cause
		want  bool
	}{
		{10, verdict.Overload, true}, {10, verdict.UpstreamFailing, true},
		{11, verdict.Overload, false}, {10, verdict.PacketLoss, false},
	} {
		w := newWorld("2027-01-01", "10d", "12d", "20d", "{users_failing: 1%}")
		members := []member{
			failing(c.stale, failure(0, 20*input.Day, verdict.StaleAnchor)),
			failing(50, failure(0, 20*input.Day, c.cause)), failing(950 - c.stale),
		}
		if got := w.frames[1].RestsOnOverload(w.tally(1, members)); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
