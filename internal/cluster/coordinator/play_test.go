package coordinator_test

import (
	"testing"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// The site is short of capacity, so the go stands only once the leader has played every query.
func TestAClusterPlaysEveryQueryLikeOneProcess(t *testing.T) {
	p := must(plan.Read("../../sim/engine/testdata/surplus-plan.yaml"))(t)
	pop := must(population.Read("../../sim/engine/testdata/surplus-population.yaml"))(t)
	job := must(engine.NewJob(p, pop.Manifest, pop.Chunks, 1))(t)
	want, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	if storm := want[1]; storm.Decision != report.Go || storm.Played == nil {
		t.Fatalf("it is no played go: %s", storm.Reason())
	}
	c := newCluster(t, 3, 2)
	c.submit("surplus", p, pop, 1)
	run := c.finish("surplus")
	for i, phase := range run.Phases {
		if phase.Seal.Decision != want[i].Decision || phase.Seal.Digest != want[i].Digest {
			t.Errorf("phase %d is sealed as %+v, want %s", i, phase.Seal, want[i].Reason())
		}
	}
	records := must(reference.Rehearse(t.Context(), job.Timeline(), job.Roster()))(t)
	if diff := c.differences(run, job, records); diff != "" {
		t.Error(diff)
	}
}
