package story_test

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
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
