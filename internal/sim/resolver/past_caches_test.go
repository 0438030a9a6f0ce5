package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// A nearStart is a fault of the zone or of a site, and 100 clients of 20 caches.
type nearStart struct{ fault, site, cache, client string }

// failing returns how many fail on 2 February 2027, if the plan starts weeks before and if it starts then.
func (c nearStart) failing(t *testing.T) (early, late int) {
	t.Helper()
	const start = "2027-02-02"
	count := func(from string) (n int) {
		text := fmt.Sprintf(propertyPlan, from, "2027-02-03", "{publish: [A], sign: [A]}", "{id: s, at: "+start+"}")
		text = withZone(text, ", faults: ["+c.fault+"]") + "sites: [{name: a, " + c.site + "}]"
		_, records := verdictsOf(t, text,
			fmt.Sprintf("groups: [{name: c, count: 20, software: %s}, {name: g, count: 100, %s}]", c.cache, c.client))
		for _, record := range records["s"] {
			if record.Verdict == verdict.Fails {
				n++
			}
		}
		return n
	}
	return count("2027-01-05"), count(start)
}

func (c nearStart) differs(t *testing.T) error {
	t.Helper()
	if early, late := c.failing(t); early != late {
		return fmt.Errorf("%+v: %d fail, and %d from the later start", c, early, late)
	}
	return nil
}

func TestAFaultThatEndsJustBeforeTheStartReachesForwarders(t *testing.T) {
	const bad, slow = "{from: 2027-01-31, for: 2875m, kind: bad-signatures}", "propagation: 30m}, {name: b"
	for _, c := range []nearStart{
		{bad, "", "unbound", "software: powerdns, upstream: c"},
		{"", "frozen: [{from: 2027-01-06, for: 38875m}]", "unbound", "software: powerdns, upstream: c"},
		{bad, slow, "unbound", "software: knot, upstream: c"},
		{bad, slow, "unbound", "software: unbound"},
		{"{from: 2027-01-31, for: 47h, kind: bad-signatures}", "", "powerdns-5.2", "software: bind, upstream: c"},
		{"{from: 2027-02-01T21:30:00Z, for: 149m, kind: bad-signatures}", "", "dnsmasq", "software: rfc5011, upstream: c"},
		{"", "outages: [{from: 2027-02-01T23:00:00Z, for: 1h}]", "dnsmasq",
			"software: knot, upstream: c, restarts: [{at: 2027-02-01T23:30:00Z}]"},
	} {
		if err := c.differs(t); err != nil {
			t.Error(err)
		}
	}
}

func TestProbesThatFailBeforeTheStartRenewNoSet(t *testing.T) {
	for _, length := range []string{"300m", "350m"} {
		bad := "{from: 2027-02-01T21:30:00Z, for: " + length + ", kind: bad-signatures}"
		if err := (nearStart{bad, "", "unbound", "software: rfc5011"}).differs(t); err != nil {
			t.Error(err)
		}
	}
}

// Half of the caches still hold a sound set.
func TestAShortFaultJustBeforeTheStartFailsNoMoreForwarders(t *testing.T) {
	const bad = "{from: 2027-02-01T21:00:00Z, for: 179m, kind: bad-signatures}"
	if early, late := (nearStart{bad, "", "unbound", "software: knot, upstream: c"}).failing(t); early != late || late > 20 {
		t.Errorf("%d fail, and %d from the later start", early, late)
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
