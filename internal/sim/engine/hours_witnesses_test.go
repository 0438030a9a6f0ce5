package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Ten of 500 clients are ready 20 hours after a change in which no learned key takes over.
func TestNoGoRestsOnTheHourAtWhichACacheHandsOnAnyChange(t *testing.T) {
	for name, c := range map[string]struct{ initial, step, few, mend string }{
		"a double signature ends": {"[A, B]", "sign: [B]", "anchors: [A]", "add_keys: [B]"},
		"the set grows":           {"[A]", "publish: [B]", "tcp: false, edns: 1100", "tcp: true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: %[1]s, sign: %[1]s}
steps: [{id: change, at: 10d, %s}]
limits: {users_failing: 1%%, peak: 1%%}`, c.initial, c.step)))
			for ready, mayGo := range map[string]bool{"10d20h": false, "9d": true} {
				people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `
groups:
- {name: isp, count: 1, users: 0, software: bind, updates: manual}
- {name: rest, count: 490, software: powerdns, upstream: isp}
- {name: few, count: 10, software: powerdns, upstream: isp, %s}
mends: [{owners: [few], from: %s, %s}]`, c.few, ready, c.mend)))
				seen := map[report.Decision]int{}
				for seed := range uint64(8) {
					seen[run(t, newJob(t, p, people, seed))[1].Decision]++
				}
				if mayGo && seen[report.Go] < 8 || !mayGo && (seen[report.Go] > 0 || seen[report.NoGo] == 0) {
					t.Errorf("if they are ready at %s, the seeds give %v", ready, seen)
				}
			}
		})
	}
}

// Each cache forwards to all four of the tier above, so 4^24 paths lead from a client to the root.
func TestTheCheckOfLuckVisitsEachCacheOnce(t *testing.T) {
	groups := "groups:\n- {name: t0, count: 4}\n"
	for tier := range 24 {
		groups += fmt.Sprintf("- {name: t%d, count: 4, upstream: [t%[2]d-1, t%[2]d-2, t%[2]d-3, t%[2]d-4]}\n", tier+1, tier)
	}
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 5d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%}`)))
	people := must.Have(population.Parse("people.yaml", []byte(groups)))
	thin := run(t, newJob(t, p, people, 1))[0]
	if thin.MarginNeeded == 0 || thin.Validates != 100 {
		t.Fatalf("%d validate. %s", thin.Validates, thin.Reason())
	}
	p.Limits.UsersFailingPPB = min(thin.MarginNeeded, 100) * 10_000_000
	if wide := run(t, newJob(t, p, people, 1))[0]; wide.Decision != report.Go {
		t.Error(wide.Reason())
	}
}
