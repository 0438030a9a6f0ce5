package engine_test

import (
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

func TestNeededCountsTheQueriesThatADnsmasqCachePassesOn(t *testing.T) {
	const few, burst = 100, 3000
	for _, c := range []struct {
		client      string
		least, most int64
	}{
		{"upstream: cache, restarts: [{at: 2h}]", burst, 2 * burst},
		{"upstream: below, restarts: [{at: 2h}]", burst, 2 * burst},
		{"upstream: [other, cache], restarts: [{at: 2h}]", burst, 2 * burst},
		{"upstream: cache, forward_first: true, restarts: [{at: 2h}]", burst, 2 * burst},
		{"upstream: cache, born: 2h", burst, 2 * burst},
		{"upstream: cache", 1, few},
		{"upstream: other, restarts: [{at: 2h}]", 1, few},
		{"upstream: cache, validation: off, restarts: [{at: 2h}]", 1, few},
	} {
		sites := lastLoad(t, usualZone+`
end: 3h
sites: [{name: a, share: 100%}, {name: b, share: 0%}]
steps: [{id: review, at: 1h}]`, `
  - {name: cache, count: 1, software: dnsmasq, site: b}
  - {name: below, count: 1, software: dnsmasq, upstream: cache}
  - {name: other, count: 1, software: powerdns, site: b}
  - {name: box, count: 3000, software: powerdns, `+c.client+"}", 1)
		if own, caches := sites[0].UDP.Needed, sites[1].UDP.Needed; own > few || caches < c.least || caches > c.most {
			t.Errorf("%s: their own site needs %d, and their cache's %d", c.client, own, caches)
		}
	}
}

// Its clients ask for the key set as they start, and it has lost its copy.
func TestACacheThatDoesNotValidateLoadsTheRoot(t *testing.T) {
	for _, software := range []string{"unbound", "bind", "knot", "powerdns"} {
		udp := lastLoad(t, usualZone+`
end: 3h
sites: [{name: a, udp_per_second: 20}]
steps: [{id: review, at: 1h}]`, `
  - {name: cache, count: 100, validation: off, restarts: [{at: 2h}], software: `+software+`}
  - {name: box, count: 300, upstream: cache, restarts: [{at: 2h}]}`, 1)[0].UDP
		if udp.Needed < 100 || udp.Dropped == 0 {
			t.Errorf("100 of %s need %d, and %d queries are dropped", software, udp.Needed, udp.Dropped)
		}
	}
}

// neededBehind returns the load of two sites, if 3,000 clients restart together and have some caches to choose from.
func neededBehind(t *testing.T, cache, client string) []report.Site {
	t.Helper()
	return lastLoad(t, usualZone+`
end: 3h
sites: [{name: a, share: 50%}, {name: b, share: 50%}]
steps: [{id: review, at: 1h}]`, `
  - {name: top, count: 1, software: dnsmasq, site: b}
  - {name: other, count: 1, software: dnsmasq, site: a}
  - {name: cache, count: 1, `+cache+`}
  - {name: below, count: 1, software: dnsmasq, upstream: cache}
  - {name: box, count: 3000, restarts: [{at: 2h}], `+client+"}", 1)
}

func TestNeededCountsWhatAnOpaqueCacheMayPassOn(t *testing.T) {
	t.Parallel()
	const either = "updates: opaque, candidates: [{software: unbound}, {software: dnsmasq, %s}]"
	for _, c := range []struct{ cache, client string }{
		{"site: b", "software: powerdns, upstream: cache"},
		{"site: b", "software: bind, upstream: cache"},
		{"site: b", "software: unbound, upstream: below"},
		{"site: b", "software: knot, upstream: cache, forward_first: true, site: a"},
		{"site: b", "software: powerdns, upstream: cache, edns: 512"},
		{"site: b", "software: resolved, upstream: cache, loss: 20%"},
		{"site: b", "software: bind, upstream: cache, loss: 20%"},
		{"upstream: top", "software: rfc5011, upstream: cache"},
	} {
		plain := neededBehind(t, "software: dnsmasq, "+c.cache, c.client)[1]
		for _, cache := range []string{fmt.Sprintf(either, c.cache), "updates: opaque"} {
			open := neededBehind(t, cache, c.client)[1]
			if open.UDP.Needed < plain.UDP.Needed || open.TCP.Needed < plain.TCP.Needed {
				t.Errorf("%+v, %s: the site needs %d and %d over TCP, but %d and %d if the cache is known",
					c, cache, open.UDP.Needed, open.TCP.Needed, plain.UDP.Needed, plain.TCP.Needed)
			}
		}
	}
}

func TestNeededLeavesOutWhatNoCandidateOfACacheWouldPassOn(t *testing.T) {
	const few = 200
	for _, c := range []struct{ candidate, client string }{
		{"software: bind", ""},
		{"software: dnsmasq, site: a", ""},
		{"software: dnsmasq, site: b", ", validation: off"},
	} {
		cache := "updates: opaque, candidates: [{software: unbound}, {" + c.candidate + "}]"
		if got := neededBehind(t, cache, "software: powerdns, upstream: cache"+c.client)[1].UDP.Needed; got > few {
			t.Errorf("%+v: the site needs %d", c, got)
		}
	}
}

func TestNeededCountsAClientAtTheSitesOfEachDnsmasq(t *testing.T) {
	const cache, client = "software: dnsmasq, site: b", "software: powerdns, upstream: "
	alone := neededBehind(t, cache, client+"cache")[1].UDP.Needed
	for _, upstreams := range []string{"[other, cache]", "[top, other, cache]"} {
		for _, site := range neededBehind(t, cache, client+upstreams) {
			if got := site.UDP.Needed; 10*got < 9*alone || 10*got > 11*alone {
				t.Errorf("%s: site %s needs %d, but %d with one cache", upstreams, site.Name, got, alone)
			}
		}
	}
}

func TestNeededCountsWhatADnsmasqWithSeveralCachesMayPassOn(t *testing.T) {
	const client = "software: powerdns, upstream: "
	alone := neededBehind(t, "software: dnsmasq, upstream: top", client+"cache")[1].UDP.Needed
	for _, upstream := range []string{"cache", "below"} {
		for _, site := range neededBehind(t, "software: dnsmasq, upstream: [other, top]", client+upstream) {
			if site.UDP.Needed < alone {
				t.Errorf("behind %s, site %s needs %d, but %d with one cache", upstream, site.Name, site.UDP.Needed, alone)
			}
		}
	}
}

// behindSeveral rehearses clients that restart together behind a dnsmasq, whose two caches run some program.
func behindSeveral(t *testing.T, site, software string) report.Phase {
	t.Helper()
	return run(t, newJobOf(t, usualZone+"\nend: 3h\nsites: [{name: a, "+site+`}]
steps: [{id: review, at: 1h}]
limits: {users_failing: 1%}`, `
  - {name: top, count: 2, users: 0, restarts: [{at: 1h}], software: `+software+`}
  - {name: cache, count: 1, users: 0, software: dnsmasq, restarts: [{at: 61m}], upstream: [top-1, top-2]}
  - {name: box, count: 1000, software: powerdns, restarts: [{at: 2h}], upstream: cache}`, 1))[1]
}

func TestADnsmasqWithSeveralCachesHidesNoShortage(t *testing.T) {
	for software, want := range map[string]report.Decision{"dnsmasq": report.Undecided, "unbound": report.Go} {
		if p := behindSeveral(t, "udp_per_second: 50", software); p.Decision != want {
			t.Errorf("below %s it is %s. %s", software, p.Decision, p.Reason())
		}
	}
}

func TestADnsmasqWithSeveralCachesHidesNoOutageOfTheRoot(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		outage, software string
		want             report.Decision
	}{
		{"from: 110m, for: 40m", "dnsmasq", report.Undecided},
		{"from: 110m, for: 40m", "unbound", report.Go},
		{"from: 2h, for: 1s", "dnsmasq", report.Go},
		{"from: 110m, for: 40m, transport: tcp", "dnsmasq", report.Go},
	} {
		if p := behindSeveral(t, "outages: [{"+c.outage+"}]", c.software); p.Decision != c.want {
			t.Errorf("%+v: it is %s. %s", c, p.Decision, p.Reason())
		}
	}
}

