package resolver_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/verdict"
)

// B is published on 11 January, and an Unbound probes within 12 hours. So its hold-down ends by noon on 10 February.
func TestAHoldDownThatMayEndAfterTheSwitchIsInDoubt(t *testing.T) {
	const (
		unbound = "software: unbound"
		// Its probes go on from 12:00 on 17 January at the latest.
		sleeper  = unbound + ", restarts: [{at: 2027-01-10}], clock_offset: 7d, clock_set_after: 1h"
		inStep   = unbound + ", restarts: [{at: 2027-01-10T13:30:00Z}]"
		restarts = unbound + ", restarts: [{at: 2027-01-11T00:10:00Z}]"
		observed = unbound + ", observed_at: 2027-01-20, learned: [A, {key: B, pending_since: 2027-01-11T01:00:00Z}]"
	)
	for name, c := range map[string]struct {
		switched, fields string
		want             verdict.Verdict
	}{
		"the last hours":           {"02-10T10:00", unbound, verdict.Unknown},
		"just after them":          {"02-10T12:00", unbound, verdict.Validates},
		"no longer in step":        {"02-10T06:00", inStep, verdict.Unknown},
		"woken late":               {"02-16T11:00", sleeper, verdict.Unknown},
		"woken in time":            {"02-16T14:00", sleeper, verdict.Validates},
		"first seen at a start":    {"02-10T00:15", restarts, verdict.Validates},
		"restarted every hour":     {"02-10T01:00", unbound + ", restarts: [{every: 1h, offset: -41d}]", verdict.Validates},
		"first sighting observed":  {"02-10T01:05", observed, verdict.Validates},
		"shipped with the new key": {"02-10T10:00", unbound + ", anchors: [A, B], born: -1d", verdict.Validates},
		"clients of such a cache":  {"02-10T10:00", "software: dnsmasq, anchors: [A, B], upstream: c", verdict.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			steps := "{id: switch, at: 2027-" + c.switched + ":00Z, sign: [B]}, {id: after, at: 2027-02-18}"
			for _, text := range []string{
				fmt.Sprintf(propertyPlan, "2027-01-01", "2027-02-20", "{publish: [A], sign: [A]}",
					"{id: publish, at: 2027-01-11, publish: [B]}, "+steps),
				fmt.Sprintf(propertyPlan, "2027-"+c.switched[:5], "2027-02-20",
					"{publish: [A, B], sign: [A], published_since: {B: 2027-01-11}}", steps),
			} {
				_, records := verdictsOf(t, strings.Replace(text, "dnskey_ttl: 6h", "dnskey_ttl: 2d", 1),
					"groups: [{name: c, count: 1, software: unbound}, {name: g, count: 200, "+c.fields+"}]")
				for i := 1; i <= 200; i++ {
					during, after := records["switch"][i], records["after"][i]
					if during.Verdict != c.want || after.Verdict != verdict.Validates {
						t.Fatalf("%+v, and then %+v%s", during, after, text)
					}
				}
			}
		})
	}
}

// raceVerdicts counts those of 50 Unbounds in a phase. B is published on 11 January.
func raceVerdicts(t *testing.T, steps, fields, phase string) map[verdict.Verdict]int {
	t.Helper()
	initial := "{publish: [A, B], sign: [A], published_since: {B: 2027-01-11}}"
	text := fmt.Sprintf(propertyPlan, "2027-01-12", "2027-04-01", initial, steps)
	_, records := verdictsOf(t, strings.Replace(text, "dnskey_ttl: 6h", "dnskey_ttl: 2d", 1),
		"groups: [{name: g, count: 50, software: unbound"+fields+"}]")
	counts := map[verdict.Verdict]int{}
	for _, record := range records[phase] {
		counts[record.Verdict]++
	}
	return counts
}

// A probe that meets the revocation first leaves it without an anchor.
func TestARaceWithARevocationLeavesALastingDoubt(t *testing.T) {
	const switched = "{id: switch, at: 2027-02-10T10:00:00Z, sign: [B]"
	for steps, validate := range map[string]int{
		switched + ", revoke: [A]}":                                         0,
		switched + "}, {id: revoke, at: 2027-02-10T10:01:00Z, revoke: [A]}": 0,
		switched + "}, {id: revoke, at: 2027-02-10T11:59:00Z, revoke: [A]}": 0,
		switched + "}, {id: revoke, at: 2027-02-10T12:00:00Z, revoke: [A]}": 50,
	} {
		got := raceVerdicts(t, steps+", {id: after, at: 2027-02-18}", "", "after")
		if got[verdict.Validates] != validate {
			t.Errorf("%s: %v", steps, got)
		}
	}
}

func TestAnObservationEndsNoRaceThatItShows(t *testing.T) {
	const steps = "{id: switch, at: 2027-02-15, sign: [B]}, {id: after, at: 2027-02-18}"
	for _, seen := range []string{"02-14T00:00", "02-14T23:00", "02-15T00:00", "02-15T00:30"} {
		for since, validate := range map[string]int{"01-16T01:30": 0, "01-15T23:30": 50} {
			if validate > 0 && seen > "02-15T00:00" { // Until then it is taken to lack the key.
				continue
			}
			fields := ", observed_at: 2027-" + seen + ":00Z, learned: [A, {key: B, pending_since: 2027-" + since + ":00Z}]"
			during := raceVerdicts(t, steps, fields, "switch")
			after := raceVerdicts(t, steps, fields, "after")
			if during[verdict.Validates] != validate || after[verdict.Validates] != 50 {
				t.Errorf("%s: %v, and then %v", fields, during, after)
			}
		}
	}
}

