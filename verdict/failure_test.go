package verdict_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

func TestLimitsCanExceptEveryCauseOfFailure(t *testing.T) {
	for cause := range verdict.Causes {
		want := cause.IsFailure() || cause == verdict.Offline
		if slices.Contains(plan.Exceptable, cause.String()) != want {
			t.Errorf("plan.Exceptable should hold %q: %v", cause, want)
		}
	}
}
