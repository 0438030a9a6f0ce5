package verdict_test

import (
	"testing"

	"halvard.example/rollcall/verdict"
)

func TestValidationThatStopsForWantOfAKeyIsBlamedOnThat(t *testing.T) {
	var blame verdict.Blame
	blame.Add(verdict.ValidationOff, 5) // It was set to.
	blame.Add(verdict.LostState, 10)
	blame.Add(verdict.Overload, 2)
	blame.Add(verdict.ValidationOff, 100)
	wanted := map[verdict.Cause]int64{verdict.LostState: 110, verdict.ValidationOff: 105, verdict.Overload: 2}
	for cause, want := range wanted {
		if got := blame.Seconds(cause); got != want {
			t.Errorf("%s is blamed for %d seconds, want %d", cause, got, want)
		}
	}
}
