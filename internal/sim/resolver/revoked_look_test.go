package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// A is revoked while B is still pending, so the Unbound fails until its repair. It is then seen with B.
func TestALaterLookHidesNoAnchorThatWasRevokedTooEarly(t *testing.T) {
	const planText = `
start: 2027-01-01
end: 120d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps:
  - {id: publish, at: 1d, publish: [B]}
  - {id: switch, at: 5d, sign: [B]}
  - {id: revoke, at: 9d, revoke: [A]}
  - {id: later, at: 60d}
`
	const people = "groups: [{name: g, count: 1, software: unbound, repair_after: 100d%s}]"
	_, whole := verdictsOf(t, planText, fmt.Sprintf(people, ""))
	_, observed := verdictsOf(t, planText, fmt.Sprintf(people, ", observed_at: 115d, learned: [B]"))
	if got := whole["later"][0].Verdict; got != verdict.Fails {
		t.Fatalf("unobserved, its verdict is %v", got)
	}
	if got := observed["later"][0].Verdict; got == verdict.Validates {
		t.Error("it fails, but validates once it is observed later")
	}
}

// While its clock is wrong it does not see the revocation, and its helper gives it the new key. If the clock is put
// right just before, it loses its only anchor first, and the helper leaves that alone.
func TestAChangeInAGapMayShowARevocationBeforeAHelperRuns(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), "110d", "{publish: [A], sign: [A]}", "{id: publish, at: 6d, publish: [B]}, "+
		"{id: switch, at: 50d, sign: [B]}, {id: revoke, at: 50d1h, revoke: [A]}, {id: remove, at: 80d, remove: [A]}, "+
		"{id: later, at: 101d}")
	const people = "groups: [{name: g, count: 1, anchor_refresh: {every: 7d}, offline: [{at: 50d, for: 1d}], " +
		"settings_before: [{%s, clock_offset: -30d}]}]"
	_, exact := verdictsOf(t, text, fmt.Sprintf(people, "at: 45d, changed_by: 45d1s"))
	_, gap := verdictsOf(t, text, fmt.Sprintf(people, "at: 1d, changed_by: 100d"))
	if was, is := exact["later"][0].Verdict, gap["later"][0].Verdict; was != verdict.Fails || is == verdict.Validates {
		t.Errorf("with the day of the change its verdict is %v, and with a gap %v", was, is)
	}
}

// Without TCP it does not see the revocation. So that comes with the change, and its owner's wait begins only then.
func TestAChangeInAGapMayShowAnEarlyRevocationLate(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), "70d", "{publish: [A], sign: [A]}", "{id: publish, at: 6d, publish: [B]}, "+
		"{id: switch, at: 10d, sign: [B]}, {id: revoke, at: 15d, revoke: [A]}, {id: remove, at: 35d, remove: [A]}, "+
		"{id: later, at: 45d}")
	const people = "groups: [{name: g, count: 1, software: unbound, repair_after: 20d, " +
		"settings_before: [{%s, tcp: false}]}]"
	_, exact := verdictsOf(t, text, fmt.Sprintf(people, "at: 28d, changed_by: 28d1s"))
	_, gap := verdictsOf(t, text, fmt.Sprintf(people, "at: 1d, changed_by: 69d"))
	if was, is := exact["later"][0].Verdict, gap["later"][0].Verdict; was != verdict.Fails || is == verdict.Validates {
		t.Errorf("with the day of the change its verdict is %v, and with a gap %v", was, is)
	}
}
