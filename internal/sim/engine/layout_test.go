package engine_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

var (
	layoutCases = flag.Uint64("layout-cases", 11, "random inputs whose sites arrive or change")
	layoutFrom  = flag.Uint64("layout-from", 0, "the first of them")
)

func TestSitesThatArriveOrChangeLeaveEarlierPhasesAlone(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	seeds := []uint64{1007, 1042, 1087, 1115, 1295, 3389} // These have failed.
	for i := range *layoutCases {
		seeds = append(seeds, *layoutFrom+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := generators[seed%uint64(len(generators))](seed)
			if seed%3 == 0 {
				c = c.Reshaped(seed)
			}
			p, pop := c.Load(t)
			before := outcome{pop: pop, seed: seed, budget: []int64{0, 1, engine.PlayAll - 1, engine.PlayAll}[seed%4]}
			before = before.under(t, p)
			for i := max(len(p.Steps)-1-int(seed%3), 0); i < len(p.Steps); i += 2 {
				amended := populationtest.Reshape(p, max(p.Steps[i].At, 1), seed+uint64(i)<<32)
				text, _ := amended.YAML()
				t.Logf("%s\n-- amended at step %d --\n%s", c, i, text)
				after := before.compareWith(t, amended, "the sites change")
				for phase, was := range before.phases[:i+1] {
					is := after.phases[phase]
					is.Sites = was.Sites // Where the key stays, compareWith has compared the load too.
					if diff := cmp.Diff(was, is); diff != "" {
						t.Errorf("%s has another report:\n%s", was.Step, diff)
					}
					// As after any first date, resolvers begin again in the phase's last second, and send nothing.
					end := after.job.Timeline().Phases[phase].To
					newFirstDate := end == after.job.Roster().Timeline().FirstDate &&
						end != before.job.Roster().Timeline().FirstDate
					if !newFirstDate && after.job.PhaseKey(phase) != before.job.PhaseKey(phase) {
						t.Errorf("%s has another key", was.Step)
					}
				}
			}
		})
	}
}

