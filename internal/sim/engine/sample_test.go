package engine_test

import (
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

// The sample only saves time, so this test counts the passes too.
func TestFrequentRestartsTakeOnePass(t *testing.T) {
	for name, restarts := range map[string]string{
		"an even load that fills the usual columns": "{mean_gap: 6h}",
		"a spike above it":                          "{mean_gap: 6h}, {at: {uniform: [101d, 101d10s]}}",
		"a schedule":                                "{every: 1h, offset: {uniform: [0h, 1h]}}, {at: 101d}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := must.Have(plan.Parse("plan.yaml", must.Have(os.ReadFile("../../../examples/textbook/plan.yaml"))))
			groups := "groups: [{name: fleet, count: 8000, software: unbound, restarts: [" + restarts + "]}]"
			pop := must.Have(population.Parse("population.yaml", []byte(groups)))
			want, _, _ := rehearse(t, newJob(t, p, pop, 1), 0, nil)

			job := newJob(t, p, pop, 1)
			job.TreatAsLarge()
			got, _, _ := rehearse(t, job, 0, nil)
			if diff := cmp.Diff(want, got); diff != "" {
				t.Errorf("(-without a sample +with one):\n%s", diff)
			}
			if rounds := roundsOf(t, job); slices.Contains(rounds, "survey") {
				t.Errorf("the rounds were %q, want no survey after the verdicts", rounds)
			}
		})
	}
}
