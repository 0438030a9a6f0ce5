package reference_test

import (
	"fmt"
	"math"
	"regexp"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/keyset"
)

// Each case is one hour after the first, with the queries that each site is offered in a second over UDP.
func TestTheYardsticksLoadsWorkedOutByHand(t *testing.T) {
	const lacksKey = "updates: manual, anchors: [K3], "
	const opaque = "count: 600, updates: opaque, anchors: [K2], software: powerdns, candidates: [{}, {max_ttl: 20s}]"
	one, three := list("name: a"), list("name: a, share: 100%", "name: b, share: 0%", "name: c, share: 0%")
	for _, c := range []struct {
		why       string
		sites     []string
		group     string
		candidate int
		want      []float64
	}{
		{"600 resolvers fetch once a minute", one, "count: 600, " + static + "software: powerdns", 0, list(10.0)},
		{"a lost reply is asked for again", one,
			"count: 600, loss: 20%, " + static + "software: bind", 0, list(10 / 0.8)},
		{"an idle resolver keeps its pace of 4 tries in 68 s", oneSite(0),
			"count: 680, users: 1, " + static + "software: powerdns", 0, list(40.0)},
		{"a busy one asks for each user every 5 minutes", oneSite(0),
			"count: 100, users: 600, " + static + "software: powerdns", 0, list(200.0)},
		{"but at most 50 times a second", oneSite(0),
			"count: 10, users: 1000000, " + static + "software: powerdns", 0, list(500.0)},
		{"five tries go to home, the other site, and round again", list("name: a, share: 85%", "name: b, share: 15%"),
			"count: 6000, " + lacksKey + "software: unbound", 0, list(85.0*3+15*2, 85*2+15*3)},
		{"none goes to a site without a share", three,
			"count: 60, " + lacksKey + "software: unbound", 0, list(5.0, 0, 0)},
		{"nor leaves the only site in reach", list("name: a", "name: b"),
			"count: 60, site: b, " + lacksKey + "software: unbound", 0, list(0, 5.0)},
		{"those for a site that is out go elsewhere", list("name: a", "name: b, outages: [{from: 0s, for: 2h}]"),
			"count: 60, " + lacksKey + "software: unbound", 0, list(5.0, 0)},
		{"one that does not validate needs no key set", one, "count: 600, validation: off", 0, list(0.0)},
		{"only the first candidate adds load", one, opaque, 0, list(10.0)},
		{"or only the second", one, opaque, 1, list(30.0)},
	} {
		timeline, roster := trial{ttl: "1m", end: "2h", sites: c.sites, groups: list(c.group)}.bind(t, 1)
		how := reference.Play{Seed: 1, Candidate: c.candidate}
		for site, q := range play(t, timeline, roster, how).Queries[1] {
			got, want := float64(q[keyset.UDP].Offered)/float64(input.Hour)/float64(*scale), c.want[site]
			if math.Abs(got-want) > want/50 {
				t.Errorf("%s: site %d is offered %.2f a second, want %.2f", c.why, site, got, want)
			}
		}
	}
}

var capacityOrOutage = regexp.MustCompile(`, (changes|outages): \[.*?\]|, \w+_per_second: \d+`)

// Where nothing is dropped, carrying each try by itself must change nobody's record.
func TestWithoutLimitsTheYardstickGivesTheEnginesCounts(t *testing.T) {
	seeds := []uint64{2311, 2658} // In these a probe is answered in the second in which a lost fetch ends.
	pinned := len(seeds)
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		seeds = append(seeds, seed)
	}
	for i, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			in := generate(seed)
			if i < pinned {
				in = generatePlain(seed)
			}
			in.plan = capacityOrOutage.ReplaceAllString(in.plan, "")
			c := newContest(t.Context(), in, 1)
			for i, rule := range c.rule {
				if played := c.played[i]; played.Counts != rule.Counts {
					t.Errorf("in %s:\nplayed %+v\nrule   %+v", rule.Step, played.Counts, rule.Counts)
				}
			}
		})
	}
}

// All 100 have failed by the end of the outage, and send 50 queries a second. Were their answers of no use,
// they would keep the site down for minutes. But each stops at its first, so only the first seconds are crowded.
func TestABusyResolverStopsAskingOnceItIsAnswered(t *testing.T) {
	c := trial{ttl: "10m", end: "2h", sites: list("name: a, udp_per_second: 100, outages: [{from: 30m, for: 30m}]"),
		groups: list("count: 100, users: 15000, " + static + "software: powerdns")}
	timeline, roster := c.bind(t, 1)
	q := play(t, timeline, roster, reference.Play{}).Queries[1][0][keyset.UDP]
	if rush := int64(*scale) * 100 * 50; q.MostOffered < rush*9/10 || q.BusiestAt != input.Hour || q.Offered > 2*rush {
		t.Errorf("after the outage: %+v", q)
	}
}

// The candidates differ in nothing, so each should lose as often as the other, and the load should be of one.
func TestACandidateWithoutLoadStillMeetsTheOverload(t *testing.T) {
	const group = "count: 2000, anchors: [K2], software: powerdns, " + pushed
	failing := func(group string) (fails, unknown float64) {
		timeline, roster := trial{ttl: "12h", end: "3h", sites: oneSite(80), groups: list(group)}.bind(t, 1)
		for _, records := range play(t, timeline, roster, reference.Play{}).Records {
			fails += float64(count(records[1].Cause.IsFailure()))
			unknown += float64(count(records[1].Cause.IsUnknown()))
		}
		return fails, unknown
	}
	alone, _ := failing(group)
	both, either := failing(group + ", updates: opaque, candidates: [{}, {}]")
	if each := both + either/2; either == 0 || math.Abs(each-alone) > alone/20 {
		t.Errorf("%.0f fail as both candidates and %.0f as one, where %.0f fail without candidates",
			both, either, alone)
	}
}

// Each of the 900 lacks the key, and asks once in 900 s. An outage must not bring those queries into step.
func TestAFloodKeepsItsRhythmThroughAnOutage(t *testing.T) {
	c := trial{ttl: "1h", end: "3h", sites: list("name: a, outages: [{from: 90m, for: 20m}]"),
		groups: list("count: 900, updates: manual, anchors: [K3], software: rfc5011")}
	timeline, roster := c.bind(t, 1)
	if q := play(t, timeline, roster, reference.Play{}).Queries[1][0][keyset.UDP]; q.MostOffered > int64(*scale)*20 {
		t.Errorf("after the outage: %+v", q)
	}
}
