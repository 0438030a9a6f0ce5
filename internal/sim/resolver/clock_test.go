package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// The Knot may hand on a set for 20 hours after it has expired on day 31. An Unbound tolerates 24.
func TestALaterEndChangesNoToleranceOfExpiry(t *testing.T) {
	const text = `
start: 2027-01-01
end: %s
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 15d, for: 15d20h, kind: signer-stopped}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: 5d, sign: [B]}, {id: expiry, at: 30d23h},
  {id: gone, at: 31d21h}]
`
	for clock, want := range map[string]verdict.Verdict{
		"clock_drift_ppm: 500":                     verdict.Validates,
		"clock_drift_ppm: -500":                    verdict.Validates,
		"clock_drift_ppm: 500, clock_offset: 3h":   verdict.Validates,
		"clock_drift_ppm: 500, clock_offset: 230m": verdict.Unknown,
	} {
		for _, end := range []string{"35d", "400d"} {
			_, records := verdictsOf(t, fmt.Sprintf(text, end),
				"groups: [{name: c, count: 1, software: knot-5.6, updates: manual}, "+
					"{name: g, count: 1, software: unbound, born: 0s, anchors: [A, B], upstream: c, "+clock+"}]")
			if got := records["expiry"][1]; got.Verdict != want {
				t.Errorf("%s, until %s: %+v", clock, end, got)
			}
		}
	}
}
