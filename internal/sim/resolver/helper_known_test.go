package resolver_test

import (
	"errors"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/verdict"
)

// A helper that asks a frozen site replaces the anchors, and so restarts the hold-down of C, observed or not.
func TestALaterLookHidesNoHoldDownThatAHelperRestarted(t *testing.T) {
	const planText = `
start: 2027-01-01
end: 2027-05-01
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 4d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, frozen: [{from: 2027-01-27T12:00:00Z, for: 32d}]}]
steps:
  - {id: publish, at: 2027-01-05, publish: [B]}
  - {id: switch, at: 2027-02-14, sign: [B]}
  - {id: revoke, at: 2027-02-18, publish: [C], revoke: [A]}
  - {id: again, at: 2027-03-22, sign: [C]}
`
	const people = "groups: [{name: g, count: 20, software: unbound, anchor_refresh: {every: 1d}, anchors: [A]%s}]"
	_, whole := verdictsOf(t, planText, fmt.Sprintf(people, ""))
	_, observed := verdictsOf(t, planText, fmt.Sprintf(people, ", observed_at: 2027-04-15, learned: [B, C]"))

	errHidden := errors.New("a resolver that fails validates once it is observed later")
	var wrong error
	for i, record := range whole["again"] {
		if record.Verdict == verdict.Fails && observed["again"][i].Verdict == verdict.Validates {
			wrong = errHidden
		}
	}
	known.Issue(t, wrong, errHidden)
}
