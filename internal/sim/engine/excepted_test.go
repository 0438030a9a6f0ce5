package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// decisionExcepting returns that for the switch, with one cache and nine other resolvers.
func decisionExcepting(t *testing.T, causes, cache, client string) report.Decision {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 80d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%, except: [`+causes+`]}
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 60d, sign: [B]}]`)))
	if !strings.Contains(client, "software") {
		client += ", software: dnsmasq"
	}
	text := fmt.Sprintf("groups: [{name: cache, count: 1, users: 0, software: unbound, %s}, {name: home, count: 9, %s}]",
		cache, client)
	return run(t, newJob(t, p, must.Have(population.Parse("population.yaml", []byte(text))), 1))[2].Decision
}

func TestAnExceptedCauseHidesNoOther(t *testing.T) {
	const off, opaque = `upstream: cache, validation: "off"`, "updates: opaque"
	for _, c := range []struct {
		cache, client string
		want          report.Decision
	}{
		{"updates: automatic", off, report.Go},
		{"updates: manual", off, report.NoGo},
		{opaque, off, report.Undecided},
		{opaque, "upstream: cache, validation: permissive, anchors: [other]", report.Undecided},
		{opaque, off + ", updates: opaque, candidates: [{tcp: true}, {tcp: false}]", report.Undecided},
		{"updates: manual, anchors: [A, B], observed_at: 70d", off, report.Undecided},
		{opaque, off + ", software: unbound, forward_first: true", report.Undecided},
		{opaque, off + ", software: bind, forward_first: true", report.Go},
		{opaque, `validation: "off"`, report.Go},
		{opaque, `validation: "off", loss: 100%`, report.NoGo},
	} {
		if got := decisionExcepting(t, "validation-off, stale-anchor", c.cache, c.client); got != c.want {
			t.Errorf("%+v: the decision is %s", c, got)
		}
	}
}

func TestAnExceptedCacheHidesNoFaultOfItsClients(t *testing.T) {
	t.Parallel()
	const failing, stale, sound = "upstream-failing", "updates: manual", "upstream: cache, anchors: [A, B]"
	const off = "offline: [{at: 59d, for: 30d}]"
	for _, c := range []struct {
		except, cache, client string
		want                  report.Decision
	}{
		{failing, stale, sound, report.Go},
		{failing, stale, "upstream: cache, software: knot", report.Go},
		{failing, stale, "upstream: cache", report.NoGo},
		{"upstream-down", off, sound, report.Go},
		{"upstream-down", off, "upstream: cache", report.NoGo},
		{"upstream-down, missed-sightings", off, "upstream: cache, software: unbound, born: 45d", report.NoGo},
		{"upstream-down, late-start", off, "upstream: cache, software: unbound, born: 45d", report.Go},
		{failing + ", stale-anchor", stale, "upstream: cache", report.Go},
		{failing, stale, "upstream: cache, software: knot, state: lost, restarts: [{at: 65d}]", report.NoGo},
		{failing, stale, "upstream: cache, installs: [{at: 61d, anchors: [A, B]}]", report.NoGo},
		{failing, stale, sound + ", observed_at: 79d", report.Undecided},
		{failing, stale, "upstream: cache, updates: opaque, candidates: [{anchors: [A, B]}, {anchors: [A]}]",
			report.Undecided},
	} {
		if got := decisionExcepting(t, c.except, c.cache, c.client); got != c.want {
			t.Errorf("%+v: the decision is %s", c, got)
		}
	}
}

func TestAnExceptedFaultOfAResolverHidesNoOtherOfItsOwn(t *testing.T) {
	const ahead, small = "clock_offset: 400d", "tcp: false, edns: 512"
	const learns = ", software: unbound"
	for _, c := range []struct {
		except, client string
		want           report.Decision
	}{
		{"clock-error", ahead + ", anchors: [A, B]", report.Go},
		{"clock-error", ahead, report.NoGo},
		{"clock-error, stale-anchor", ahead, report.Go},
		{"clock-error", ahead + ", anchors: [A, B], observed_at: 79d", report.Undecided},
		{"response-too-large", small + ", anchors: [A, B]", report.Go},
		{"response-too-large", small, report.NoGo},
		{"response-too-large", small + ", anchors: [A, B], " + ahead, report.NoGo},
		{"response-too-large, clock-error", small + ", " + ahead, report.NoGo},
		{"packet-loss", "loss: 100%, anchors: [A, B]", report.Go},
		{"packet-loss", "loss: 100%", report.NoGo},
		// A key that only the excepted fault kept from it is no cause by itself.
		{"clock-error", ahead + learns, report.Go},
		{"packet-loss", "loss: 100%" + learns, report.Go},
		{"clock-error", ahead + learns + ", born: 15d", report.Go},
		{"clock-error", ahead + learns + ", born: 45d", report.NoGo},
		{"clock-error", ahead + learns + ", offline: [{at: 5d, for: 40d}]", report.NoGo},
		{"clock-error", ahead + learns + ", offline: [{at: 5d, for: 24d12h}]", report.Undecided},
		{"clock-error", ahead + learns + ", state: lost, restarts: [{every: 7d}]", report.NoGo},
	} {
		if got := decisionExcepting(t, c.except, "updates: automatic", c.client); got != c.want {
			t.Errorf("%+v: the decision is %s", c, got)
		}
	}
}

func TestNoExceptedLimitOfAProgramHidesALackOfTheKey(t *testing.T) {
	const planText = `start: 2027-01-01
