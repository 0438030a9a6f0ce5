package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// The generator's observations show no pending key. Where that matters, each case has pairs of what was drawn and
// what was so.
func TestRareLivesGetNoBetterVerdictFromLessEvidence(t *testing.T) {
	pending := func(look, key, since string) []string {
		return []string{look + "]", fmt.Sprintf("%s, {key: %s, pending_since: 2027-%sZ}]", look, key, since)}
	}
	for seed, corrections := range map[uint64][]string{
		901182: nil,
		900768: pending("01-29, anchors: [A], learned: [A", "B", "01-05T01:43:59"),
		911695: pending("01-09, anchors: [A], learned: [A", "B", "01-05T02:48:19"),
		911891: pending("03-10, anchors: [A, B], learned: [A, B", "C", "03-04T00:00:01"),
		7101010: append(pending("02-22, anchors: [A, B], learned: [B", "C", "02-06T01:32:52"),
			"name: g3,", "name: g3, born: 2026-12-01,"), // It is then sure of the key that it was shipped.
		8202075: {"03-22, anchors: [A, B, C], learned: [B, C]",
			"03-22, anchors: [A, B, C], learned: [B, {key: C, pending_since: 2027-03-21T23:39:15Z}]"},
		902910: append(pending("02-18, anchors: [A], learned: [A, B", "C", "02-10T01:37:00"),
			pending("03-10, anchors: [A], learned: [A, B", "C", "02-10T01:37:00")...),
	} {
		if err := withholdLives(t, seed, new(0), new(0), corrections...); err != nil {
			t.Error(err)
		}
	}
}

func TestAnOpaqueCacheKeepsTheDoubtOfASlowStartBelowIt(t *testing.T) {
	if err := withholdLives(t, 911261, new(0), new(0)); err != nil {
		t.Error(err)
	}
}

func TestAnObservationHidesNoRestartByAHelper(t *testing.T) {
	if err := withholdLives(t, 7100222, new(0), new(0)); err != nil {
		t.Error(err)
	}
}

// The helper ends its hold-down for B on day 31, and drops A on day 70. A brief trouble meets that restart or not.
func TestAHelpersRestartOnAnUnknownDayIsInDoubt(t *testing.T) {
	const (
		helped  = "software: unbound, updates: manual, anchor_refresh: {every: 1d}"
		lacking = ", observed_at: 20d, anchors: [A]"
		later   = ", observed_at: 80d, anchors: [B], seen_before: [{at: 50d, anchors: [A, B]}]"
	)
	for _, c := range []struct {
		day     int
		seen    string
		inDoubt bool
	}{
		{31, lacking, true}, {45, lacking, true}, {31, later, true}, {70, later, true}, {25, lacking, false},
		{31, ", observed_at: 20d, anchors: [A, B]", false},
	} {
		trouble := fmt.Sprintf("%dd1m, for: 3h}]", c.day)
		for _, way := range []struct{ sites, cache, box string }{
			{sites: "sites: [{name: a, outages: [{from: " + trouble + "}]"},
			{cache: ", offline: [{at: " + fmt.Sprint(c.day-1) + "d, for: 36h}]", box: ", upstream: isp, forward_first: true"},
		} {
			steps := fmt.Sprintf("{id: publish, at: 1d, publish: [B]}, {id: switch, at: 60d, sign: [B]}, "+
				"{id: revoke, at: 69d23h, revoke: [A]}, {id: look, at: %dd}, {id: over, at: %[1]dd12h}", c.day)
			if c.day < 60 {
				steps = fmt.Sprintf("{id: publish, at: 1d, publish: [B]}, {id: look, at: %dd}, {id: over, at: %[1]dd12h}", c.day)
			}
			text := fmt.Sprintf(propertyPlan, date(0), date(22), "{publish: [A], sign: [A]}", steps) + way.sites
			ids, records := verdictsOf(t, text, "groups:\n- {name: isp, count: 1, anchors: [A, B]"+way.cache+"}\n"+
				"- {name: box, count: 20, "+helped+c.seen+way.box+"}\n"+
				"- {name: client, count: 20, upstream: box, anchors: [A, B]}")
			valid := 0
			for i, got := range records["look"] {
				if ids[i] != "isp-1" && got.Verdict == verdict.Validates {
					valid++
				}
			}
			if (valid == 0) != c.inDoubt {
				t.Errorf("%+v, %+v: %d validate", c, way, valid)
			}
		}
	}
}

func TestARegisteredLookPutsNoHelpersKeyIntoTheImage(t *testing.T) {
	for _, seed := range []uint64{901733, 912038, 8202415} {
		if err := withholdLives(t, seed, new(0), new(0)); err != nil {
			t.Error(err)
		}
	}
}

func TestAKeyThatAHelperMayHaveFetchedIsUnsureOnceTheStateIsLost(t *testing.T) {
	const (
		seen     = "software: unbound, state: lost, anchor_refresh: {every: 1d}, observed_at: 70d, "
		restarts = ", restarts: [{at: 125d}]"
	)
	for fields, want := range map[string]string{
		"anchors: [A, B]":                                                      "validates",
		"anchors: [A, B]" + restarts:                                           "unknown",
		"anchors: [A, B], updates: manual" + restarts:                          "unknown",
		"anchors: [A], learned: [A, B]" + restarts:                             "fails",
		"anchors: [A, B], learned: [A, B]" + restarts:                          "validates",
		"anchors: [A, B], installs: [{at: 65d, anchors: [A, B]}]" + restarts:   "validates",
		"anchors: [A, B], installs: [{at: 90d, anchors: [A, B]}]" + restarts:   "validates",
		"anchors: [A, B], seen_before: [{at: 5d, anchors: [A, B]}]" + restarts: "validates",
	} {
		if got := lastVerdict(t, seen+fields, ""); got != want {
			t.Errorf("with %s the verdict is %s", fields, got)
		}
	}
}
