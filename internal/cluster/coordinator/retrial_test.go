package coordinator_test

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A correction computes other verdicts for the same phases. The run must serve the last ones.
func TestAClusterCorrectsItsSharesLikeOneProcess(t *testing.T) {
	p := must(plan.Read("../../sim/engine/testdata/surplus-plan.yaml"))(t)
	pop := must(population.Read("../../sim/engine/testdata/surplus-population.yaml"))(t)
	job := must(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))(t)
	want, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	if storm := want[1]; storm.Decision != report.Go {
		t.Fatalf("it was not corrected: %s", storm.Reason())
	}
	c := newCluster(t, 3, 2)
	c.submit("surplus", p, pop, 1)
	run := c.finish("surplus")
	for i, phase := range run.Phases {
		if phase.Seal.Decision != want[i].Decision || phase.Seal.Digest != want[i].Digest {
			t.Errorf("phase %d is sealed as %+v, want %s", i, phase.Seal, want[i].Reason())
		}
	}
	uncorrected := must(reference.Rehearse(t.Context(), job.Timeline(), job.Roster()))(t)
	if c.differences(run, job, uncorrected) == "" {
		t.Error("the run has the records that failed the check")
	}
	corrected := must(overload.Decode(job.Timeline(), shares...))(t)
	records := must(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), corrected))(t)
	if diff := c.differences(run, job, records); diff != "" {
		t.Error(diff)
	}
}
