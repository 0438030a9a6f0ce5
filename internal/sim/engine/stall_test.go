package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestOnlyAHoldDownFromAfterAStallLiftsIt(t *testing.T) {
	const planText = `
start: 2027-02-05
end: 2027-03-24
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 4d, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A, B], sign: [A], published_since: {B: 2027-01-21}}
limits: {users_failing: 1%%}
steps: [{id: switch, at: 2027-03-12, sign: [B]}]`
	const bad = "{from: 2027-01-25, for: 3d, kind: bad-signatures}"
	for _, c := range []struct {
		faults, pendingSince string
		want                 report.Decision
	}{
		{"", "2027-01-23", report.Go},
		{bad, "2027-01-23", report.NoGo},
		{bad, "2027-01-29", report.Go},
		{bad + ", {from: 2027-01-31, for: 2d, kind: bad-signatures}", "2027-01-29", report.NoGo},
	} {
		p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, planText, c.faults)))
		for _, seen := range []string{"2027-02-03", "2027-02-10"} {
			people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil,
				"groups: [{name: all, count: 8, software: bind, born: 2026-06-01, read_only_from: 2027-01-24,"+
					" observed_at: %s, learned: [A, {key: B, pending_since: %s}]}]", seen, c.pendingSince)))
			if got := run(t, newJob(t, p, people, 1))[1].Decision; got != c.want {
				t.Errorf("%+v, seen on %s: the decision is %s", c, seen, got)
			}
		}
	}
}