func rehearseWithSites(t *testing.T, zsk, sites, groups string) []report.Phase {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256`+zsk+`}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: one, at: 10d}, {id: two, at: 20d}, {id: three, at: 30d}]
sites: `+sites)))
	return outcomeOf(t, p, must.Have(population.Parse("population.yaml", []byte("groups: "+groups))), 1).phases
}

func TestASiteThatArrivesTakesItsShareOfTheLoad(t *testing.T) {
	phases := rehearseWithSites(t, "", "[{name: a}, {name: b, from: 20d, share: 75%}]", "[{name: g, count: 2000}]")
	if len(phases[1].Sites) != 1 || len(phases[2].Sites) != 2 {
		t.Fatalf("the phases have %d and %d sites", len(phases[1].Sites), len(phases[2].Sites))
	}
	whole := phases[1].Sites[0].UDP.Daily[5]
	a, b := phases[2].Sites[0].UDP.Daily[5], phases[2].Sites[1].UDP.Daily[5]
	if a+b != whole || b < whole*72/100 || b > whole*78/100 {
		t.Errorf("%d queries a day become %d and %d", whole, a, b)
	}
}

func TestEachChangeOfASiteHoldsFromItsDate(t *testing.T) {
	t.Parallel()
	const burst = "[{name: g, count: 500, software: unbound, edns: 512, restarts: [{every: 10d, offset: 5d}]}]"
	for _, c := range []struct{ sites, groups, fails string }{
		{"[{name: a, changes: [{at: 11d, max_reply: 512}, {at: 25d, max_reply: 1232}]}]",
			"[{name: g, count: 9, tcp: false}]", "0110"},
		{"[{name: a, changes: [{at: 20d, propagation: 12d}]}]", "[{name: g, count: 9}]", "0001"},
		{"[{name: a, tcp_connections: 30, changes: [{at: 20d, tcp_connections: 90000}]}]", burst, "1100"},
		{"[{name: a, changes: [{at: 20d, tcp_connections: 30}]}]", burst, "0011"},
		{"[{name: a, tcp_per_second: 1}, {name: b, from: 20d, share: 100%}]", burst, "1100"},
		{"[{name: a, outages: [{from: 5d, for: 99d}]}, {name: b, from: 15d}]", "[{name: g, count: 9}]", "1100"},
		{"[{name: a, outages: [{from: 5d, for: 99d}]}, {name: b, from: 15d}]", "[{name: g, count: 9, site: b}]", "1100"},
	} {
		var fails string
		for _, phase := range rehearseWithSites(t, "", c.sites, c.groups) {
			fails += fmt.Sprint(min(phase.Fails, 1))
		}
		if fails != c.fails {
			t.Errorf("with %s and %s, the failing phases are %s, want %s", c.sites, c.groups, fails, c.fails)
		}
	}
}

const oneRoll = ", rolls: [15d], overlap: 2d"

// The frozen site misses a roll of the ZSK, and its data stays in caches for an hour.
func TestWhatARetiredSiteServedLingers(t *testing.T) {
	for site, inDoubt := range map[string]bool{
		"frozen: [{from: 11d, for: 9d}]":                                    true,
		"frozen: [{from: 11d, for: 99d}], changes: [{at: 20d, share: 0%}]":  true,
		"frozen: [{from: 1d, for: 1d}], changes: [{at: 20d, share: 0%}]":    false,
		"outages: [{from: 11d, for: 99d}], changes: [{at: 20d, share: 0%}]": false,
		"propagation: 2h, changes: [{at: 20d, share: 0%}]":                  false,
	} {
		phases := rehearseWithSites(t, oneRoll, "[{name: a}, {name: b, "+site+"}]", "[{name: g, count: 9, software: unbound}]")
		if (phases[2].Validates == 0) != inDoubt || phases[3].Validates != 9 {
			t.Errorf("with %s, %d validate, and then %d", site, phases[2].Validates, phases[3].Validates)
		}
	}
}

// Each holds a set without the new ZSK as data that it signs begins to come, sooner than the last layout would have it.
func TestACopyOutlastsAChangeThatBringsNewDataSooner(t *testing.T) {
	const frozen, roll = "[{name: a, frozen: [{from: 11d, for: 99d}]}, ", ", rolls: [19d], overlap: 2d"
	for _, c := range []struct{ zsk, sites, fields string }{
		{roll, frozen + "{name: b, from: 20d}]", ", site: b"},
		{roll, frozen + "{name: b, from: 20d, share: 100%}]", ""},
		{", rolls: [{from: 18d, at: 20d1m, until: 25d}]",
			"[{name: a, propagation: 3d, changes: [{at: 20d, propagation: 0s}]}]", ""},
	} {
		phases := rehearseWithSites(t, c.zsk, c.sites, "[{name: g, count: 9, software: unbound"+c.fields+"}]")
		if phases[2].Validates != 0 || phases[3].Validates != 9 {
			t.Errorf("with %+v, %d validate, and then %d", c, phases[2].Validates, phases[3].Validates)
		}
	}
}

// A real cache of this kind may fetch the frozen site's set just before that is retired, whenever it last started.
func TestAHoldDownMayBeginATTLAfterASiteIsRetired(t *testing.T) {
	const text = `
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, share: 99%%, frozen: [{from: 12h, for: 99d}], changes: [{at: 10d, share: 0%%}]}, {name: b}]
steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: %s, sign: [B]}]`
	for _, c := range []struct {
		started, switched string
		fail, validate    bool
	}{{"9d23h", "42d10h", true, false}, {"2h", "42d10h", false, false}, {"2h", "45d", false, true}} {
		p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, text, c.switched)))
		people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups:
- {name: isp, count: 1, users: 0, validation: 'off', restarts: [{at: %s}, {at: %s}]}
- {name: box, count: 40, software: knot, upstream: isp}`, c.started, c.switched)))
		if got := run(t, newJob(t, p, people, 1))[2]; (got.Fails > 1) != c.fail || (got.Validates > 0) != c.validate {
			t.Errorf("%+v: %+v", c, got.Counts)
		}
	}
}

// A real cache of this kind may fetch in any minute of the hour.
func TestAPlainCacheMayMeetABriefLimitOnReplies(t *testing.T) {
	const groups = `[{name: isp, count: 1, users: 0, validation: 'off', tcp: false, restarts: [{at: 1d}]},
  {name: box, count: 9, upstream: isp}]`
	for change, want := range map[string]int64{"max_reply: 1100": 0, "max_reply: 1200": 9, "propagation: 1m": 9} {
		sites := "[{name: a, changes: [{at: 14d10m, " + change + "}, {at: 14d20m, max_reply: 1232}]}]"
		if got := rehearseWithSites(t, oneRoll, sites, groups)[1]; got.Validates != want {
			t.Errorf("with %s, %d validate, want %d", change, got.Validates, want)
		}
	}
}

