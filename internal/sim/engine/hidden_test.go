package engine_test

import (
	"cmp"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A harm is something that fails resolvers with fixed anchors, which may forward to a cache.
type harm struct{ zsk, sites, step, cache, software, client string }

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
profiles:
  box: {base: bind, algorithms: [RSASHA256]}
  hasty: {base: bind, algorithms: [RSASHA256], waits_for_tcp: false}
groups:
  - {name: cache, count: 1, users: 0, software: powerdns, %s}
  - {name: box, count: 9, %s, %s, %s}`,
		h.cache, cmp.Or(h.software, "software: box, updates: manual"), fault, h.client)))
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
	t.Parallel()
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
	t.Parallel()
	for _, h := range []harm{
		{zsk: largeDenials},
		{zsk: largeDenials, client: forwards},
		{sites: tcpOutage},
		{zsk: largeDenials, sites: tcpOutage + ", {name: b}", client: "site: b"},
		{zsk: largeDenials, sites: tcpOutage + ", {name: b}", software: "software: hasty, updates: manual"},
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

func TestNoExceptedFaultSettlesWhetherADenialHangs(t *testing.T) {
	h := harm{zsk: largeDenials, sites: tcpOutage + ", {name: b}"}
	for cause, fault := range ownFaults {
		if got := h.decision(t, cause, fault); got != report.Undecided {
			t.Errorf("with %s, the decision is %s", fault, got)
		}
	}
}

func TestAnExceptedOutageOfACacheHidesNoFaultOfThatCache(t *testing.T) {
	h := harm{cache: "anchors: [other], forwarding: strict", client: forwards}
	if got := h.decision(t, "upstream-down", "users: 1"); got != report.NoGo {
		t.Fatalf("while the cache is on, the decision is %s", got)
	}
	h.cache += ", offline: [{at: 0d, for: 40d}]"
	if got := h.decision(t, "upstream-down", "users: 1"); got != report.NoGo {
		t.Errorf("while the cache is off, the decision is %s", got)
	}
}

func TestNoExceptedSilenceHidesAFaultThatAReplyWouldShow(t *testing.T) {
	t.Parallel()
	const off = "offline: [{at: 0d, for: 40d}]"
	for cause, h := range map[string]harm{
		"root-outage":      {sites: "{name: a}, {name: b, outages: [{from: 2d, for: 50d}]}", client: "site: b"},
		"upstream-down":    {cache: off, client: forwards},
		"upstream-failing": {cache: "loss: 100%", client: forwards},
		"packet-loss":      {client: "loss: 100%"},
		"offline":          {client: off},
	} {
		h.software = "software: unbound"
		if got := h.decision(t, cause, "read_only_from: 20d"); got != report.NoGo {
			t.Errorf("with %s and a read-only disk, the decision is %s", cause, got)
		}
		if got := h.decision(t, cause, "users: 1"); got != report.Go {
			t.Errorf("with %s alone, the decision is %s", cause, got)
		}
	}
}

func TestADiskTurnsReadOnlyEvenIfTheStateIsLost(t *testing.T) {
	h := harm{software: "software: unbound", client: "state: lost"}
	if got := h.decision(t, "", "read_only_from: 20d"); got != report.NoGo {
		t.Errorf("the decision is %s", got)
	}
	h.client = "state: {mix: [{share: 99.9999%, value: lost}, {share: 0.0001%, value: read-only}]}"
	if got := h.decision(t, "", "read_only_from: 20d"); got != report.Go {
		t.Errorf("where the date is for others of the group, the decision is %s", got)
	}
}

func TestAPopulationWithoutUsersIsUndecided(t *testing.T) {
	if got := (harm{}).decision(t, "", "users: 0"); got != report.Undecided {
		t.Errorf("the decision is %s", got)
	}
}

func TestASiteThatIsOutSparesNobodyBadData(t *testing.T) {
	h := harm{
		zsk:   "{algorithm: RSASHA256}, faults: [{from: 10d, for: 2d, kind: bad-data-signatures}]",
		sites: "{name: a}, {name: b, outages: [{from: 9d, for: 4d}], frozen: [{from: 9d, for: 4d}]}",
	}
	if got := h.decision(t, "", "users: 1"); got != report.NoGo {
		t.Errorf("the decision is %s", got)
	}
}
