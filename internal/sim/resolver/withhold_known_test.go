package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
)

// With all evidence the first three fail, and each has an anchor_refresh. The others are unknown.
func TestRareLivesGetNoBetterVerdictFromLessEvidence(t *testing.T) {
	for _, seed := range []uint64{900768, 901182, 901733, 902712, 902910} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			known.Issue(t, withholdLives(t, seed, new(0), new(0)), errBetterVerdict)
		})
	}
}
