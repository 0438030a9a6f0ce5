package resolver_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/verdict"
)

var errValidates = errors.New("it validates")

// knotsAfterSwitch counts the verdicts of some Knots, beside any cache. B is published on 11 January.
func knotsAfterSwitch(t *testing.T, switched, cache, fields string) map[verdict.Verdict]int {
	t.Helper()
	text := fmt.Sprintf(propertyPlan, "2027-01-01", "2027-03-01", "{publish: [A], sign: [A]}",
		"{id: publish, at: 2027-01-11, publish: [B]}, {id: switch, at: "+switched+", sign: [B]}")
	ids, records := verdictsOf(t, strings.Replace(text, "dnskey_ttl: 6h", "dnskey_ttl: 2d", 1),
		"groups: ["+cache+"{name: knot, count: 50, software: knot-5.6, "+fields+"}]")
	counts := map[verdict.Verdict]int{}
	for i, record := range records["switch"] {
		if strings.HasPrefix(ids[i], "knot") {
			counts[record.Verdict]++
		}
	}
	return counts
}

func anyValidates(counts map[verdict.Verdict]int) error {
	if counts[verdict.Validates] == 0 {
		return nil
	}
	return fmt.Errorf("%w in %d of 50 draws", errValidates, counts[verdict.Validates])
}

// It probes daily at 18:00, the hour of its birth. If it is off by then, it first sees B only ten days before the switch.
func TestALookKeepsTheHourOfTheProbes(t *testing.T) {
	const look = ", observed_at: 2027-01-11T08:00:00Z, learned: [A]"
	offFrom := func(hour, seen string) map[verdict.Verdict]int {
		return knotsAfterSwitch(t, "2027-02-20", "",
			"born: 2027-01-07T18:00:00Z, offline: [{at: 2027-01-"+hour+":00:00Z, for: 29d}]"+seen)
	}
	if got := offFrom("12T13", look); got[verdict.Validates] != 50 {
		t.Errorf("off only after a probe: %v", got)
	}
	if got := offFrom("11T13", ""); got[verdict.Fails] != 50 {
		t.Errorf("off before its probe, and never seen: %v", got)
	}
	t.Run("seen without the key", func(t *testing.T) {
		known.Issue(t, anyValidates(offFrom("11T13", look)), errValidates)
	})
}

// Its hold-down ends at 10:00 on 10 February. After an earlier switch, only a set that its Unbound still has from before
// can save it. That probes at most 12 hours apart, and a month of jitter leaves the hour open.
func TestACachesJitterSavesNoLateHoldDown(t *testing.T) {
	behindUnbound := func(switched, restart string) map[verdict.Verdict]int {
		cache := "{name: c, count: 1, software: unbound, anchors: [A, B], born: -1d, " +
			"restarts: [{at: 2027-01-11T05:00:00Z}" + restart + "]}, "
		return knotsAfterSwitch(t, switched, cache, "upstream: c, restarts: [{at: 2027-01-11T10:00:00Z}]")
	}
	const early = "2027-02-10T04:00:00Z"
	if got := behindUnbound("2027-02-13", ""); got[verdict.Validates] != 50 {
		t.Errorf("the switch comes after the hold-down: %v", got)
	}
	if got := behindUnbound(early, ", {at: 2027-02-10T07:00:00Z}"); got[verdict.Fails] != 50 {
		t.Errorf("the cache is sure to fetch in between: %v", got)
	}
	t.Run("the cache may fetch in between", func(t *testing.T) {
		known.Issue(t, anyValidates(behindUnbound(early, "")), errValidates)
	})
}