// Random cases seldom have a dnsmasq below another dnsmasq and a second cache.
func TestDetoursAreAsInThePlainScheduler(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 39d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256},
  faults: [{from: 9d, for: 3h, kind: bad-signatures}]}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, share: 50%, outages: [{from: 5d, for: 5h}, {from: 20d, for: 1h, transport: tcp}]},
  {name: b, share: 50%, propagation: 2h, outages: [{from: 5d2h, for: 1h}, {from: 19d, for: 2d}]}]
steps: [{id: publish, at: 2d, publish: [K2]}, {id: switch, at: 36d, sign: [K2]}]`)))
	const cache = "count: 2, anchors: [K1, K2], restarts: [{mean_gap: 9d}], offline: [{mean_gap: 9d, for: 1d}]"
	const box = "count: 20, restarts: [{mean_gap: 5d}], offline: [{mean_gap: 20d, for: 1d}]"
	compareWithPlain(t, newJob(t, p, must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: top, software: dnsmasq, `+cache+`}
  - {name: other, software: unbound, `+cache+`}
  - {name: both, software: dnsmasq, upstream: [top-1, top-2], `+cache+`}
  - {name: mixed, software: dnsmasq, upstream: [top-1, other-1], `+cache+`}
  - {name: lax, software: knot, validation: off, upstream: both, `+cache+`}
  - {name: binds, software: bind, upstream: both, `+box+`}
  - {name: stuck, software: powerdns, upstream: mixed, `+box+`}
  - {name: small, software: unbound, edns: 512, upstream: [both-1, mixed-1], `+box+`}
  - {name: below, software: unbound, upstream: lax, `+box+"}"))), 1))
}

