package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

func TestSoftwareThatCannotVerifyTheNewKeyIsOnlyToldToUpgrade(t *testing.T) {
	const rsaOnly = "profiles: {old: {base: unbound, algorithms: [RSASHA256]}}\ngroups: [{name: old, count: 1, software: old}]"
	stories, _ := tellAll(t, must.Have(plan.Read("../../../examples/rsa-to-ecdsa/plan.yaml")),
		must.Have(population.Parse("old.yaml", []byte(rsaOnly))))
	if got, want := stories[0].Remedies, []string{verdict.UnsupportedAlgorithm.Remedy()}; !slices.Equal(got, want) {
		t.Errorf("the remedies are %q, want %q", got, want)
	}
}

func TestAStoryTellsAStoppedSignerFromAFrozenSite(t *testing.T) {
	const planText = `
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, frozen: [%s]}]`
	for want, text := range map[string]string{
		"expired on 2027-01-22. The signer has signed nothing since 2027-01-01.": fmt.Sprintf(planText, "{from: 5d, for: 30d, kind: signer-stopped}", ""),
		"expired on 2027-01-22. The signer has a newer one":                      fmt.Sprintf(planText, "", "{from: 5d, for: 30d}"),
	} {
		stories, _ := tellAll(t, must.Have(plan.Parse("plan.yaml", []byte(text))),
			must.Have(population.Parse("one.yaml", []byte("groups: [{name: one, count: 1}]"))))
		events := stories[0].Behaviours[0].Events
		if !slices.ContainsFunc(events, func(e story.Event) bool { return strings.Contains(e.Text, want) }) {
			t.Errorf("no event says %q: %v", want, events)
		}
	}
}
