package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A history has B published on 14 January, and signing from 31 March.
type history struct{ name, sites, cache, resolver string }

// records returns the resolver's after the switch, in a plan that starts on 1 January and in one of 22 March.
func (h history) records(t *testing.T) (got []verdict.Record) {
	t.Helper()
	const steps = "{id: switch, at: 2027-03-31, sign: [B]}"
	people := fmt.Sprintf("groups: [{name: c, count: 1, software: unbound, anchors: [A, B], %s}, {name: g, count: 1, %s}]",
		h.cache, h.resolver)
	for _, text := range []string{
		fmt.Sprintf(propertyPlan, "2027-01-01", "2027-04-03", "{publish: [A], sign: [A]}",
			"{id: publish, at: 2027-01-14, publish: [B]}, "+steps),
		fmt.Sprintf(propertyPlan, "2027-03-22", "2027-04-03",
			"{publish: [A, B], sign: [A], published_since: {B: 2027-01-14}}", steps),
	} {
		text += "sites: [{name: a}, {name: b, " + h.sites + "}]"
		_, records := verdictsOf(t, text, people)
		got = append(got, records["switch"][1])
	}
	return got
}

// differsFrom returns an error unless both records have a verdict.
func (h history) differsFrom(t *testing.T, want verdict.Verdict) error {
	t.Helper()
	if got := h.records(t); got[0].Verdict != want || got[1].Verdict != want {
		return fmt.Errorf("want %s, got %+v and from the later start %+v", want, got[0], got[1])
	}
	return nil
}

func TestThePastLeavesItsTrace(t *testing.T) {
	const (
		frozen  = "frozen: [{from: 2027-01-11, for: 62d}]"
		out     = "outages: [{from: 2027-03-02, for: 2d}]"
		off     = "anchors: [A, B], offline: [{at: 2027-01-09, for: 62d}]"
		knot    = "software: knot, upstream: c, tcp: false"
		setSoon = ", clock_set_after: 10m"
	)
	for want, histories := range map[verdict.Verdict][]history{
		verdict.Fails: {
			{"a clock behind", "", "", "software: bind, restarts: [{at: 2027-03-21}], clock_offset: -400d" + setSoon},
			{"a clock ahead", "", "", "software: knot, born: 2027-02-26, clock_offset: 5d" + setSoon},
			{"a shipped key", "", "", "software: bind, " + off},
			{"a shipped digest", "", "", "software: unbound, anchor_form: ds, " + off},
			{"no TCP", "outages: [{from: 2027-01-11, for: 55d, transport: tcp}]", "",
				"software: unbound, site: b, edns: 512"},
			{"a slow cache", out, "site: b", knot},
			{"a first reply that has expired", frozen, "", "software: bind"},
			{"a cache at a frozen site", frozen, "site: b", "software: knot, upstream: c"},
			{"a frozen site by a clock ahead", "frozen: [{from: 2027-02-15, for: 19d}]", "",
				"software: bind, clock_offset: 2d, offline: [{at: 2027-01-09, for: 32d}]"},
			{"no capacity", "tcp_per_second: 0, changes: [{at: 2027-03-07, tcp_per_second: 1000}]", "",
				"software: unbound, site: b, edns: 512"},
			{"a look at one that oversleeps", "", "", "software: unbound, restarts: [{at: 2027-01-10}], " +
				"learned: [A], observed_at: 2027-01-12, clock_offset: 400d" + setSoon},
			{"a stall before its clock is set", "", "", "software: bind, state: lost, restarts: [{at: 2027-01-10}], " +
				"clock_offset: 72d, clock_set_after: 2d"},
			{"probes that a clock has put off", "", "", "software: bind, restarts: [{at: 2027-01-10}], " +
				"clock_offset: 60d" + setSoon},
			{"an install between observations", "", "", "software: dnsmasq, anchors: [A, B], observed_at: 2027-04-02, " +
				"installs: [{at: 2027-03-14, anchors: [A]}], seen_before: [{at: 2027-02-20, anchors: [A, B]}]"},
		},
		verdict.Unknown: {
			{"a cache that may be slow", out, "", knot},
			{"a clock that rejects a minute of each cycle", "", "", "software: bind, clock_offset: -61m"},
			{"a cache that may have refused", "", "updates: manual, learned: [other], observed_at: 2027-03-10, " +
				"installs: [{at: 2027-03-14, anchors: [A, B]}]", "software: knot, upstream: c"},
		},
		verdict.Validates: {
			{"another site after an expired reply", frozen, "", "software: unbound"},
			{"a cache at the other site", frozen, "site: a", "software: bind, upstream: c"},
			{"a clock that just accepts each new set", "", "", "software: bind, clock_offset: -60m"},
			{"a forwarder that asks again for a set that had expired", frozen, "site: b, born: 2027-01-01",
				"software: powerdns-5.2, " +
					"anchors: [A, B], upstream: c, restarts: [{at: 2027-03-13}], clock_offset: 60d" + setSoon},
			{"a look that shows a later probe", "", "", "software: unbound, restarts: [{at: 2027-01-10}], observed_at: " +
				"2027-01-20, learned: [A, {key: B, pending_since: 2027-01-15}], clock_offset: 400d" + setSoon},
			{"keys that were seen weeks ago", "", "", "software: bind, learned: [A, B], observed_at: 2027-03-02, " +
				"restarts: [{at: 2027-03-24}], clock_offset: -5d" + setSoon},
		},
	} {
		for _, h := range histories {
			if err := h.differsFrom(t, want); err != nil {
				t.Errorf("%s: %v", h.name, err)
			}
		}
	}
}

