package reference_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/reference"
)

// Exact timers gather the losers of lasting overload into clumps, which the shares lack.
func TestRecordsOfLastingOverloadWithExactTimersAgreeWithPlaying(t *testing.T) {
	timeline, roster := named("a starved site spills, with fixed pauses").bind(t, 1)
	var rule, played harm
	rule.add(must.Have(reference.Rehearse(t.Context(), timeline, roster)).Records)
	played.add(play(t, timeline, roster, reference.Play{Seed: 1}).Records)
	var wrong error
	if got, want := rule.seconds[0], played.seconds[0]; got < want*3/4 {
		wrong = fmt.Errorf("the records have %.0f seconds of failure, and playing has %.0f", got, want)
	}
	known.Issue(t, wrong)
}
