package fastforward_test

import (
	"cmp"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/population/populationtest"
)

// A corner is a small case of four days. What it leaves out is as in asCase.
type corner struct{ zone, initial, sites, steps, program, groups string }

// Random cases seldom need these rules to call unrepeatable or particular. Each corner gives other records if the
// functions in its name do not.
var corners = map[string]corner{
	"hold: a cache's late fetch meets the end of the signatures": {
		zone:    "dnskey_ttl: 1m, signature_validity: 121m, resign_every: 2h",
		program: "base: unbound, try_gap: 1m, tries: 6, tcp_after_timeouts: 1",
		groups: `
  - {name: cache, count: 3, software: program, updates: manual, edns: 4096, mtu: 576, fragments: false}
  - {name: client, count: 9, software: bind, upstream: {zipf: {among: cache, exponent: 0.1}},
     clock_offset: {uniform: [0s, 8m]}}`,
	},
	"lifetime: a TTL ends in second 0, which passes for no date": {
		zone: "dnskey_ttl: 6h, signature_validity: 23h50m, resign_every: 12h, " +
			"faults: [{from: -20h, for: 30h, kind: signer-stopped}]",
		program: "base: rfc5011, keeps_first_reply: true",
		groups: `
  - {name: first, count: 8, software: program, updates: manual, born: {uniform: [-3d, -2d]}, restarts: [{at: -6h}]}
  - {name: later, count: 8, software: program, updates: manual, born: {uniform: [-3d, -2d]}, restarts: [{at: -4h}]}`,
	},
	"losesEveryTry: a run ends in second 0, which passes for no date": {
		program: "base: rfc5011, failed_probe: evicts-cache",
		groups: `
  - {name: all, count: 40, software: program, loss: 85%, restarts: [{at: 0s}]}`,
	},
	"replanUpkeep: only one site ever has the new key": {
		sites: "{name: a, frozen: [{from: 1h, for: 30d}]}, {name: b}",
		steps: "{id: switch, at: 1d, publish: [K2], sign: [K2]}",
		groups: `
  - {name: all, count: 20, software: bind, updates: manual, anchor_refresh: {every: 6h},
     installs: [{at: 10m, anchors: [K1, K3]}]}`,
	},
	"storable: a key was removed before the first start": {
		initial: "[K1, K2]",
		steps:   "{id: remove, at: 1h, remove: [K2]}",
		program: "base: rfc5011, drops_unpublished_ds: true",
		groups: `
  - {name: all, count: 20, software: program, anchors: [K1, K2], anchor_form: ds, born: 1d, observed_at: 2d}`,
	},
	"adoptEvidence: a hold-down runs on through an observation": {
		steps:   "{id: publish, at: 12h, publish: [K2]}, {id: review, at: 44h}",
		program: "base: rfc5011, drops_unpublished_ds: true, add_hold_down: 1d",
		groups: `
  - {name: all, count: 20, software: program, anchors: [K1, K2], anchor_form: ds, observed_at: 30h,
     seen_before: [{at: 1h, anchors: [K1], learned: [{key: K1}]}]}`,
	},
	"yetToBeSeenProbing: only a later observation shows that it did not stall": {
		zone: "dnskey_ttl: 2h, signature_validity: 21d, resign_every: 1d, " +
			"faults: [{from: 4h, for: 6h, kind: bad-signatures}]",
		steps:   "{id: publish, at: 1d, publish: [K2]}, {id: review, at: 60h}",
		program: "base: rfc5011, stalls_without_state: true, client_fetches_are_seen: false, add_hold_down: 1d",
		groups: `
  - {name: all, count: 8, software: program, born: 5h, observed_at: 3d,
     learned: [{key: K1}, {key: K2}, {key: K3, pending_since: 70h}],
     seen_before: [{at: 66h, anchors: [K1], learned: [{key: K1}, {key: K2}]}]}`,
	},
	"mayGet and weighEachUpstream: only some need TCP while their caches' site has none": {
		sites: "{name: a, outages: [{from: 23h, for: 1h}, {from: 1d, for: 6h, transport: tcp}]}, {name: b}",
		groups: `
  - {name: left, count: 1, software: dnsmasq, site: a}
  - {name: right, count: 1, software: dnsmasq, site: a}
  - {name: relay, count: 6, software: dnsmasq, upstream: [left, right]}
  - {name: all, count: 20, software: knot, upstream: {zipf: {among: relay, exponent: 0.1}}}`,
	},
	"observe: a hold-down of no length starts again": {
		zone:  "dnskey_ttl: 2h, signature_validity: 21d, resign_every: 1d",
		steps: "{id: publish, at: 1d, publish: [K2]}, {id: switch, at: 1d1h20m, sign: [K2]}",
		program: "base: rfc5011, add_hold_down: 0s, hold_down_covers_ttl: false, max_ttl: 30m, " +
			"client_fetches_are_seen: false, promotes_unverified: true, unverified_resets_timers: true",
		groups: `
  - {name: all, count: 2, software: program, offline: [{at: 23h, for: 2h}], clock_offset: 2d, clock_set_after: 10m}`,
	},
}

func (c corner) asCase() populationtest.Case {
	return populationtest.Case{
		Plan: fmt.Sprintf(`
name: corner
start: 2030-02-03
end: 4d
zone: {%s, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: %s, sign: %[2]s}
sites: [%s]
steps: [%s]`,
			cmp.Or(c.zone, "dnskey_ttl: 6h, signature_validity: 21d, resign_every: 1d"),
			cmp.Or(c.initial, "[K1]"), cmp.Or(c.sites, "{name: a}"), cmp.Or(c.steps, "{id: review, at: 2d}")),
		Groups:    fmt.Sprintf("profiles: {program: {%s}}\ngroups:%s\n", cmp.Or(c.program, "base: bind"), c.groups),
		Inventory: "id,users\nrow0,1\n",
	}
}

func TestSkippingHeedsWhatTheRulesDeclare(t *testing.T) {
	for name, c := range corners {
		t.Run(name, func(t *testing.T) {
			if _, err := compare(t, c.asCase(), 2); err != nil {
				t.Error(err)
			}
		})
	}
}