end: 90d
zone:
  {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d,
   zsk: [{algorithm: RSASHA256, until: 70d, published_until: 60d}, {algorithm: ED448, from: 1d}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: ED448}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%, except: [unsupported-algorithm, too-many-anchors]}
steps: [{id: publish, at: 10d, publish: [B], sign: [A, B]}, {id: switch, at: 60d, sign: [B], remove: [A]}]`
	for _, limit := range []string{"algorithms: [RSASHA256]", "most_anchors: 1"} {
		for fields, want := range map[string]report.Decision{
			"updates: manual, anchors: [A, B]":     report.Go,
			"anchors: [A, other]":                  report.Go,
			"updates: manual, anchors: [A, other]": report.NoGo,
			"anchors: [A, other], born: 45d":       report.NoGo,
		} {
			p, pop := populationtest.Case{Plan: planText, Groups: fmt.Sprintf(
				"profiles: {box: {base: knot, %s}}\ngroups: [{name: h, count: 9, software: box, %s}]", limit, fields,
			)}.Load(t)
			if got := run(t, newJob(t, p, pop, 1))[2]; got.Decision != want || got.Fails != 9 {
				t.Errorf("with %s and %s, %d fail. %s", limit, fields, got.Fails, got.Reason())
			}
		}
	}
}

// The site serves nothing from day 70 on, or has ample room.
func TestAnExceptedLackOfTheKeyHidesNoOverload(t *testing.T) {
	decision := func(fields string, perSecond int) report.Decision {
		p, pop := populationtest.Case{Plan: fmt.Sprintf(`start: 2027-01-01
end: 80d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, changes: [{at: 70d, udp_per_second: %d, tcp_per_second: %[1]d}]}]
limits: {users_failing: 1%%, except: [stale-anchor, lost-state]}
steps: [{id: publish, at: 10d, publish: [B]}, {id: switch, at: 60d, sign: [B]}]`, perSecond),
			Groups: "groups: [{name: h, count: 1, " + fields + "}]",
		}.Load(t)
		return run(t, newJob(t, p, pop, 1))[2].Decision
	}
	for _, fields := range []string{
		"software: knot, updates: manual", "software: unbound, updates: manual", "software: bind, updates: manual",
		"software: powerdns", "software: dnsmasq, observed_at: 65d", "software: resolved",
		"software: knot, state: lost, restarts: [{every: 7d}]",
	} {
		has, lacks := fields+", anchors: [A, B]", fields+", anchors: [A]"
		got := []report.Decision{decision(has, 0), decision(lacks, 0), decision(lacks, 1000)}
		if got[0] != report.NoGo || got[1] == report.Go || got[2] != report.Go {
			t.Errorf("%s: with the key, without it, and without it at an ample site: %v", fields, got)
		}
	}
}

func TestOneReasonForLackingAKeyHidesNoOther(t *testing.T) {
	const forgets = "software: knot, state: lost, restarts: [{every: 7d}], "
	for _, c := range []struct {
		except, client string
		want           report.Decision
	}{
		{"lost-state", forgets + "born: 15d, offline: [{at: 20d, for: 9d}]", report.Go},
		{"lost-state", forgets + "born: 45d", report.NoGo},
		{"lost-state", forgets + "offline: [{at: 5d, for: 40d}]", report.NoGo},
		{"late-start", "software: knot, born: 45d", report.Go},
		{"late-start", "software: knot, born: 12d, offline: [{at: 5d, for: 40d}]", report.Undecided},
	} {
		if got := decisionExcepting(t, c.except, "updates: automatic", c.client); got != c.want {
			t.Errorf("%+v: the decision is %s", c, got)
		}
	}
}

func TestOnlyLuckSparesASlowClock(t *testing.T) {
	const slow, right = "updates: manual, anchors: [A, B], clock_offset: -25h1s", "updates: automatic"
	const client = "upstream: cache, anchors: [A, B], software: "
	const restarted = "software: bind, clock_offset: -1h1s, restarts: [{at: 36d7h}], clock_set_after: "
	for _, c := range []struct {
		except, cache, client string
		want                  report.Decision
	}{
		{"", right, "anchors: [A, B], clock_offset: -1h", report.Go},
		{"", right, "anchors: [A, B], clock_offset: -1h1s", report.Undecided},
		{"", right, "anchors: [A, B], clock_drift_ppm: -700", report.Undecided},
		{"clock-error", right, "anchors: [A, B], clock_offset: -1h1s", report.Go},
		{"clock-error", right, "software: bind, clock_offset: -1h", report.Go},
		{"clock-error", right, "software: bind, clock_offset: -1h1s", report.Undecided},
		{"clock-error", right, restarted + "2d", report.Go},
		{"clock-error", right, restarted + "7d", report.Undecided},
		{"", slow, client + "dnsmasq", report.Undecided},
		{"upstream-failing", slow, client + "dnsmasq", report.Go},
		{"", slow, client + "unbound", report.Go},
		{"", slow + ", forwarding: strict", client + "unbound", report.Undecided},
	} {
		if got := decisionExcepting(t, c.except, c.cache, c.client); got != c.want {
			t.Errorf("%+v: the decision is %s", c, got)
		}
	}
}