// It adds a candidate that loses fragments, and so changes every phase's key.
func TestLargerRepliesLaterLeaveTheRecordsOfCapturedResolversAlone(t *testing.T) {
	people := must.Have(population.Parse("traffic.csv", []byte(`id,source,learned,observed_at,tcp,edns,updates
192.0.2.1,traffic,A,0d,true,4096,automatic
192.0.2.2,traffic,A B,35d,,,`)))
	const steps = ", {id: switch, at: 40d, sign: [B]}"
	p := rollover("", steps, "")
	before := outcomeOf(t, p, people, 1)
	p = rollover("", steps, "")
	p.Sites[0].Changes = []plan.Change{{At: p.Steps[1].At, MaxReply: 4096}}
	for phase, is := range outcomeOf(t, must.Have(p.Validated()), people, 1).phases[:2] {
		if was := before.phases[phase]; is.Digest != was.Digest || is.Validates == 0 {
			t.Errorf("%s was %+v, and is %+v", was.Step, was, is)
		}
	}
}

// withLargeReplies returns a plan in which, from a moment on, half of the root sends replies in fragments.
func withLargeReplies(p *plan.Plan, from int64) *plan.Plan {
	amended := must.Have(p.Validated())
	amended.Sites = append(amended.Sites, plan.Site{Name: "large", From: &from, Share: input.Whole / 2, MaxReply: 4096})
	return must.Have(amended.Validated())
}

// They add a candidate that loses fragments, and so change every phase's key.
func TestLargerRepliesLaterLeaveCapturedCachesAndTheirClientsAlone(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for seed := *layoutFrom; seed < *layoutFrom+*layoutCases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := generators[seed%uint64(len(generators))](seed).Captured(seed)
			p, pop := c.Load(t)
			before := outcomeOf(t, p, pop, seed)
			last := int(seed) % len(before.phases)
			from := min(max(before.job.Timeline().Phases[last].To, 1), p.End)
			for phase, is := range before.under(t, withLargeReplies(p, from)).phases[:last+1] {
				if diff := cmp.Diff(before.phases[phase], is); diff != "" {
					t.Errorf("(-before +after):\n%s\nin\n%s", diff, c)
				}
			}
		})
	}
}

// If the bound on the load counted that candidate's queries in every phase, it would leave no room for denials.
func TestLargerRepliesLaterLeaveEarlierPhasesTheirRoom(t *testing.T) {
	rows := "id,source,learned,observed_at,tcp,edns,updates,restarts\n"
	for i := range 100 {
		rows += fmt.Sprintf("row%d,traffic,A,0d,true,4096,automatic,{at: 5d}\n", i)
	}
	people, p := must.Have(population.Parse("traffic.csv", []byte(rows))), rollover("", ", {id: look, at: 40d}", "")
	p.Sites[0].MaxReply = 512
	p.Sites[0].TCPPerSecond = new(outcomeOf(t, p, people, 1).phases[1].Sites[0].TCP.Needed)
	before := outcomeOf(t, p, people, 1)
	was, is := before.phases[1], before.under(t, withLargeReplies(p, p.Steps[1].At)).phases[1]
	if diff := cmp.Diff(was, is); diff != "" || was.Validates != 100 {
		t.Errorf("%d validate (-before +after):\n%s", was.Validates, diff)
	}
}

