package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

const eightBadHours = `
start: 2027-01-01
end: 8d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 96h, for: 8h, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 2d, publish: [B]}]
limits: {users_failing: 1%%, except: [offline]%s}`

func TestNoGoRestsOnAFetchThatNoClientAskedFor(t *testing.T) {
	testsize.Long(t)
	const brief = ", peak: 100%, after: 1h, for: 12h"
	const restart, inStep = "born: 4h, restarts: [{at: 90h}]", "software: dnsmasq, born: 4h"
	for _, c := range []struct {
		cache, clients, limits string
		mayGo                  bool
	}{
		{cache: restart, clients: inStep},
		{cache: "restarts: [{at: 90h}]", clients: "software: dnsmasq"},
		{cache: "born: 4h, restarts: [{every: 30d, offset: 90h}]", clients: inStep},
		{cache: "born: 4h, restarts: [{every: 1d, offset: 18h}]", clients: inStep},
		{cache: "born: 4h, installs: [{at: 90h, anchors: [A]}]", clients: inStep},
		{cache: "born: 4h, offline: [{at: 90h, for: 1m}]", clients: inStep},
		{cache: restart, clients: inStep + ", restarts: [{at: 89h}]"},
		{cache: restart, clients: inStep + ", restarts: [{at: 97h}]"},
		{cache: "born: 90h", clients: "software: dnsmasq, born: 97h"},
		{cache: "born: 90h", clients: "software: dnsmasq, born: 91h", mayGo: true},
		{cache: restart, clients: inStep + ", restarts: [{at: 90h}]", mayGo: true},
		{cache: restart, clients: inStep + ", restarts: [{at: 93h}]", mayGo: true},
		{cache: restart, clients: "software: resolved, validation: enforcing, born: 4h", mayGo: true},
		{cache: "born: 20h, restarts: [{at: 90h}]", clients: "software: dnsmasq, born: 20h", mayGo: true},
		{cache: restart, clients: inStep, limits: brief},
		{cache: "born: 4h, restarts: [{at: 90h}, {at: 105h}]", clients: inStep, limits: brief, mayGo: true},
		{cache: "restarts: [{at: 84h}]", clients: "software: unbound", mayGo: true},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, eightBadHours, c.limits)))
		for _, software := range []string{"knot", "unbound", "bind"} {
			people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, count: 1, users: 0, software: %s, validation: 'off', %s}
- {name: box, count: 20, upstream: isp, %s}`, software, c.cache, c.clients)))
			for seed := range uint64(2) {
				got := report.Decisive(run(t, newJob(t, p, people, seed)))
				if (got.Decision == report.Go) != c.mayGo {
					t.Errorf("%s, %+v, seed %d: %s. %s", software, c, seed, got.Decision, got.Reason())
				}
			}
		}
	}
}

func TestAPlainCacheKeepsABadSetForARaisedTTL(t *testing.T) {
	text := strings.NewReplacer("dnskey_ttl: 48h", "dnskey_ttl: 1h", "at: 2d,", "at: 4h, dnskey_ttl: 48h,").
		Replace(fmt.Sprintf(eightBadHours, ", peak: 100%, after: 1h, for: 12h"))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: isp, count: 1, users: 0, software: bind, validation: 'off', born: 5h, restarts: [{at: 90h}]}
- {name: box, count: 20, upstream: isp, software: dnsmasq, born: 5h}`)))
	for seed := range uint64(2) {
		job := newJob(t, must.Have(plan.Parse("plan", []byte(text))), people, seed)
		if report.Decisive(run(t, job)).Decision == report.Go {
			t.Errorf("seed %d is a go", seed)
		}
	}
}

func TestACacheWhoseValidationChangesIsReplayedWithItsInstalls(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2021-01-01
end: 330d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 3091h, for: 30h, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 129d, sign: [B]}, {id: revoke, at: 255d, revoke: [A]}]
limits: {users_failing: 1%}`)))
	people := must.Have(population.Parse("people.yaml", []byte(`groups:
- {name: cache, count: 1, users: 0, software: dnsmasq, validation: 'off', installs: [{at: 0d, anchors: [A, B]}],
   anchors: [A, B], settings_before: [{at: 3d, changed_by: 25d, software: bind}]}
- {name: mid, count: 1, users: 0, software: dnsmasq, validation: 'off', installs: [{at: 0d, anchors: [A, B]}],
   upstream: cache, restarts: [{at: 3104h}, {at: 301d}], offline: [{at: 371d, for: 5d}],
   settings_before: [{at: 3d, changed_by: 25d, validation: enforcing}]}
- {name: cl, count: 1, users: 10, software: bind, anchors: [A, B], upstream: mid}`)))
	for seed := range uint64(2) {
		if phases := run(t, newJob(t, p, people, seed)); !phases[3].Complete {
			t.Errorf("seed %d ends with %+v", seed, phases[3])
		}
	}
}
