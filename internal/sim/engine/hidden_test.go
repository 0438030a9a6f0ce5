package engine_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A harm is something that fails resolvers with fixed anchors, which may forward to a cache.
type harm struct{ zsk, sites, step, cache, client string }

// decision returns that of a plan with the harm, in which the resolvers have a fault whose cause is excepted.
func (h harm) decision(t *testing.T, except, fault string) report.Decision {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: %s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: ED25519}}
initial: {publish: [A, B], sign: [A, B]}
sites: [%s]
limits: {users_failing: 1%%, except: [%s]}
steps: [{id: look, at: 1d, %s}]`, cmp.Or(h.zsk, "{algorithm: RSASHA256}"), cmp.Or(h.sites, "{name: a}"), except, h.step)))
	people := must.Have(population.Parse("population.yaml", fmt.Appendf(nil, `
profiles: {box: {base: bind, algorithms: [RSASHA256]}}
groups:
  - {name: cache, count: 1, users: 0, software: powerdns, %s}
  - {name: box, count: 9, software: box, updates: manual, %s, %s}`, h.cache, fault, h.client)))
	return run(t, newJob(t, p, people, 1))[1].Decision
}

const (
	// From day 10 a denial has 1,317 bytes, and the key set fewer than 1,232.
	largeDenials = "[{algorithm: RSASHA256}, {algorithm: ED25519, from: 10d}]"
	tcpOutage    = "{name: a, outages: [{from: 20d, for: 5d, transport: tcp}]}"
	frozenSite   = "{name: a, frozen: [{from: 2d, for: 30d}]}, {name: b}"
	forwards     = "upstream: cache"
)

// ownFaults has a fault for each cause, and one that is none.
var ownFaults = map[string]string{
	"offline":         "users: 1",
	"clock-error":     "clock_offset: 400d",
	"packet-loss":     "loss: 100%",
	"stale-anchor":    "anchors: [other]",
	"read-only-state": "state: read-only, restarts: [{every: 7d, offset: 1h}]",
}

func TestNoExceptedFaultHidesAHarmFromOutside(t *testing.T) {
	for _, h := range []harm{
		{zsk: largeDenials, sites: tcpOutage},
		{zsk: largeDenials, sites: tcpOutage + ", {name: b}", client: "site: a"},
		{zsk: largeDenials, sites: "{name: a, tcp_per_second: 0}"},
		{zsk: largeDenials, sites: tcpOutage, client: forwards},
		{zsk: largeDenials, cache: "tcp: false", client: forwards},
		{zsk: largeDenials, client: forwards + ", edns: 4096, tcp: false"},
		{zsk: "{algorithm: RSASHA256, signs_key_set: true}", sites: tcpOutage},
		{zsk: "{algorithm: RSASHA256, signs_key_set: true}", client: forwards + ", edns: 4096, tcp: false"},
		{zsk: "{algorithm: RSASHA256, rolls: [20d]}", sites: "{name: a, frozen: [{from: 2d, for: 19d}]}, {name: b}"},
		{sites: "{name: a, outages: [{from: 20d, for: 5d}]}"},
		{sites: frozenSite, client: "site: a"},
		{cache: "offline: [{at: 20d, for: 5d}]", client: forwards},
		{step: "remove: [A]"},
	} {
		for cause, fault := range ownFaults {
			if got := h.decision(t, cause, fault); got == report.Go {
				t.Errorf("%+v, with %s: the decision is go", h, fault)
			}
		}
	}
}

func TestNoExceptedFaultMakesAHarmOfWhatIsNone(t *testing.T) {
	for _, h := range []harm{
		{zsk: largeDenials},
		{zsk: largeDenials, client: forwards},
		{sites: tcpOutage},
		{zsk: largeDenials, sites: tcpOutage + ", {name: b}"},
		{zsk: largeDenials, sites: "{name: a, tcp_per_second: 0, max_reply: 1400}", client: "edns: 1400"},
		{zsk: "{algorithm: RSASHA256, rolls: [20d]}"},
		{sites: "{name: a, outages: [{from: 20d, for: 5d}]}, {name: b}"},
		{sites: frozenSite, client: "site: b"},
	} {
		for cause, fault := range ownFaults {
			if got := h.decision(t, cause, fault); got != report.Go {
				t.Errorf("%+v, with %s: the decision is %s", h, fault, got)
			}
		}
	}
}

func TestAnExceptedOutageOfACacheHidesNoFaultOfThatCache(t *testing.T) {
	h := harm{cache: "anchors: [other], forwarding: strict", client: forwards}
	if got := h.decision(t, "upstream-down", "users: 1"); got != report.NoGo {
		t.Fatalf("while the cache is on, the decision is %s", got)
	}
	h.cache += ", offline: [{at: 0d, for: 40d}]"
	var wrong error
	if h.decision(t, "upstream-down", "users: 1") == report.Go {
		wrong = errors.New("the decision is go, although the cache would fail its clients if it were on")
	}
	known.Issue(t, wrong)
}
