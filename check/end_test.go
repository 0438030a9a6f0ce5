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

func TestAZoneSigningKeyIsTheLastChangeIfNobodyHasMetSoLargeASet(t *testing.T) {
	const roll = "{algorithm: RSASHA256, rolls: [%s{from: 50d, at: 60d, until: 70d}]}"
	const series = "[{algorithm: RSASHA256, until: 70d}, {algorithm: RSASHA256, from: 70d, published_from: 50d}]"
	for _, c := range []struct {
		end, zsk string
		tooSoon  bool
	}{
		{"50d4h", series, true},
		{"53d", series, false},
		{"50d4h", fmt.Sprintf(roll, ""), true},
		{"50d4h", fmt.Sprintf(roll, "{from: 10d, at: 20d, until: 30d}, "), false},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2030-01-01
end: %s
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: %s}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: look, at: 1d}]`, c.end, c.zsk)))
		if got := must.Have(check.Plan(p)).Findings; slices.ContainsFunc(got, check.Finding.BarsGo) != c.tooSoon {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
