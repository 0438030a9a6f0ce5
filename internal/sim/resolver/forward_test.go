package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
)

const (
	forwardingPlan = `
start: 2027-01-01
end: %[2]dh
zone: {dnskey_ttl: %[1]s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A, B], sign: [A], published_since: {B: -60d}}
steps: [{id: switch, at: %[3]dh, sign: [B]}]
`
	// An outage above makes a forwarder fail from its next fetch, so the records show where each chain of expiries came out.
	forwardingGroups = `
profiles: {brief: {base: dnsmasq, max_ttl: %[1]s}, slow: {base: powerdns, max_ttl: 3595s}}
groups:
  - {name: top, count: 4, software: %[2]s, restarts: [{mean_gap: %[3]dh}], offline: [{mean_gap: %[3]dh, for: %[4]s}]}
  - {name: stale, count: 1, software: slow, anchors: [B], forwarding: pass}
  - {name: over-stale, count: 2, software: %[2]s, anchors: [A, B], upstream: stale}
  - {name: under-stale, count: 4, software: %[2]s, upstream: over-stale}
  - {name: middle, count: 8, software: %[2]s, upstream: top, restarts: [{mean_gap: %[3]dh}]}
  - {name: low, count: 12, software: %[2]s, upstream: middle}
  - {name: near, count: 12, software: %[2]s, upstream: top}
  - {name: far, count: 24, software: %[2]s, upstream: low}
  - {name: patchy, count: 12, software: %[2]s, upstream: top, loss: {uniform: [20%%, 50%%]}}
  - {name: patchy-below, count: 12, software: %[2]s, upstream: middle, loss: {uniform: [20%%, 50%%]}}
  - {name: wrong-clock, count: 8, software: %[2]s, upstream: middle, clock_offset: {uniform: [-30d, 30d]}}
  - {name: lossy, count: 2, software: %[2]s, upstream: middle, loss: {uniform: [70%%, 90%%]}}
`
	anySoftware = `{mix: [{share: 30%, value: unbound}, {share: 30%, value: bind}, {share: 20%, value: dnsmasq}, {share: 20%, value: brief}]}`
)

func TestChainsOfForwardersEqualThePlainScheduler(t *testing.T) {
	for _, c := range []struct {
		ttl, briefTTL string
		hours         int
	}{{"1m", "25s", 30}, {"20m", "7m", 300}, {"1h", "25m", 600}, {"6h", "2h", 1000}, {"48h", "2h", 1200}} {
		t.Run(c.ttl, func(t *testing.T) {
			t.Parallel()
			p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, forwardingPlan, c.ttl, c.hours, c.hours*9/10)))
			people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil, forwardingGroups, c.briefTTL, anySoftware, c.hours/4, c.ttl)))
			for seed := range uint64(2) {
				compareRecords(t, must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed)))
			}
		})
	}
}

func compareRecords(t *testing.T, job *engine.Job) {
	t.Helper()
	_, cutoffs, err := job.Run(t.Context(), engine.Options{Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	want := must.Have(reference.Rehearse(job.Timeline(), job.Roster())).Records
	for phase := range job.Phases() {
		for i, got := range must.Have(job.Records(0, must.Have(job.Block(t.Context(), cutoffs, phase, 0)))) {
			if got != want[i][phase] {
				t.Fatalf("resolver %d in phase %d: the engine gives %+v, the plain scheduler %+v", i, phase, got, want[i][phase])
			}
		}
	}
}