// One cache hands on a frozen site's set until it exits, and the other may hand on one that has expired.
func TestACachesPastRestartsItsClientsHoldDown(t *testing.T) {
	const steps = "{id: switch, at: 2027-03-12, sign: [B]}"
	for frozen, people := range map[string]string{
		"20d": `groups:
  - {name: c, count: 1, software: knot, read_only_from: 2027-01-29}
  - {name: g, count: 1, software: unbound, upstream: c, offline: [{at: 2027-01-05, for: 24d}]}
mends: [{owners: [c], from: 2027-02-12, state: kept}]`,
		"44d": `groups:
  - {name: c, count: 1, software: bind, anchors: [A, B], updates: manual}
  - {name: g, count: 1, software: bind, upstream: [c, h], offline: [{at: 2027-01-05, for: 35d}]}
  - {name: h, count: 1, anchors: [A, B], offline: [{at: 2027-01-05, for: 35d1h}]}`,
	} {
		for _, text := range []string{
			fmt.Sprintf(propertyPlan, "2027-01-01", "2027-03-13", "{publish: [A], sign: [A]}",
				"{id: publish, at: 2027-01-22, publish: [B]}, "+steps),
			fmt.Sprintf(propertyPlan, "2027-03-06", "2027-03-13",
				"{publish: [A, B], sign: [A], published_since: {B: 2027-01-22}}", steps),
		} {
			text += "sites: [{name: a, frozen: [{from: 2027-01-19T12:00:00Z, for: " + frozen + "}]}, {name: b}]"
			_, records := verdictsOf(t, text, people)
			if records["switch"][1].Verdict != verdict.Fails {
				t.Errorf("got %+v in%s", records["switch"][1], text)
			}
		}
	}
}