// The set of step two is over 1,500 bytes, and this program neither shrinks its buffer nor turns to TCP by itself.
func TestClientsOfACapturedCacheAreInDoubtOnlyWhileItsFragmentsMatter(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256, bits: 4096}, B: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [A], sign: [A]}
steps: [{id: one, at: 10d}, {id: two, at: 20d, publish: [B]}]
sites: [{name: a, changes: [{at: 10d, max_reply: 4096}]}]`)))
	for cache, want := range map[string]string{
		`"source": "traffic"`:                     "vvu",
		`"source": "traffic", "fragments": true`:  "vvv",
		`"source": "traffic", "fragments": false`: "vvf",
	} {
		people := must.Have(population.Parse("rows.jsonl", []byte(`{"id": "client", "upstream": "192.0.2.1"}
{"id": "192.0.2.1", "learned": ["A"], "observed_at": "0d", "tcp": true, "edns": 4096, "updates": "automatic", `+cache+"}")))
		var got string
		for _, phase := range outcomeOf(t, p, people, 1).phases {
			got += map[int64]string{phase.Validates: "v", phase.Fails: "f", phase.Unknown: "u"}[2]
		}
		if got != want {
			t.Errorf("with %s, the two are %q, want %q", cache, got, want)
		}
	}
}

// The site froze while the zone's data had bad signatures. Programs remember those, and caches hand them on.
func TestARetiredSitesBadDataLingersAsAThawedOnesDoes(t *testing.T) {
	const groups = `groups:
- {name: isp, count: 1, users: 0, validation: 'off'}
- {name: box, count: 9, software: unbound, upstream: isp}
- {name: own, count: 9, software: powerdns}`
	for site, want := range map[string][3]int64{
		"frozen: [{from: 10d1h, for: 9d23h}]":                                {0, 9, 18},
		"frozen: [{from: 10d1h, for: 99d}], changes: [{at: 20d, share: 0%}]": {0, 9, 18},
		"changes: [{at: 20d, share: 0%}]":                                    {18, 18, 18},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 30d
zone: {dnskey_ttl: 1h, max_ttl: 48h, signature_validity: 40d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 10d, for: 2h, kind: bad-data-signatures}]}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a}, {name: b, %s}]
steps: [{id: then, at: 20d}, {id: soon, at: 20d12h}, {id: late, at: 25d}]`, site)))
		for i, phase := range run(t, newJob(t, p, must.Have(population.Parse("people.yaml", []byte(groups))), 1))[1:] {
			if got := phase.Validates; got != want[i] {
				t.Errorf("with %s, %d validate in %s, want %d", site, got, phase.Step, want[i])
			}
		}
	}
}

// The site froze with the next ZSK in its set, but copies from before that last longer than the overlap.
func TestACopyFromBeforeAFreezeOutlastsItsLayout(t *testing.T) {
	for overlap, want := range map[string]int64{"3d": 0, "5d": 40} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 40d
zone: {dnskey_ttl: 96h, max_ttl: 48h, signature_validity: 30d, resign_every: 10d,
  zsk: {algorithm: RSASHA256, rolls: [593h], overlap: %s}}
keys: {A: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
sites: [{name: a, frozen: [{from: 543h, for: 99d}]}, {name: b, from: 603h, share: 50%%}]
steps: [{id: arrive, at: 603h}, {id: late, at: 640h}]`, overlap)))
		people := must.Have(population.Parse("people.yaml",
			[]byte("groups: [{name: box, count: 40, software: dnsmasq, site: b}]")))
		if got := run(t, newJob(t, p, people, 1))[1].Validates; got != want {
			t.Errorf("with an overlap of %s, %d validate, want %d", overlap, got, want)
		}
	}
}

// The ZSK rolls on day 20, and the site turns slow long after that, or has ceased to be so long before.
func TestADelayHoldsOnlyForTheRollsInItsTime(t *testing.T) {
	for _, site := range []string{
		"changes: [{at: 35d, propagation: 15d}]", "propagation: 15d, changes: [{at: 1d, propagation: 0s}]",
	} {
		p, pop := populationtest.Case{
			Plan: `{start: 2030-01-01, end: 60d, keys: {K1: {algorithm: ED25519}}, initial: {publish: [K1], sign: [K1]},
zone: {dnskey_ttl: 48h, signature_validity: 40d, resign_every: 10d, zsk: {algorithm: ED25519, rolls: [20d], overlap: 4d}},
sites: [{name: north}, {name: south, ` + site + `}], steps: [{id: look, at: 10d}], limits: {users_failing: 1%}}`,
			Groups: "groups: [{name: bank, count: 3, software: unbound}, {name: isp, count: 3, software: bind}]",
		}.Load(t)
		if got := outcomeOf(t, p, pop, 1).phases[1]; got.Validates != 6 || len(got.CheckErrors) > 0 {
			t.Errorf("with %s: %+v %v %v", site, got.Counts, got.Causes, got.CheckErrors)
		}
	}
}
