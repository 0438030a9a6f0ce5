package engine_test

import (
	"errors"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var errIsAGo = errors.New("the run is a go")

func expectFalseGo(t *testing.T, faults, steps, fields string) {
	t.Helper()
	p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 260d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 200d, publish: [B]}, %s]
limits: {users_failing: 1%%, except: [offline]}`, faults, steps)))
	people := must.Have(population.Parse("people.yaml", []byte("groups: [{name: isp, count: 1, "+fields+"}]")))
	var wrong error
	if report.Decisive(run(t, newJob(t, p, people, 1))).Decision == report.Go {
		wrong = errIsAGo
	}
	known.Issue(t, wrong, errIsAGo)
}

func TestAKnotMayForgetAKeyBeforeTheFirstPublication(t *testing.T) {
	expectFalseGo(t, "", "{id: switch, at: 240d, sign: [B]}",
		"software: knot, anchors: [A, B], offline: [{at: 199d, for: 42d}]")
}