// Unbound needs a second sighting, and the set does not verify when it is back.
func TestNoProbeFollowsAStartWithinMinutes(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, "2027-03-22", "2027-04-20",
		"{publish: [A, B], sign: [A], published_since: {B: -60d}}", "{id: switch, at: 1d, sign: [B]}")
	_, records := verdictsOf(t, text,
		"groups: [{name: g, count: 40, software: unbound, born: -10d, offline: [{at: -239h, for: 35d}]}]")
	for _, got := range records["switch"] {
		if !got.FailingAtEnd {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestARejectingCacheGetsNoSetWhileTCPIsOut(t *testing.T) {
	text := fmt.Sprintf(propertyPlan, date(0), date(4), "{publish: [A], sign: [A]}", "{id: out, at: "+date(2)+"}") +
		"sites: [{name: a, outages: [{from: " + date(2) + ", for: 4d, transport: tcp}]}]"
	_, records := verdictsOf(t, text, "groups: [{name: c, count: 1, software: unbound, anchors: [other], edns: 512}, "+
		"{name: g, count: 1, software: bind, upstream: c}]")
	if before, during := records["baseline"][1], records["out"][1]; before.Verdict != verdict.Validates ||
		during.Verdict != verdict.Fails {
		t.Errorf("its client has %+v, and %+v in the outage", before, during)
	}
}

func TestACacheHandsOnTheSetThatItOversleptWithBeforeTheStart(t *testing.T) {
	h := history{
		cache:    "restarts: [{at: 2027-02-20}], clock_offset: 400d, clock_set_after: 10m",
		resolver: "software: rfc5011, upstream: c",
	}
	if err := h.differsFrom(t, verdict.Fails); err != nil {
		t.Error(err)
	}
}

// baselineOf returns the first records of some resolvers, in a plan that starts on 22 March.
func baselineOf(t *testing.T, publishedSince, sites, groups string) []verdict.Record {
	t.Helper()
	text := fmt.Sprintf(propertyPlan, "2027-03-22", "2027-03-23",
		"{publish: [A, B], sign: [A], published_since: {B: "+publishedSince+"}}", "{id: look, at: 1h}")
	_, records := verdictsOf(t, text+"sites: "+sites, "groups: "+groups)
	return records["baseline"]
}

func TestAnOutageThatLastsIntoThePlanHasEmptiedTheCaches(t *testing.T) {
	for _, got := range baselineOf(t, "-60d", "[{name: a, outages: [{from: -2d, for: 49h}]}]", "[{name: g, count: 20}]") {
		if got.Cause != verdict.RootOutage || got.FirstFailure != 0 {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestAFaultThatEndsJustBeforeTheStartFailsThoseWhoHaveNotAskedSince(t *testing.T) {
	const start, during, count = "2027-02-02", "from: 2027-02-01T20:00:00Z, for: 239m", 200
	for _, fault := range [][2]string{{"", "{" + during + "}"}, {"{" + during + ", kind: bad-signatures}", ""}} {
		for _, software := range []string{"rfc5011", "unbound", "bind", "knot", "powerdns", "resolved"} {
			var failing [2]int
			for i, from := range []string{"2027-01-05", start} {
				text := fmt.Sprintf(propertyPlan, from, "2027-02-03", "{publish: [A], sign: [A]}", "{id: s, at: "+start+"}")
				text = withZone(text, ", faults: ["+fault[0]+"]") + "sites: [{name: a, outages: [" + fault[1] + "]}]"
				_, records := verdictsOf(t, text, fmt.Sprintf("groups: [{name: g, count: %d, software: %s}]", count, software))
				for _, record := range records["s"] {
					if record.Verdict == verdict.Fails {
						failing[i]++
					}
				}
			}
			if failing[0] != failing[1] {
				t.Errorf("%s after %s: %d fail, and %d from the later start", software, fault, failing[0], failing[1])
			}
		}
	}
}

func TestARestartBeforeTheStartSetsTheAgeOfTheCachedSet(t *testing.T) {
	const sites = "[{name: a, outages: [{from: 0s, for: 1h}]}]"
	for at, want := range map[string]verdict.Verdict{"-330m": verdict.Fails, "-1h": verdict.Validates} {
		for _, got := range baselineOf(t, "-60d", sites, "[{name: g, count: 20, updates: manual, restarts: [{at: "+at+"}]}]") {
			if got.Verdict != want {
				t.Fatalf("after a restart at %s: %+v", at, got)
			}
		}
	}
}

// Their sets expire in the plan's first second, whether that date is simulated or older than the limit.
func TestAnOldDateKeepsAFleetInStep(t *testing.T) {
	for _, born := range []string{"-200d", "-4000d"} {
		for from, want := range map[string]verdict.Verdict{"0s": verdict.Fails, "1m": verdict.Validates} {
			for _, got := range baselineOf(t, "-60d", "[{name: a, outages: [{from: "+from+", for: 1h}]}]",
				"[{name: g, count: 20, updates: manual, born: "+born+"}]") {
				if got.Verdict != want {
					t.Fatalf("born at %s, with an outage from %s: %+v", born, from, got)
				}
			}
		}
	}
}

func TestDatesBeyondTheLimitKeepTheirOrder(t *testing.T) {
	const a, both = 1, 3
	for fields, want := range map[string]keyset.Keys{
		"software: unbound":               both,
		"software: unbound, born: -5000d": both,
		"updates: manual, observed_at: -4000d, installs: [{at: -3000d, anchors: [A, B]}]": both,
		"updates: manual, observed_at: -3000d, installs: [{at: -4000d, anchors: [A, B]}]": a,
	} {
		got := baselineOf(t, "-4500d", "[{name: a}]", "[{name: g, count: 1, "+fields+"}]")[0]
		if got.Verdict != verdict.Validates || got.Trusts != want {
			t.Errorf("%s: %+v", fields, got)
		}
	}
}

func TestASiteThatIsOutServesNoSet(t *testing.T) {
	const sites = "[{name: a}, {name: b, frozen: [{from: -40d, for: 50d}], outages: [{from: -30d, for: 40d}]}]"
	for _, got := range baselineOf(t, "-60d", sites, "[{name: g, count: 20}]") {
		if got.Verdict != verdict.Validates {
			t.Fatalf("got %+v", got)
		}
	}
}

// Its probe and its cache's restart both come in the second in which the set is signed, which its clock then rejects.
func TestAForwarderKeepsInStepWithItsCacheBeforeTheStart(t *testing.T) {
	h := history{
		cache:    "updates: manual, restarts: [{at: 2027-02-06}, {at: 2027-03-06}]",
		resolver: "software: bind, upstream: c, clock_offset: -61m, restarts: [{at: 2027-01-09}]",
	}
	for _, got := range h.records(t) {
		if !got.FailingAtEnd {
			t.Errorf("got %+v", got)
		}
	}
}
