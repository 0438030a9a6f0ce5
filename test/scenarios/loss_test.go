package scenarios_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// Each resolver fetches once. All three tries are lost for 0.65³ of them: 549 of 2,000, give or take 20.
func TestAFetchFailsOnlyIfEveryTryIsLost(t *testing.T) {
	p := must.Have(plan.Parse("plan", withUsualFields(t, []byte("end: 1d\nsteps: []"))))
	people := must.Have(population.Parse("population.yaml",
		[]byte("groups: [{name: lossy, count: 2000, updates: manual, born: 1h, loss: 65%}]")))
	phases, _, err := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)).
		Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	if failing := phases[0].Causes["packet-loss"]; failing < 480 || failing > 620 {
		t.Errorf("%d of 2,000 fail, want about 549", failing)
	}
}
