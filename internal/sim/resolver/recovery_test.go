package resolver_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/verdict"
)

// In the lab, BIND 9.20 failed here until the bad set's TTL had ended, ten hours into the last phase. With one signer,
// or with BIND 9.18, the failure ended with the fault.
func TestBINDKeepsASetWithTwoBadSignaturesForItsTTL(t *testing.T) {
	_, records := verdictsOf(t, `
start: 2027-01-01
end: 10d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 4d, for: 2d, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [A], sign: [A]}
steps: [{id: both, at: 4d, publish: [B], sign: [A, B]}, {id: after, at: 7d12h, sign: [A]}]`,
		"groups: [{name: g, count: 1, software: bind-9.20, updates: manual, anchors: [A, B], restarts: [{at: 3d21h}]}]")
	if records["after"][0].Verdict == verdict.Validates {
		t.Error("it validates as soon as the signer is mended")
	}
}

// hastyRoll returns a plan with a ZSK roll, and some steps before one that only begins the phase "after".
func hastyRoll(roll, steps string) string {
	return `
start: 2027-01-01
end: 10d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, rolls: [` + roll + `]}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [` + steps + ` {id: after, at: 5d12h}]`
}

// The model counts a cache's fetches from its restart. In the lab, both BINDs fetched the old set within an hour of its
// replacement, and the client failed until eleven hours into the last phase.
func TestARestartDoesNotFixTheHourOfACachesFetches(t *testing.T) {
	for _, cache := range []string{"restarts: [{at: 2d7h}]", "validation: 'off', restarts: [{at: 3d4h}]"} {
		ids, records := verdictsOf(t, hastyRoll("{from: 4d, at: 4d6h, until: 8d}", ""), `
groups:
  - {name: cache, count: 1, software: bind-9.20, `+cache+`}
  - {name: box, count: 1, software: dnsmasq-2.91, upstream: cache, restarts: [{at: 4d2h}]}`)
		if records["after"][slices.Index(ids, "box-1")].Verdict == verdict.Validates {
			t.Error("it validates while it may still hold the set without the new ZSK")
		}
	}
}

// In the lab, the client failed for ten hours from its restart, on data that the cache had from before the roll.
func TestACacheWithoutTheNewKeyStillHandsOnOldZoneData(t *testing.T) {
	const swap = "{id: swap, at: 4d, publish: [B], sign: [B], remove: [A]},"
	ids, records := verdictsOf(t, hastyRoll("{from: 1h, at: 4d, until: 4d6h}", swap), `
groups:
  - {name: cache, count: 1, software: bind-9.20, anchors: [A], restarts: [{at: 3d21h}]}
  - {name: box, count: 1, software: unbound-1.22, updates: manual, anchors: [A, B], upstream: cache,
     restarts: [{at: 5d13h}]}`)
	if records["after"][slices.Index(ids, "box-1")].Verdict == verdict.Validates {
		t.Error("it validates while its cache may hold data that only the removed ZSK signed")
	}
}
