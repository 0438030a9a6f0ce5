package resolver_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halvard.example/rollcall/verdict"
)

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
	if got := offFrom("11T13", look); got[verdict.Fails] != 50 {
		t.Errorf("off before its probe, and seen without the key: %v", got)
	}
}

// It probes daily at 18:00, the hour of its birth. So it takes B at that hour of 10 February.
func TestAPendingKeyGivesTheHourOfTheProbes(t *testing.T) {
	const born = "born: 2027-01-07T18:00:00Z"
	const look = "observed_at: 2027-01-20T03:00:00Z, learned: [A, {key: B, pending_since: 2027-01-11T18:00:00Z}]"
	outcomes := map[int]bool{}
	for hour := 30*24 + 5; hour < 32*24; hour += 6 {
		truth := knotsAfterSwitch(t, sincePublication(hour), "", born)[verdict.Validates]
		outcomes[truth] = true
		for _, fields := range []string{look, look + ", " + born} {
			if got := knotsAfterSwitch(t, sincePublication(hour), "", fields); got[verdict.Validates] != truth {
				t.Errorf("with the switch at hour %d, {%s} has %v, but %d validate unseen", hour, fields, got, truth)
			}
		}
	}
	if !outcomes[0] || !outcomes[50] {
		t.Errorf("the switch decides nothing: %v", outcomes)
	}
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
	if got := behindUnbound(early, ""); got[verdict.Unknown] != 50 {
		t.Errorf("the cache may fetch in between: %v", got)
	}
}

// sincePublication returns the date so many hours after B's.
func sincePublication(hours int) string {
	return time.Date(2027, time.January, 11, hours, 30, 0, 0, time.UTC).Format(time.RFC3339)
}

// hardTime draws when a resolver that probes at some hour goes off for a month, if it does, and when the switch comes.
func (d dice) hardTime(hour int) (offline, switched string) {
	hour += d.between(-6, 6) + 24*d.IntN(2)
	if d.IntN(2) == 0 {
		return "", sincePublication(30*24 + hour)
	}
	return ", offline: [{at: " + sincePublication(hour) + ", for: 29d}]", "2027-02-20"
}

// The row's birth gives either the true hour of the probes, or one that the look refutes.
func TestNoTrueLookClearsAFailureThatTheHourDecides(t *testing.T) {
	failed, sound := 0, 0
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		d := dice{rand.New(rand.NewPCG(seed, 6020))}
		hour := d.between(2, 23)
		seen := d.between(1, hour-1)
		offline, switched := d.hardTime(hour)
		born := func(hour int) string { return "born: " + sincePublication(hour-96) + offline }
		look := ", learned: [A], observed_at: " + strings.Replace(sincePublication(seen), ":30:", ":10:", 1)
		truth := knotsAfterSwitch(t, switched, "", born(hour))
		same, refuted := knotsAfterSwitch(t, switched, "", born(hour)+look),
			knotsAfterSwitch(t, switched, "", born(d.IntN(seen))+look)
		if same[verdict.Validates] > truth[verdict.Validates] || refuted[verdict.Validates] > truth[verdict.Validates] {
			t.Errorf("case %d: %s%s gives %v, or %v with another hour, but without the look %v",
				seed, born(hour), look, same, refuted, truth)
		}
		failed, sound = failed+truth[verdict.Fails], sound+min(same[verdict.Validates], refuted[verdict.Validates])
	}
	if min(failed, sound) < int(*propertyCases) {
		t.Errorf("%d failures and %d sound ones are too few to show anything", failed, sound)
	}
}

// Restarts shortly before both steps give the cache each hour that its jitter could.
func TestAClientValidatesOnlyAtEveryHourOfACacheWithJitter(t *testing.T) {
	failed, sound := 0, 0
	for seed := *propertyFrom; seed < *propertyFrom+*propertyCases; seed++ {
		d := dice{rand.New(rand.NewPCG(seed, 8051))}
		hour := d.IntN(12)
		offline, switched := d.hardTime(hour)
		born := sincePublication(-d.between(24, 48))
		caches := "{name: c, count: 1, software: unbound, anchors: [A, B], born: " + born + "%s}, "
		upstream := d.oneOf("c", "c", "below")
		client := "upstream: " + upstream + ", born: " + sincePublication(hour-96) + offline
		caches += "{name: below, count: 1, software: powerdns, anchors: [A, B], upstream: c}, "
		got, fails := knotsAfterSwitch(t, switched, fmt.Sprintf(caches, ""), client), 0
		for before := 1; before < 12; before += 5 {
			restarts := fmt.Sprintf(", restarts: [{at: %s}, {at: %s}]",
				sincePublication(-before), sincePublication(29*24+d.IntN(12)))
			fails += knotsAfterSwitch(t, switched, fmt.Sprintf(caches, restarts), client)[verdict.Fails]
		}
		if fails > 0 && got[verdict.Validates] > 0 {
			t.Errorf("case %d: with the switch at %s, {%s} has %v, but fails at another hour", seed, switched, client, got)
		}
		failed, sound = failed+fails, sound+got[verdict.Validates]
	}
	if min(failed, sound) < int(*propertyCases) {
		t.Errorf("%d failures and %d sound ones are too few to show anything", failed, sound)
	}
}
