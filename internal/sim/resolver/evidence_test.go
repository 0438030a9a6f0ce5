package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// The frozen site's signatures run out during the hold-down, which would end before the switch if it only paused.
func TestALaterLookHidesNoRestartedHoldDown(t *testing.T) {
	for sites, want := range map[string]bool{"": true, "frozen: [{from: 2027-01-19, for: 50d}]": false} {
		h := history{sites: sites, resolver: "software: bind, observed_at: 2027-04-05, learned: [A, B]"}
		for _, got := range h.records(t) {
			if got.Verdict == verdict.Validates != want {
				t.Errorf("with %q it has %+v", sites, got)
			}
		}
	}
}

func TestALookGivesNoKeyThatAnInstallHadDropped(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(20), "{publish: [A], sign: [A]}",
		"{id: publish, at: 4d, publish: [B]}, {id: switch, at: 60d, sign: [B]}")
	const drops, seen = "installs: [{at: 20d, anchors: [B]}]", ", observed_at: 70d, learned: [B]"
	for fields, want := range map[string]verdict.Verdict{
		drops + seen:                   verdict.Validates,
		drops + seen + ", state: lost": verdict.Unknown,
		drops + seen + ", born: 30d":   verdict.Unknown,
		"updates: manual, anchors: [A, B], observed_at: 70d, " +
			"installs: [{at: 20d, anchors: [B]}, {at: 40d, anchors: [A, B]}]": verdict.Unknown,
	} {
		_, records := verdictsOf(t, text, "groups: [{name: g, count: 1, software: unbound, "+fields+"}]")
		if got := records["publish"][0]; got.Verdict != want {
			t.Errorf("%s: got %+v", fields, got)
		}
	}
}

func TestAHelperWorksUntilTheDiskIsReadOnly(t *testing.T) {
	for from, want := range map[string]verdict.Verdict{
		"2027-02-01": verdict.Fails, "2027-03-01": verdict.Validates, "2028-01-01": verdict.Validates,
	} {
		h := history{resolver: "software: unbound, updates: manual, anchor_refresh: {every: 1d}, " +
			"restarts: [{every: 9d, offset: 5h}], read_only_from: " + from}
		if err := h.differsFrom(t, want); err != nil {
			t.Errorf("from %s: %v", from, err)
		}
	}
}
