package engine_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAProgramMayForgetAKeyBeforeTheFirstPublication(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 260d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 200d, publish: [B]}, {id: switch, at: 240d, sign: [B]}]
limits: {users_failing: 1%, except: [offline]}`)))
	const away = ", offline: [{at: 199d, for: 42d}]"
	for fields, want := range map[string]report.Decision{
		"knot" + away: report.Undecided, "knot": report.Go, "knot, born: 150d" + away: report.Go,
		"unbound" + away: report.Undecided, "unbound": report.Go, "unbound, born: 0s" + away: report.Go,
		"unbound, born: -200d" + away: report.NoGo,
	} {
		people := must.Have(population.Parse("people.yaml",
			[]byte("groups: [{name: isp, count: 1, anchors: [A, B], software: "+fields+"}]")))
		if got := report.Decisive(run(t, newJob(t, p, people, 1))).Decision; got != want {
			t.Errorf("with %s the decision is %v", fields, got)
		}
	}
}