func TestAnOutageGathersTheClientsOfADnsmasqToo(t *testing.T) {
	needed := func(client string) int64 {
		return lastLoad(t, `
zone: {dnskey_ttl: 24h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
end: 42h
sites: [{name: a, share: 50%, outages: [{from: 31h, for: 3h}]}, {name: b, share: 50%, outages: [{from: 31h, for: 4h}]}]
steps: [{id: review, at: 30h}]`, `
  - {name: cache, count: 1, users: 0, software: dnsmasq, site: a, restarts: [{at: 29h}]}
  - {name: late, count: 1, users: 0, software: dnsmasq, site: b, restarts: [{at: 29h}]}
  - {name: box, count: 5000, users: 10, software: resolved, `+client+"}", 1)[0].UDP.Needed
	}
	direct := needed("site: a")
	for _, client := range []string{"upstream: cache", "upstream: [late, cache]"} {
		if passed := needed(client); 10*passed < 9*direct {
			t.Errorf("%s: the site needs %d, but %d if they ask it themselves", client, passed, direct)
		}
	}
}

func TestTriesThroughADnsmasqOutlastABriefOutage(t *testing.T) {
	for outage, want := range map[string]int64{"1s": 0, "10m": 10} {
		job := newJobOf(t, usualZone+"\nend: 3h\nsites: [{name: a, outages: [{from: 2h, for: "+outage+`}]}]
steps: [{id: review, at: 1h}]`, `
  - {name: cache, count: 1, software: dnsmasq, restarts: [{at: 1h}]}
  - {name: box, count: 10, software: resolved, upstream: cache, restarts: [{at: 2h}]}`, 1)
		if failing := run(t, job)[1].Causes["root-outage"]; failing != want {
			t.Errorf("%d fail of an outage of %s", failing, outage)
		}
	}
}

