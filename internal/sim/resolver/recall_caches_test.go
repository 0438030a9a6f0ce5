package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

func TestAFaultThatEndsJustBeforeTheStartReachesForwarders(t *testing.T) {
	const start, count = "2027-02-02", 100
	const bad, slow = "{from: 2027-01-31, for: 2875m, kind: bad-signatures}", "propagation: 30m}, {name: b"
	for _, c := range []struct{ fault, site, client string }{
		{bad, "", "software: powerdns, upstream: c"},
		{"", "frozen: [{from: 2027-01-06, for: 38875m}]", "software: powerdns, upstream: c"},
		{bad, slow, "software: knot, upstream: c"},
		{bad, slow, "software: unbound"},
	} {
		var failing [2]int
		for i, from := range []string{"2027-01-05", start} {
			text := fmt.Sprintf(propertyPlan, from, "2027-02-03", "{publish: [A], sign: [A]}", "{id: s, at: "+start+"}")
			text = withZone(text, ", faults: ["+c.fault+"]") + "sites: [{name: a, " + c.site + "}]"
			_, records := verdictsOf(t, text,
				fmt.Sprintf("groups: [{name: c, count: 20, software: unbound}, {name: g, count: %d, %s}]", count, c.client))
			for _, record := range records["s"] {
				if record.Verdict == verdict.Fails {
					failing[i]++
				}
			}
		}
		if max(failing[0]-failing[1], failing[1]-failing[0]) > count/5 {
			t.Errorf("%+v: %d fail, and %d from the later start", c, failing[0], failing[1])
		}
	}
}

// Each of these random cases had a client that failed, but validated under the later start.
func TestACachesPastGivesNoClientAKeyTooSoon(t *testing.T) {
	for name, c := range map[string]struct {
		seed  uint64
		plain bool
	}{
		"only an expired set fits the cache's path":   {2014836, true},
		"an expired copy in the owner's time":         {1601753, true},
		"only one site has a key that was shipped":    {2022899, true},
		"an outage keeps bad signatures in the cache": {2103212, false},
	} {
		t.Run(name, func(t *testing.T) { compareStartsOf(t, c.seed, c.plain, map[verdict.Verdict]int{}) })
	}
}

// The frozen site's set is still valid, but not by a clock that is ahead. Some of the caches have their home there.
func TestAClientWhoseClockIsAheadMayGetAFrozenSetFromAnyCache(t *testing.T) {
	for _, start := range []string{"2027-01-01", "2027-02-06"} {
		text := fmt.Sprintf(propertyPlan, start, "2027-02-09", "{publish: [A], sign: [A]}", "{id: s, at: 2027-02-08}") +
			"sites: [{name: a}, {name: b, frozen: [{from: 2027-01-22, for: 30d}]}]"
		for offset, want := range map[string]verdict.Verdict{"0s": verdict.Validates, "6d": verdict.Fails} {
			_, records := verdictsOf(t, text, "groups: [{name: c, count: 10, software: powerdns}, "+
				"{name: g, count: 20, software: knot, upstream: c, clock_offset: "+offset+"}]")
			for _, got := range records["s"][10:] {
				if got.Verdict != want {
					t.Fatalf("from %s, with a clock %s ahead: %+v", start, offset, got)
				}
			}
		}
	}
}
