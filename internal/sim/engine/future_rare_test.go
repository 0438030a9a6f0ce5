package engine_test

import (
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/populationtest"
)

const twoRolls = `
start: 2027-01-01
end: 400d
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}, K3: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
zone: {dnskey_ttl: 1h, signature_validity: 12d, resign_every: 7d, zsk: {algorithm: ED25519}}
steps:
  - {id: publish, at: 20d, publish: [K2]}
  - {id: switch, at: 60d, sign: [K2]}
  - {id: publish-again, at: 100d, publish: [K3]}
  - {id: switch-again, at: 140d, sign: [K3]}
limits: {users_failing: 1%}
`

func TestTheFutureReachesNoPhaseThroughAResolver(t *testing.T) {
	t.Parallel()
	const cache = "groups:\n- {name: cache, count: 1, software: bind}\n"
	for future, c := range map[string]struct {
		day                      int64
		sites, groups, inventory string
	}{
		"steps are late": {
			day: 140, inventory: "id,software,updates,anchors,observed_at,source\nisp,unbound,automatic,K1 K2,143d,signal",
		},
		"the plan ends": {
			day: 100, inventory: "id,software,updates,anchors,installs,learned,observed_at\n" +
				"box,unbound,package,K1,at 120d anchors K1 K2,K1 K2,130d",
		},
		"a step raises the TTL": {
			day: 60, sites: "sites: [{name: a, share: 95%}, {name: b, frozen: [{from: 6d, for: 68h}]}]",
			groups: "- {name: box, count: 5, software: bind, upstream: cache, clock_offset: 4d}",
		},
	} {
		p, pop := populationtest.Case{Plan: twoRolls + c.sites, Groups: cache + c.groups, Inventory: c.inventory}.Load(t)
		if !outcomeOf(t, p, pop, 1).compareWithFuture(t, future, c.day*input.Day) {
			t.Errorf("the plan is refused if %s", future)
		}
	}
}

func TestALaterZoneKeyReachesNoPhaseThroughACache(t *testing.T) {
	p, pop := populationtest.Case{
		Plan: `{start: 2030-01-01, end: 30d, steps: [{id: later, at: 20d}], sites: [{name: a, propagation: 2d}, {name: b}],
zone: {dnskey_ttl: 6d, signature_validity: 3d, resign_every: 1d, inception_offset: 1d, zsk: {algorithm: ED25519}},
keys: {K1: {algorithm: ED25519}}, initial: {publish: [K1], sign: [K1]}}`,
		Groups: `groups: [{name: cache, count: 3, software: unbound},
{name: box, count: 30, software: bind, upstream: cache, clock_offset: {uniform: [0s, 2d]}}]`,
	}.Load(t)
	if !outcomeOf(t, p, pop, 1).compareWithFuture(t, "the zone's algorithm changes", p.Steps[0].At) {
		t.Error("the plan is refused")
	}
}

// Counted backwards from the origin, a clock that loses time was once far ahead.
func TestThePlansEndReachesNoPhaseThroughADriftingClock(t *testing.T) {
	p, pop := populationtest.Case{
		Plan: `{start: 2030-01-01, end: 9d, steps: [{id: one, at: 2d}, {id: two, at: 3d}],
sites: [{name: a, udp_per_second: 2}],
zone: {dnskey_ttl: 3h, signature_validity: 37d20h, resign_every: 37d12h, zsk: {algorithm: ED25519}},
keys: {K1: {algorithm: ED25519}}, initial: {publish: [K1], sign: [K1]}}`,
		Groups: `{profiles: {loud: {base: bind, user_query_gap: 1s, bogus_ttl: 0s, retry_when_failing: 1s}},
groups: [{name: cache, count: 9, software: loud, updates: manual, anchors: [other], forwarding: strict},
{name: box, count: 30, software: unbound, upstream: cache, clock_drift_ppm: {uniform: [-100000, 0]}}]}`,
	}.Load(t)
	if !(outcome{pop: pop, seed: 1, budget: 1}).under(t, p).compareWithFuture(t, "the plan ends", p.Steps[1].At) {
		t.Error("the plan is refused")
	}
}

func TestALaterFreezeReachesNoPhaseThroughAFastClock(t *testing.T) {
	for _, validity := range []string{"21d", "12d"} {
		p, pop := populationtest.Case{
			Plan: `{start: 2030-01-01, end: 120d, keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}},
zone: {dnskey_ttl: 48h, signature_validity: ` + validity + `, resign_every: 10d, zsk: {algorithm: ED25519}},
initial: {publish: [K1], sign: [K1]}, sites: [{name: a, propagation: 1m}, {name: b, propagation: 5m}],
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 70d, sign: [K2]}, {id: look, at: 90d}]}`,
			Groups: `groups: [{name: cache, count: 1, software: unbound, clock_offset: 10d, anchors: [K1, K2]},
{name: client, count: 5, software: unbound, upstream: cache, anchors: [K1, K2]}]`,
		}.Load(t)
		if !outcomeOf(t, p, pop, 1).compareWithFuture(t, "a site freezes", 100*input.Day) {
			t.Error("the plan is refused")
		}
	}
}

func TestRevokingTheLastSignerIsANoGo(t *testing.T) {
	p, pop := populationtest.Case{
		Plan: `{start: 2030-01-01, end: 200d, keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}},
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}},
initial: {publish: [K1], sign: [K1]}, sites: [{name: a, propagation: 1m}, {name: b, propagation: 5m}],
steps: [{id: publish, at: 10d, publish: [K2]}, {id: switch, at: 70d, sign: [K2]}, {id: revoke, at: 110d, revoke: [K2]}],
limits: {users_failing: 1%, except: [stale-anchor]}}`,
		Groups: "groups: [{name: old, count: 5, software: resolved}, {name: new, count: 5, software: unbound}]",
	}.Load(t)
	if got := outcomeOf(t, p, pop, 1).phases[3]; !isNoGo(got) {
		t.Error(got.Reason())
	}
}
