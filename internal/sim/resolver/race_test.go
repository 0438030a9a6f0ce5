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
		"shipped with the new key": {"02-10T10:00", unbound + ", anchors: [A, B]", verdict.Validates},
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

// A probe that meets the revocation first leaves it without an anchor.
func TestARaceWithARevocationLeavesALastingDoubt(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, "2027-01-01", "2027-02-20", "{publish: [A], sign: [A]}",
		"{id: publish, at: 2027-01-11, publish: [B]}, {id: switch, at: 2027-02-10T02:45:00Z, sign: [B], revoke: [A]}, "+
			"{id: after, at: 2027-02-18}")
	_, records := verdictsOf(t, text, "groups: [{name: g, count: 50, software: unbound}]")
	for _, record := range records["after"] {
		if record.Verdict == verdict.Validates {
			t.Fatalf("%+v", record)
		}
	}
}
