package engine_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

func TestWhatAnotherJobOfThePlanHasLearnedChangesNoRecord(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	p := must.Have(plan.Read("../../../examples/textbook/plan.yaml"))
	fleet := func(more string) *population.Population {
		return must.Have(population.Parse("population.yaml", []byte(`groups:
  - {name: cache, count: 3, software: unbound, offline: [{mean_gap: 60d, for: 2d}]}
  - {name: router, count: 60, software: bind, upstream: cache, `+more+`}
  - {name: office, count: 60, software: unbound, `+more+`}`)))
	}
	earlier := newJob(t, p, fleet("restarts: [{mean_gap: 20d}]"), 1)
	rehearse(t, earlier, 0)
	job := newJob(t, p, fleet("restarts: [{mean_gap: 50d}], offline: [{mean_gap: 90d, for: 40d}]"), 2)
	if !job.SharesRootWith(earlier) {
		t.Fatal("two jobs of one plan have a root each")
	}
	compareWithPlain(t, job)

	longer := *p
	longer.End++
	if newJob(t, &longer, fleet("users: 1"), 1).SharesRootWith(job) {
		t.Error("jobs of two plans share a root")
	}
}
