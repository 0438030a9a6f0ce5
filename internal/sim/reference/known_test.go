package reference_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
)

// Exact timers gather the losers of lasting overload into clumps, which the solver's shares lack.
func TestRecordsOfLastingOverloadTooLargeToMeasureAgreeWithPlaying(t *testing.T) {
	c := named("a starved site spills, with fixed pauses")
	p, people := inputs{c.plan(), c.population()}.parse()
	job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
	job.NeverPlay()
	phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	var played harm
	played.add(play(t, job.Timeline(), job.Roster(), reference.Play{Seed: 1}).Records)
	var wrong error
	if got, want := float64(overloadSeconds(phases)), played.seconds[0]; got < want*3/4 {
		wrong = fmt.Errorf("the records have %.0f seconds of failure, and playing has %.0f", got, want)
	}
	known.Issue(t, wrong)
}
