package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestACandidateThatNeverRanLeavesThePhaseOpen(t *testing.T) {
	const planText = `
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%%, except: [%s]}
steps: [{id: look, at: 10d}]`
	people := must.Have(population.Parse("population.yaml", []byte(
		"groups: [{name: box, count: 9, updates: opaque, candidates: [{tcp: true}, {offline: [{at: 5d, for: 40d}]}]}]")))
	for except, want := range map[string]report.Decision{"": report.Undecided, "offline": report.Go} {
		p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, planText, except)))
		job := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1))
		phases, _, err := job.Run(t.Context(), engine.Options{Threads: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got := phases[1].Decision; got != want {
			t.Errorf("except [%s]: the decision is %s, want %s", except, got, want)
		}
	}
}
