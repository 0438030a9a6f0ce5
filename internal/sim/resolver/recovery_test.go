package resolver_test

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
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
	var wrong error
	if records["after"][0].Verdict == verdict.Validates {
		wrong = errors.New("it validates as soon as the signer is mended")
	}
	known.Issue(t, wrong)
}
