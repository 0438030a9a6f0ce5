package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// A helper that asks a frozen site replaces the anchors, and so restarts the hold-down of C, observed or not.
func TestALaterLookHidesNoHoldDownThatAHelperRestarted(t *testing.T) {
	t.Run("it thaws within the hold-down", func(t *testing.T) { checkLaterLook(t, "32d", "2027-03-22") })
	t.Run("it stays frozen long after that", func(t *testing.T) { checkLaterLook(t, "99d", "2027-05-01") })
}

func checkLaterLook(t *testing.T, frozen, takeover string) {
	const form = `
start: 2027-01-01
end: 2027-07-01
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 4d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, frozen: [{from: 2027-01-27T12:00:00Z, for: %s}]}]
steps:
  - {id: publish, at: 2027-01-05, publish: [B]}
  - {id: switch, at: 2027-02-14, sign: [B]}
  - {id: revoke, at: 2027-02-18, publish: [C], revoke: [A]}
  - {id: again, at: %s, sign: [C]}
`
	const people = "groups: [{name: g, count: 200, software: unbound, anchor_refresh: {every: 1d}, anchors: [A]%s}]"
	planText := fmt.Sprintf(form, frozen, takeover)
	looked := fmt.Sprintf(people, ", observed_at: 2027-06-20, learned: [B, C]")
	_, whole := verdictsOf(t, planText, fmt.Sprintf(people, ""))
	_, observed := verdictsOf(t, planText, looked)
	_, thawed := verdictsOf(t, fmt.Sprintf(form, "1h", takeover), looked)

	failures := 0
	for i, record := range whole["again"] {
		if thawed["again"][i].Verdict != verdict.Validates {
			t.Errorf("resolver %d does not validate under a sound root", i)
		}
		if record.Verdict != verdict.Fails {
			continue
		}
		failures++
		if observed["again"][i].Verdict == verdict.Validates {
			t.Errorf("resolver %d fails, but validates once it is observed later", i)
		}
	}
	if failures == 0 {
		t.Error("no helper has restarted a hold-down")
	}
}
