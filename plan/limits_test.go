package plan_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/plan"
)

func withLimits(limits string) (*plan.Plan, error) {
	return plan.Parse("plan", []byte(`
start: 2027-01-01
end: 200d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: checkpoint, at: 11d}
  - {id: same-signer, at: 20d, sign: [K1]}
  - {id: switch, at: 60d, sign: [K2], remove: [K1]}
  - {id: destroy, at: 100d, destroy: [K1]}
  - {id: shorten, at: 150d, dnskey_ttl: 1h}
limits: `+limits))
}

func TestOnlyAChangeOfTheZoneBeginsAGrace(t *testing.T) {
	p := must.Have(withLimits("{users_failing: 1%}"))
	for phase, day := range []int64{0, 13, 13, 13, 63, 63, 153} {
		if got := p.GraceEnd(phase); got != day*input.Day {
			t.Errorf("in phase %d the grace ends at %s, want day %d", phase, input.FormatDuration(got), day)
		}
	}
}

func TestLimitsAreStoredWhole(t *testing.T) {
	l := must.Have(must.Have(withLimits("{users_failing: 1%, peak: 0%, for: 5m, except: [overload, clock-error]}")).
		Validated()).Limits
	if l.Peak() != 0 || l.For != 300 || !slices.Equal(l.Except, []string{"clock-error", "overload"}) {
		t.Errorf("got %+v", l)
	}
	for share, peak := range map[string]int64{"0.5%": input.Whole / 20, "20%": input.Whole} {
		if got := must.Have(withLimits("{users_failing: " + share + "}")).Limits.Peak(); got != peak {
			t.Errorf("the peak for %s is %s", share, input.FormatShare(got))
		}
	}
}

func TestOnlyAKnownCauseCanBeExcepted(t *testing.T) {
	for cause, want := range map[string]string{"clock-eror": "clock-error", "opaque": "opaque",
		"not-computed": "not-computed"} {
		_, err := withLimits("{users_failing: 1%, except: [" + cause + "]}")
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", cause, err)
		}
	}
}
