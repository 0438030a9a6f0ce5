package engine_test

import (
	"encoding/json"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// A long plan plays like resolvers together, and a short one plays them as they come.
func TestTheOrderOfPlayChangesNoRecordOrDigest(t *testing.T) {
	t.Parallel()
	pop := must.Have(population.Parse("population.yaml", []byte(`groups:
  - {name: cache, count: 2, software: bind}
  - {name: clients, count: 8, upstream: cache, software: unbound}
  - name: varied
    count: 120
    owner: {zipf: {among: 50, exponent: 1.3}}
    users: {zipf: {total: 100000, exponent: 1.1}}
    software: {mix: [{share: 50%, value: unbound}, {share: 30%, value: bind}, {share: 20%, value: knot}]}
    state: {mix: [{share: 80%, value: kept}, {share: 20%, value: lost}]}
    restarts: [{mean_gap: 60d}]`)))
	jobOf := func(steps int) *engine.Job {
		p := must.Have(plan.Read("../../../bench/cases/many-steps/plan.yaml"))
		p.Steps, p.End = p.Steps[:steps], p.Steps[steps].At
		return newJob(t, p, pop, 1)
	}
	short, long := jobOf(12), jobOf(18)
	compareWithPlain(t, long)

	want, _, _ := rehearse(t, short, 0)
	got, _, _ := rehearse(t, long, 0)
	compared := 0
	for phase := range want {
		if short.PhaseKey(phase) != long.PhaseKey(phase) {
			continue
		}
		compared++
		a, b := must.Have(json.Marshal(want[phase])), must.Have(json.Marshal(got[phase]))
		if diff := cmp.Diff(string(a), string(b)); diff != "" {
			t.Errorf("phase %d (-short +long):\n%s", phase, diff)
		}
	}
	if compared < 8 {
		t.Errorf("the plans share only %d phases", compared)
	}
}
