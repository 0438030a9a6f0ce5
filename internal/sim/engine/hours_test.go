package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestNoGoRestsOnTheHourOfOneResolversFetch(t *testing.T) {
	const (
		fault   = ", faults: [{from: 20d, for: 3h, kind: bad-signatures}]"
		backOut = ", {id: switch, at: 40d, sign: [B]}, {id: back, at: 40d3h, sign: [A]}"
		large   = "{name: isp, count: 1, users: 1000, software: powerdns}"
		clients = ", {name: box, count: 1000, software: powerdns, upstream: isp}"
	)
	for _, c := range []struct {
		zone, steps, limits, groups string
		mayGo                       bool
	}{
		{zone: fault, limits: "1%", groups: large},
		{steps: backOut, limits: "1%", groups: large},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, users: 0, software: powerdns}" + clients},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, users: 0, validation: 'off'}" + clients},
		{zone: fault, limits: "1%, except: [bad-signatures]", groups: large, mayGo: true},
		{zone: fault, limits: "1%, peak: 100%, for: 1d", groups: large, mayGo: true},
		{zone: fault, limits: "30%", groups: "{name: box, count: 1000, software: powerdns}", mayGo: true},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 50d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}%s]
limits: {users_failing: %s}`, c.zone, c.steps, c.limits)))
		people := must.Have(population.Parse("people.yaml", []byte("groups: ["+c.groups+"]")))
		for seed := range uint64(6) {
			decisive := report.Decisive(run(t, newJob(t, p, people, seed)))
			if (decisive.Decision == report.Go) != c.mayGo ||
				decisive.Decision == report.Undecided && !strings.Contains(decisive.Reason(), "isp-1") {
				t.Errorf("%+v, seed %d: %s. %s", c, seed, decisive.Decision, decisive.Reason())
			}
		}
	}
}
