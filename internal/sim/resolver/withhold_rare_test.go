package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/known"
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

func TestAnObservationKeepsTheDayOfAHelpersRestart(t *testing.T) {
	known.Issue(t, withholdLives(t, 7100222, new(0), new(0)), errBetterVerdict)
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
