package reference_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/report"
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

// In the first, the shares expect an overload that no lottery has. In the second, the records differ without any.
func TestANoGoThatIsNotPlayedHoldsInAPlay(t *testing.T) {
	for seed, phase := range map[uint64]int{7702851: 1, 7700291: 0} {
		c := newContest(t.Context(), generate(seed), 1)
		large := must.Have(engine.NewJob(c.job.Plan(), c.people.Manifest, c.people.Chunks, 1))
		large.NeverPlay()
		phases, _, err := large.Run(t.Context(), engine.Options{Threads: 1})
		if err != nil {
			t.Fatal(err)
		}
		var wrong error
		if phases[phase].Decision == report.NoGo && c.played[phase].Decision == report.Go {
			wrong = fmt.Errorf("in input %d, %s is a go when it is played", seed, phases[phase].Step)
		}
		known.Issue(t, wrong)
	}
}
