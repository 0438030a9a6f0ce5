package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
)

// A herd starts in one second, beside some others.
func TestAPeakThatIsMarkedExactIsThatOfThePlainScheduler(t *testing.T) {
	for name, c := range map[string]struct {
		others, capacity int
		exact            bool
	}{
		"everybody is counted":               {100, 50000, true},
		"a sample is counted":                {30000, 50000, false},
		"the busiest second has been played": {30000, 1000, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 3h
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {A: {algorithm: ED25519}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, udp_per_second: %d}]
steps: [{id: herd, at: 1h}, {id: after, at: 150m}]`, c.capacity)))
			people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: others, count: %d, software: powerdns}
- {name: herd, count: 3001, software: powerdns, born: 2h}`, c.others)))
			job := must.Have(newJob(t, p, people, 1).WithBudget(engine.PlayAll))
			terms := must.Have(job.Census(t.Context(), engine.Options{})).Terms
			plain := must.Have(reference.RehearseUnder(t.Context(), job.Timeline(), job.Roster(), terms))
			for i, phase := range run(t, job) {
				got, want := phase.Sites[0].UDP, plain.Loads[i][0].UDP.Peak
				if got.PeakExact && got.Peak != want || phase.Step == "herd" && (got.PeakExact != c.exact || got.Peak < 2500) {
					t.Errorf("in %s the peak is %d (exact: %t), and %d came", phase.Step, got.Peak, got.PeakExact, want)
				}
			}
		})
	}
}
