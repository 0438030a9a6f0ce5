package engine_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAnEstimateFromTheJobsOwnSharesIsExact(t *testing.T) {
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		want, shares, err := newJob(t, p, pop, seed).Run(t.Context(), engine.Options{Threads: 1})
		if err != nil {
			t.Fatal(err)
		}
		got, err := newJob(t, p, pop, seed).Estimate(t.Context(), shares)
		if err != nil {
			t.Fatal(err)
		}
		ofLoad := cmpopts.IgnoreFields(report.Phase{}, "Digest", "Sites", "Decision", "Unconfirmed", "Stressed", "Played")
		if diff := cmp.Diff(want, got, ofLoad); diff != "" {
			t.Error(diff)
		}
	})
}
