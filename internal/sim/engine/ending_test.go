package engine_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAShortPlanIsLongEnoughOnlyIfEverybodyRestartsAfterItsLastChange(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 30h
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: 1024}, K2: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, propagation: 1h}]
steps: [{id: publish, at: 10h, publish: [K2]}]
limits: {users_failing: 1%}`)))
	for last, want := range map[string]report.Decision{
		"restarts: [{at: 12h}]":                 report.Go,
		"restarts: [{at: 10h30m}]":              report.Undecided,
		"restarts: [{at: 31h}]":                 report.Undecided,
		"restarts: [{at: 12h}], upstream: many": report.Undecided,
	} {
		text := "groups: [{name: many, count: 50, restarts: [{every: 6h}]}, {name: last, count: 1, " + last + "}]"
		people := must.Have(population.Parse("population.yaml", []byte(text)))
		phases, _, err := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)).
			Run(t.Context(), engine.Options{Threads: 1})
		if err != nil || phases[1].Decision != want {
			t.Errorf("with %s: %s (%v), want %s", last, phases[1].Decision, err, want)
		}
	}
}