// Unbound trusts a key that it cannot verify only if it has seen that twice.
func TestAnObservationGivesNoSecondSighting(t *testing.T) {
	const (
		late  = "{id: switch, at: 2027-02-20, sign: [B]}"
		hasty = "{id: switch, at: 2027-01-12T06:00:00Z, sign: [B]}"
		tight = "{id: switch, at: 2027-02-11T06:00:00Z, sign: [B]}"
		later = "{id: switch, at: 2027-02-22, sign: [B]}"
		again = ", restarts: [{at: 2027-01-12T01:30:00Z}]"
		once  = ", offline: [{at: 2027-01-12T02:00:00Z, for: 40d}]"
		twice = ", offline: [{at: 2027-01-13T02:00:00Z, for: 39d}]"
	)
	for name, c := range map[string]struct {
		steps, fields, seen string
		want                verdict.Verdict
	}{
		"off since the first sighting":   {late, once, "02-15", verdict.Fails},
		"and seen once it is back":       {late, once, "02-23", verdict.Fails},
		"off since the second":           {late, twice, "02-15", verdict.Validates},
		"restarted before it went off":   {late, once + again, "02-15", verdict.Validates},
		"back while the old key signs":   {later, once, "02-15", verdict.Validates},
		"switched before the second":     {hasty, "", "01-20", verdict.Fails},
		"seen before the second":         {late, "", "01-12T02:00:00Z", verdict.Validates},
		"seen before the next probe":     {tight, "", "02-11T07:00:00Z", verdict.Validates},
		"a probe should have trusted it": {late, "", "02-21", verdict.Unknown},
		"but the next can still verify":  {late, "", "02-12", verdict.Validates},
		"unless it is stuck":             {late, "", "02-15", verdict.Unknown},
	} {
		fields := c.fields + ", observed_at: 2027-" + c.seen +
			", learned: [A, {key: B, pending_since: 2027-01-12T01:00:00Z}]"
		if got := raceVerdicts(t, c.steps+", {id: after, at: 2027-03-01}", fields, "after"); got[c.want] != 50 {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestASwitchBeforeTheStartCostsNoSecondSighting(t *testing.T) {
	const sameDay = "-200d}], observed_at: -199d22h"
	text := fmt.Sprintf(propertyPlan, "2027-02-01", "2027-03-01",
		"{publish: [A, B], sign: [B], published_since: {A: -400d}}", "{id: after, at: 2027-02-20}")
	for fields, want := range map[string]verdict.Verdict{
		"-20d}]":                  verdict.Validates,
		sameDay:                   verdict.Validates,
		sameDay + ", upstream: c": verdict.Validates,
		sameDay + ", offline: [{at: -199d23h, for: 190d}]": verdict.Unknown,
		sameDay + ", offline: [{at: -199d23h, for: 201d}]": verdict.Fails,
	} {
		_, records := verdictsOf(t, text, "groups: [{name: c, count: 1, software: bind, anchors: [A, B]}, "+
			"{name: g, count: 1, software: unbound, learned: [A, {key: B, pending_since: "+fields+"}]")
		if got := records["after"][1]; got.Verdict != want {
			t.Errorf("%s: %+v", fields, got)
		}
	}
}

// B is published on day 1, and the host first sees it an hour after day 2 has begun.
func TestASecondSightingGoesByWhatTheHostWasServed(t *testing.T) {
	const (
		client  = ", upstream: c"
		out     = "outages: [{from: 2d2h, for: 2d}]"
		retired = out + ", changes: [{at: 8d, share: 0%}]}, {name: b"
	)
	for name, c := range map[string]struct {
		site, switched, cache, host string
		want                        verdict.Verdict
	}{
		"a slow site":                 {"propagation: 1d", "2d6h", "", "", verdict.Validates},
		"a cache may have an old set": {"", "2d6h", "", client, verdict.Unknown},
		"a sound cache":               {"", "36d", "", client, verdict.Validates},
		"a cache that is off":         {"", "36d", ", offline: [{at: 2d2h, for: 40d}]", client, verdict.Unknown},
		"the root is out":             {out, "4d", "", "", verdict.Unknown},
		"and has since been retired":  {retired, "4d", "", "", verdict.Unknown},
		"a sound one was retired":     {"changes: [{at: 8d, share: 0%}]}, {name: b", "4d", "", "", verdict.Validates},
		"and back in time":            {out, "36d", "", "", verdict.Validates},
		"off before any second probe": {"", "36d", "", ", offline: [{at: 2d11h, for: 40d}]", verdict.Fails},
		"off within the jitter":       {"", "36d", "", ", offline: [{at: 2d12h, for: 40d}]", verdict.Unknown},
		"off after it":                {"", "36d", "", ", offline: [{at: 2d14h, for: 40d}]", verdict.Validates},
	} {
		text := fmt.Sprintf(propertyPlan, "2027-01-01", "50d", "{publish: [A], sign: [A]}",
			"{id: publish, at: 1d, publish: [B]}, {id: switch, at: "+c.switched+", sign: [B]}, {id: after, at: 45d}")
		text = strings.Replace(text, "dnskey_ttl: 6h", "dnskey_ttl: 2d", 1) + "sites: [{name: a, " + c.site + "}]"
		_, records := verdictsOf(t, text,
			"groups: [{name: c, count: 1, software: bind, updates: manual, anchors: [A, B]"+c.cache+"}, "+
				"{name: g, count: 1, software: unbound, observed_at: 10d, learned: [A, {key: B, pending_since: 2d1h}]"+
				c.host+"}]")
		if got := records["after"][1]; got.Verdict != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
