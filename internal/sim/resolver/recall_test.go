package resolver_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/verdict"
)

// A history has B published on 14 January, and signing from 31 March.
type history struct{ name, sites, cache, resolver string }

// differsFrom returns an error unless the resolver has a verdict after the switch, both in a plan that starts on
// 1 January and in one that starts on 22 March.
func (h history) differsFrom(t *testing.T, want verdict.Verdict) error {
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
		if got := records["switch"][1]; got.Verdict != want {
			return fmt.Errorf("want %s, got %+v in%s", want, got, text)
		}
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
			{"an install between observations", "", "", "software: dnsmasq, anchors: [A, B], observed_at: 2027-04-02, " +
				"installs: [{at: 2027-03-14, anchors: [A]}], seen_before: [{at: 2027-02-20, anchors: [A, B]}]"},
		},
		verdict.Unknown: {
			{"a cache that may be slow", out, "", knot},
			{"a cache that may have refused", "", "updates: manual, learned: [other], observed_at: 2027-03-10, " +
				"installs: [{at: 2027-03-14, anchors: [A, B]}]", "software: knot, upstream: c"},
		},
		verdict.Validates: {
			{"another site after an expired reply", frozen, "", "software: unbound"},
			{"a cache at the other site", frozen, "site: a", "software: bind, upstream: c"},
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
