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

func TestAShortPlanIsLongEnoughOnlyIfEverybodyRestartsAfterItsLastChange(t *testing.T) {
	t.Parallel()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 30h
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: 1024}, K2: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, propagation: 1h, outages: [{from: 28h, for: 10s}]}]
steps: [{id: publish, at: 10h, publish: [K2]}]
limits: {users_failing: 1%}`)))
	for last, want := range map[string]report.Decision{
		"restarts: [{at: 12h}]":                 report.Go,
		"restarts: [{at: 10h30m}]":              report.Undecided,
		"restarts: [{at: 28h}]":                 report.Undecided,
		"restarts: [{at: 31h}]":                 report.Undecided,
		"restarts: [{at: 12h}], upstream: many": report.Undecided,

		"restarts: [{at: 12h}], offline: [{at: 11h, for: 1d}]": report.Undecided,
		"restarts: [{at: 12h}], offline: [{at: 11h, for: 2h}]": report.Go,
		"restarts: [{at: 12h}], offline: [{at: 13h, for: 1d}]": report.Go,
	} {
		text := "groups: [{name: many, count: 50, restarts: [{at: 18h}]}, {name: last, count: 1, " + last + "}]"
		people := must.Have(population.Parse("population.yaml", []byte(text)))
		phases, _, err := must.Have(engine.NewJob(p, people.Manifest, people.Chunks, 1)).
			Run(t.Context(), engine.Options{Threads: 1})
		if err != nil || phases[1].Decision != want {
			t.Errorf("with %s: %s (%v), want %s", last, phases[1].Decision, err, want)
		}
	}
}

func TestAStepThatAFaultHidesFromEverybodyIsNoGo(t *testing.T) {
	t.Parallel()
	const (
		during = "from: 59d, for: 9d"
		before = "from: 59d, for: 2d"
	)
	for _, c := range []struct {
		faults, site, anchors string
		want                  report.Decision
	}{
		{"{" + during + ", kind: signer-stopped}", "", "K1", report.Undecided},
		{"{" + during + ", kind: bad-signatures}", "", "K1", report.NoGo},
		{"{" + during + ", kind: bad-signatures}", "", "K1, K2", report.Undecided},
		{"", "frozen: [{" + during + "}]", "K1", report.Undecided},
		{"", "frozen: [{" + during + "}]}, {name: other", "K1, K2", report.Undecided},
		{"", "share: 0%, frozen: [{from: 30d, for: 90d}]}, {name: other", "K1, K2", report.Go},
		{"", "outages: [{" + during + "}]", "K1", report.NoGo},
		{"", "outages: [{" + during + "}]", "K1, K2", report.Undecided},
		{"{" + before + ", kind: signer-stopped}", "frozen: [{" + before + "}]", "K1", report.NoGo},
		{"{" + before + ", kind: signer-stopped}", "frozen: [{" + before + "}]", "K1, K2", report.Go},
		{"{from: 66d, for: 9d, kind: signer-stopped}", "outages: [{from: 66d, for: 9d}]", "K1, K2", report.Go},
	} {
		p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2030-01-01
end: 67d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}, faults: [%s]}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, %s}]
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 60d, sign: [K2]}]
limits: {users_failing: 1%%, except: [root-outage, bad-signatures]}`, c.faults, c.site)))
		people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil,
			"groups: [{name: fixed, count: 20, updates: manual, anchors: [%s], restarts: [{every: 1d}]}]", c.anchors)))
		if got := outcomeOf(t, p, people, 1).phases[2].Decision; got != c.want {
			t.Errorf("with %+v the switch is %s", c, got)
		}
	}
}
