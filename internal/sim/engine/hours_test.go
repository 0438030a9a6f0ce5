package engine_test

import (
	"fmt"
	"regexp"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestAPhaseThatEndsBeforeTheNextFetchIsNoGoByLuck(t *testing.T) {
	p := must.Have(plan.Parse("plan", []byte(`
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: 50d, sign: [B]}, {id: look, at: 50d2h}]
limits: {users_failing: 1%}`)))
	people := must.Have(population.Parse("people.yaml", []byte("groups: [{name: isp, count: 1, software: powerdns}]")))
	for seed := range uint64(3) {
		if got := run(t, newJob(t, p, people, seed)); got[1].Decision != report.Go || got[2].Decision == report.Go {
			t.Errorf("seed %d: publish is %s, and switch %s", seed, got[1].Decision, got[2].Decision)
		}
	}
}

func TestNoGoRestsOnTheHourOfOneResolversFetch(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const (
		fault   = ", faults: [{from: 20d, for: 3h, kind: bad-signatures}]"
		backOut = ", {id: switch, at: 40d, sign: [B]}, {id: back, at: 40d3h, sign: [A]}"
		large   = "{name: isp, count: 1, users: 1000, software: powerdns}"
		dated   = "{name: isp, count: 1, software: powerdns, "
		bind    = "{name: isp, count: 1, software: bind, born: 12h, "
		unbound = "{name: isp, count: 1, software: unbound, "
		clients = ", {name: box, count: 1000, software: powerdns, upstream: isp}"
	)
	blamesLuck := regexp.MustCompile("isp-1|timing decides")
	for _, c := range []struct {
		zone, steps, limits, groups string
		mayGo                       bool
	}{
		{zone: fault, limits: "1%", groups: large},
		{steps: backOut, limits: "1%", groups: large},
		{steps: backOut, limits: "1%", groups: "{name: isp, count: 1, software: knot, updates: manual, " +
			"restarts: [{at: 39d13h}]}"},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, software: bind, restarts: [{at: 19d12h}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}, {at: 19d12h}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}, {at: 19d12h}], state: read-only, read_only_from: 23d}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}, {every: 30d, offset: 19d12h}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}], installs: [{at: 19d12h, anchors: [A, B]}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}], offline: [{at: 19d12h, for: 1m}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 1d1h}, {at: 17d14h}, {at: 17d15h}, {at: 19d12h}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{every: 1d, offset: 12h}]}"},
		{zone: fault, limits: "1%, except: [offline]",
			groups: bind + "restarts: [{at: 18d11h}], installs: [{at: 19d9h, anchors: [A]}]}"},
		{zone: fault, limits: "1%", groups: unbound + "restarts: [{at: 19d35m}]}"},
		{zone: fault, limits: "1%", groups: unbound + "restarts: [{every: 30d, offset: 18d13h}]}"},
		{zone: fault, limits: "1%", groups: unbound + "restarts: [{at: 18d23h55m}]}", mayGo: true},
		{zone: fault, limits: "1%", groups: dated + "restarts: [{at: 12h}]}"},
		{zone: fault, limits: "1%", groups: dated + "restarts: [{every: 30d, offset: 12h}]}"},
		{zone: fault, limits: "1%", groups: dated + "born: 12h}"},
		{zone: fault, limits: "1%", groups: dated + "offline: [{at: 2h, for: 10h}]}"},
		{zone: fault, limits: "1%", groups: dated + "installs: [{at: 12h, anchors: [A, B]}]}"},
		{zone: fault, limits: "1%", groups: dated + "users: 0, restarts: [{at: 12h}]}" + clients},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, software: bind, born: 12h}"},
		{zone: fault, limits: "1%", groups: dated + "restarts: [{at: 19d12h}]}", mayGo: true},
		{zone: fault, limits: "1%", groups: dated + "restarts: [{at: 17d20h}]}", mayGo: true},
		{zone: fault, limits: "1%", groups: dated + "restarts: [{every: 1d, offset: 12h}]}", mayGo: true},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, software: bind, restarts: [{at: 9d12h}]}"},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, users: 0, software: powerdns}" + clients},
		{zone: fault, limits: "1%", groups: "{name: isp, count: 1, users: 0, validation: 'off'}" + clients},
		{zone: fault, limits: "1%, except: [bad-signatures]", groups: large, mayGo: true},
		{zone: fault, limits: "1%, peak: 100%, for: 1d", groups: large, mayGo: true},
		{steps: backOut, limits: "1%", mayGo: true, groups: "{name: isp, count: 1, users: 0, software: powerdns}, " +
			"{name: box, count: 9, software: bind, upstream: isp}"},
		{zone: fault, limits: "30%", groups: "{name: box, count: 1000, software: powerdns}", mayGo: true},
	} {
		p := must.Have(plan.Parse("plan", fmt.Appendf(nil, `
start: 2027-01-01
end: 50d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 1d, publish: [B]}%s]
limits: {users_failing: %s}`, c.zone, c.steps, c.limits)))
		people := must.Have(population.Parse("people.yaml", []byte("groups: ["+c.groups+"]")))
		for seed := range uint64(6) {
			decisive := report.Decisive(run(t, newJob(t, p, people, seed)))
			if (decisive.Decision == report.Go) != c.mayGo ||
				decisive.Decision == report.Undecided && !blamesLuck.MatchString(decisive.Reason()) {
				t.Errorf("%+v, seed %d: %s. %s", c, seed, decisive.Decision, decisive.Reason())
			}
		}
	}
}

