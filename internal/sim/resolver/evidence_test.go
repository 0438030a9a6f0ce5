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

// The switch comes two days early, and only the frozen site has a set that it can verify.
func TestALaterLookHidesNoRejectedSigner(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(16), "{publish: [A], sign: [A]}",
		"{id: publish, at: 4d, publish: [B]}, {id: switch, at: 32d, sign: [B]}, {id: look, at: 50d}") +
		"sites: [{name: a, frozen: [{from: 22d, for: 20d}]}, {name: b}]"
	_, records := verdictsOf(t, text, "groups: [{name: g, count: 10, software: bind, observed_at: 70d, learned: [A, B]}]")
	for _, got := range records["look"] {
		if got.Verdict != verdict.Unknown {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestAFirstStartMayMeetAFrozenSite(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(8), "{publish: [A], sign: [A]}",
		"{id: publish, at: 4d, publish: [B], sign: [A, B]}, {id: switch, at: 24d, sign: [B]}")
	for site, want := range map[string]verdict.Verdict{"": verdict.Validates, "frozen: [{from: 3d, for: 9d}]": verdict.Fails} {
		_, records := verdictsOf(t, text+"sites: [{name: a}, {name: b, "+site+"}]",
			"groups: [{name: g, count: 10, software: unbound, born: 8d, anchors: [A, B], anchor_form: ds}]")
		for _, got := range records["switch"] {
			if got.Verdict != want {
				t.Fatalf("with %q it has %+v", site, got)
			}
		}
	}
}

func TestALookGivesNoKeyThatAnInstallHadDropped(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(20), "{publish: [A], sign: [A]}",
		"{id: publish, at: 4d, publish: [B]}, {id: switch, at: 60d, sign: [B]}")
	const drops, seen = "installs: [{at: 20d, anchors: [B]}]", ", observed_at: 70d, learned: [B]"
	for fields, want := range map[string]verdict.Verdict{
		drops + ", observed_at: 70d, learned: [A, B]": verdict.Validates,
		drops + seen:                   verdict.Unknown, // The root still publishes A, so RFC 5011 has not dropped it.
		drops + seen + ", state: lost": verdict.Unknown,
		drops + seen + ", born: 30d":   verdict.Unknown,
		drops + seen + ", born: 30d, seen_before: [{at: 9d, anchors: [A]}]": verdict.Unknown,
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

// Where all is known, the cache hands on an expired set for some hours. That must not start the owner's time again.
// Where the cache is in doubt, so is how long it did that.
func TestNoOwnerRepairsSoonerBehindACacheInDoubt(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), "2027-03-20", "{publish: [A], sign: [A]}",
		"{id: publish, at: 4d, publish: [B]}, {id: switch, at: 32d, sign: [B]}, {id: look, at: 76d}") +
		"sites: [{name: a, frozen: [{from: 348h, for: 28d}]}, {name: b}]"
	var got []verdict.Verdict
	for _, evidence := range []string{"", ", observed_at: 44d, learned: [A]"} {
		_, records := verdictsOf(t, text, `groups:
  - {name: g2, count: 1, software: unbound, state: lost, offline: [{at: 41d, for: 32d}]`+evidence+`}
  - {name: g10, count: 1, software: unbound, updates: package, repair_after: 7d7h, max_ttl: 2h, upstream: g2}`)
		got = append(got, records["look"][0].Verdict, records["look"][1].Verdict)
	}
	if got[0] != verdict.Validates || got[2] != verdict.Unknown || got[1] != got[3] {
		t.Errorf("the two have %v, but with less evidence %v", got[:2], got[2:])
	}
}

