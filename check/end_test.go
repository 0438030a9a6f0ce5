package check_test

import (
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/check"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
)

// The signer changes on day 60 and the TTL drops with it, but caches hold the old set for 1h + 3d.
func TestAPlanLastsUntilItsLastChangeHasReachedTheCaches(t *testing.T) {
	for _, c := range []struct{ end, later, step string }{
		{"63d1h", "", ""},
		{"63d59m", "", "switch"},
		{"63d59m", ", {id: look, at: 63d}", "look"},
		{"63d1h", ", {id: look, at: 63d}", ""},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2030-01-01
end: %s
zone: {dnskey_ttl: 3d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: far, propagation: 1h}]
steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: 60d, sign: [B], dnskey_ttl: 1h}%s]`, c.end, c.later)))
		findings, step := must.Have(check.Plan(p)).Findings, ""
		if i := slices.IndexFunc(findings, check.Finding.BarsGo); i >= 0 {
			step = findings[i].Step
			got := findings[i].Earliest.Format("01-02 15:04")
			if findings[i].Rule != "ends-too-soon" || got != "03-05 01:00" {
				t.Errorf("ending at %s gives %+v", c.end, findings[i])
			}
		}
		if step != c.step {
			t.Errorf("ending at %s%s bars a go in %q, want %q", c.end, c.later, step, c.step)
		}
	}
}