// switchDecisions counts those of the third phase, over the first seeds.
func switchDecisions(t *testing.T, p *plan.Plan, people *population.Population, seeds int) map[report.Decision]int {
	seen := map[report.Decision]int{}
	for seed := range uint64(seeds) {
		seen[run(t, newJob(t, p, people, seed))[2].Decision]++
	}
	return seen
}

// In each of these, some hours leave the large resolver, or many small ones, without the new key when it takes over.
func TestNoGoRestsOnTheHourAtWhichANewKeyIsSeen(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const (
		fault  = ", faults: [{from: 1d12h, for: 9d, kind: bad-signatures}]"
		static = "{name: isp, count: 1, users: 0, software: bind, updates: manual, anchors: [A, B]"
		away   = "offline: [{at: 1d12h, for: 45d}]"
	)
	for name, c := range map[string]struct{ zone, switched, groups string }{
		"off soon after the publication": {"", "60d", "{name: box, count: 1, software: knot, " + away + "}"},
		"an install after the switch": {"", "60d",
			"{name: box, count: 1, software: powerdns, installs: [{at: 60d20h, anchors: [A, B]}]}"},
		"a helper's start after the switch": {"", "60d",
			"{name: box, count: 1, software: powerdns, anchor_refresh: {at_start: true}, restarts: [{at: 60d20h}]}"},
		"a disk that turns read-only": {"", "60d", "{name: box, count: 1, read_only_from: 36h, restarts: [{at: 58d}]}"},
		"a state that is lost behind a cache": {"", "60d",
			static + "}, {name: box, count: 1, software: bind, state: lost, restarts: [{at: 60d20h}], upstream: isp}"},
		"a first start behind a cache": {"", "60d",
			static + "}, {name: box, count: 1, software: bind, born: 60d20h, upstream: isp}"},
		"many behind a cache, with one install": {"", "60d", static + "}, {name: old, count: 900, upstream: isp}, " +
			"{name: box, count: 200, software: powerdns, installs: [{at: 60d20h, anchors: [A, B]}], upstream: isp}"},
		"behind a cache, before a fault": {fault, "39d", static + "}, {name: box, count: 1, upstream: isp}"},
		"many behind a cache that goes off": {"", "60d",
			static + ", " + away + "}, {name: box, count: 400, upstream: isp}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := rollover(c.zone, ", {id: switch, at: "+c.switched+", sign: [B]}",
				", except: [bad-signatures, offline, upstream-down, upstream-failing]")
			people := must.Have(population.Parse("people.yaml", []byte("groups: ["+c.groups+"]")))
			seen := switchDecisions(t, p, people, 12)
			if seen[report.Go] > 0 || seen[report.NoGo] == 0 || seen[report.Undecided] == 0 {
				t.Errorf("the seeds give %v", seen)
			}
		})
	}
}

// It fails once its copy of the old set expires, and its owner's 48 hours may or may not end within the grace.
func TestNoGoRestsOnTheHourAtWhichAFailureBegins(t *testing.T) {
	p := rollover("", ", {id: switch, at: 60d, sign: [B]}", ", peak: 100%")
	people := must.Have(population.Parse("people.yaml",
		[]byte("groups: [{name: box, count: 1, updates: manual, repair_after: 48h}]")))
	seen := switchDecisions(t, p, people, 12)
	if seen[report.Go] > 0 || seen[report.NoGo] == 0 || seen[report.Undecided] == 0 {
		t.Errorf("the seeds give %v", seen)
	}
}

// A few of a cache's clients get the new key soon after the switch. The others have a harmless date.
func TestNoGoRestsOnTheLuckOfAFewOfACachesClients(t *testing.T) {
	const (
		isp = "{name: isp, count: 1, users: 0, software: bind, updates: manual, anchors: [A, B]"
		top = "{name: top, count: 1, users: 0, software: bind, updates: manual, anchors: [A, B]}"
	)
	for name, c := range map[string]struct {
		caches    string
		few, rest int
		mustGo    bool
	}{
		"twice the limit":            {caches: isp + "}", few: 10, rest: 490},
		"just over it, among many":   {caches: isp + "}", few: 110, rest: 9890},
		"behind two caches":          {caches: isp + ", upstream: top}, " + top, few: 10, rest: 490},
		"just within it":             {caches: isp + "}", few: 4, rest: 496, mustGo: true},
		"well within it, among many": {caches: isp + "}", few: 30, rest: 9970, mustGo: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := rollover("", ", {id: switch, at: 60d, sign: [B]}", ", peak: 1%")
			people := must.Have(population.Parse("people.yaml", fmt.Appendf(nil, `groups: [%s,
  {name: old, count: %d, software: powerdns, installs: [{at: 20d, anchors: [A, B]}], upstream: isp},
  {name: box, count: %d, software: powerdns, installs: [{at: 60d20h, anchors: [A, B]}], upstream: isp}]`,
				c.caches, c.rest, c.few)))
			seeds := 12
			if c.mustGo {
				seeds = 3
			}
			seen := switchDecisions(t, p, people, seeds)
			if c.mustGo && seen[report.Go] < seeds || !c.mustGo && (seen[report.Go] > 0 || seen[report.NoGo] == 0) {
				t.Errorf("the seeds give %v", seen)
			}
		})
	}
}