// Its only site is frozen with an expired set for four hours, or for four days.
func TestOnlyALongExpiryStartsTheOwnersTimeAgain(t *testing.T) {
	for frozen, want := range map[string]verdict.Verdict{"460h": verdict.Validates, "23d": verdict.Fails} {
		text := fmt.Sprintf(propertyPlan, date(0), date(8), "{publish: [A], sign: [A]}", "{id: look, at: 28d}") +
			"sites: [{name: a, frozen: [{from: 5d, for: " + frozen + "}]}]"
		_, records := verdictsOf(t, text,
			"groups: [{name: g, count: 1, software: knot, anchors: [other], born: 20d, repair_after: 7d}]")
		if got := records["look"][0]; got.Verdict != want {
			t.Errorf("frozen for %s: got %+v", frozen, got)
		}
	}
}

// It stalls at its first start, and only a restart lets it learn B, too late.
func TestALaterHoldDownDoesNotDisproveAStall(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(25), "{publish: [A], sign: [A]}", "{id: publish, at: 13d, "+
		"publish: [B]}, {id: switch, at: 63d, sign: [B]}, {id: look, at: 70d}, {id: next, at: 80d, publish: [C]}")
	text = withZone(text, ", faults: [{from: 4d, for: 3d, kind: bad-signatures}]")
	for _, restart := range []string{
		"", "installs: [{at: 75d, anchors: [A, B]}]", "restarts: [{at: 75d}]", "repair_after: 10d",
		"anchor_refresh: {every: 7d}", "offline: [{at: 73d, for: 2d}]",
	} {
		_, records := verdictsOf(t, text, "groups: [{name: g, count: 1, software: bind, born: 5d, observed_at: 90d, "+
			"learned: [A, B, {key: C, pending_since: 81d}], "+restart+"}]")
		if got := records["switch"][0]; got.Verdict != verdict.Unknown {
			t.Errorf("with %q it has %+v", restart, got)
		}
	}
}

func TestALookGivesNoKeyThatItLackedAtABackOut(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(28), "{publish: [A], sign: [A]}",
		"{id: publish, at: 10d, publish: [B]}, {id: switch, at: 50d, sign: [B]}, {id: back, at: 60d, sign: [A]}, "+
			"{id: look, at: 100d}")
	const drops = "installs: [{at: 55d, anchors: [B]}]"
	for fields, want := range map[string]verdict.Verdict{
		drops:                   verdict.Validates,
		drops + ", born: 5d":    verdict.Validates,
		drops + ", born: 57d":   verdict.Unknown,
		drops + ", state: lost": verdict.Unknown,
		drops + ", updates: manual, repair_after: 10d, anchors: [A, B]":              verdict.Unknown,
		drops + ", updates: manual, anchor_refresh: {every: 1d}, anchors: [A, B]":    verdict.Unknown,
		"born: 57d, installs: [{at: 55d, anchors: [B]}, {at: 80d, anchors: [A, B]}]": verdict.Unknown,
	} {
		_, records := verdictsOf(t, text,
			"groups: [{name: g, count: 1, software: unbound, observed_at: 109d, learned: [A, B], "+fields+"}]")
		if got := records["back"][0]; got.Verdict != want {
			t.Errorf("%s: got %+v", fields, got)
		}
	}
}

// The helper restores A in the very start that the install causes, so it never fails.
func TestALookThatConfirmsAHelpersWorkLeavesNoDoubt(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(20), "{publish: [A], sign: [A]}",
		"{id: publish, at: 13d, publish: [B]}, {id: switch, at: 63d, sign: [B]}")
	verdictWith := func(evidence string) verdict.Verdict {
		_, records := verdictsOf(t, text, "groups: [{name: g, count: 1, software: dnsmasq, anchors: [A, B], "+
			"installs: [{at: 50d, anchors: [B]}], anchor_refresh: {at_start: true}, "+evidence+"}]")
		return records["publish"][0].Verdict
	}
	for _, evidence := range []string{"", "observed_at: 70d"} {
		if got := verdictWith(evidence); got != verdict.Validates {
			t.Errorf("with %q it has %v", evidence, got)
		}
	}
	if got := verdictWith("observed_at: 70d, state: read-only"); got == verdict.Validates {
		t.Error("it validates although its helper cannot write")
	}
}