func TestAClientFallsBackWhenADnsmasqRefusesTheSet(t *testing.T) {
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
end: 90h
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
steps: [{id: switch, at: 50h, publish: [K2], sign: [K2]}]`)))
	for _, c := range []struct {
		cache, client string
		failing       int64
	}{
		{"", "knot, forward_first: true", 0},
		{", forwarding: strict", "unbound, forward_first: true", 0},
		{", forwarding: strict", "bind, forward_first: true", 0},
		{"", "knot", 5},
	} {
		people := must.Have(population.Parse("population.yaml", []byte(`
groups:
  - {name: cache, count: 1, software: dnsmasq, anchors: [K1, K2], restarts: [{at: 49h}]`+c.cache+`}
  - {name: box, count: 5, updates: manual, anchors: [K1, K2], restarts: [{at: 51h}], upstream: cache,
     software: `+c.client+"}")))
		if failing := run(t, newJob(t, p, people, 1))[1].Causes["upstream-failing"]; failing != c.failing {
			t.Errorf("%+v: %d fail because their cache does", c, failing)
		}
	}
}

func TestThePlayHasTheQueriesThatADnsmasqCachePassesOn(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const caches = `
  - {name: cache, count: 1, users: 0, software: dnsmasq, anchors: [K1, K2]}
  - {name: box, count: 3000, users: 1000, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}], upstream: `
	for _, c := range []struct {
		capacity int64
		upstream string
		want     report.Decision
		played   bool
	}{
		{5, "cache", report.NoGo, true},
		{5, "isp", report.Go, false},
		{2500, "cache", report.Go, true},
		{10000, "cache", report.Go, false},
	} {
		s := storm{sites: withCapacity(c.capacity), limits: "users_failing: 20%", groups: caches + c.upstream + "}"}
		p := run(t, s.job())[1]
		if p.Decision != c.want || (p.Played != nil) != c.played {
			t.Errorf("%+v: it is %s, with %+v. %s", c, p.Decision, p.Played, p.Reason())
		}
	}
}

// A query that is passed on reaches the root a second later, and there meets those of the large resolvers.
func TestThePlayHasTheQueriesThatAnotherCacheMayPassOn(t *testing.T) {
	const groups = `
  - {name: near, count: 1, users: 0, software: dnsmasq, anchors: [K1, K2], site: a}
  - {name: remote, count: 1, users: 0, software: dnsmasq, anchors: [K1, K2], site: b}
  - {name: dark, count: 1, users: 0, anchors: [K1, K2], site: b, updates: opaque,
     candidates: [{software: unbound}, {software: dnsmasq}]}
  - {name: large, count: 20, users: 100000, software: once, anchors: [K1, K2], site: b, restarts: [{at: 2h1s}]}
  - {name: box, count: 1000, users: 0, software: powerdns, anchors: [K1, K2], restarts: [{at: 2h}], upstream: %s}
profiles: {once: {base: powerdns, tries: 1}}`
	for upstream, want := range map[string]report.Decision{
		"near": report.Go, "[near, remote]": report.Undecided, "dark": report.Undecided,
	} {
		s := storm{
			sites:  "{name: a, share: 100%}, {name: b, share: 0%, udp_per_second: 100}",
			limits: "users_failing: 1%, after: 0s", groups: fmt.Sprintf(groups, upstream),
		}
		if p := run(t, s.job())[1]; p.Decision != want {
			t.Errorf("behind %s it is %s, with %+v. %s", upstream, p.Decision, p.Played, p.Reason())
		}
	}
}

func TestADnsmasqCacheHidesNoOutageOfTCP(t *testing.T) {
	const sites = "{name: a, outages: [{from: 110m, for: 30m, transport: tcp}]}"
	for edns, want := range map[string]report.Decision{"512": report.NoGo, "1232": report.Go} {
		job := newJobOf(t, usualZone+"\nend: 3h\nsites: ["+sites+`]
steps: [{id: review, at: 1h}]
limits: {users_failing: 1%}`, `
  - {name: cache, count: 1, software: dnsmasq, restarts: [{at: 1h}]}
  - {name: box, count: 10, software: powerdns, upstream: cache, restarts: [{at: 2h}], edns: `+edns+"}", 1)
		if p := run(t, job)[1]; p.Decision != want {
			t.Errorf("with a buffer of %s it is %s. %s", edns, p.Decision, p.Reason())
		}
	}
}
