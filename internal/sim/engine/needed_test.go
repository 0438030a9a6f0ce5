package engine_test

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// newJobOf completes a plan of two keys.
func newJobOf(t *testing.T, rest, groups string, seed uint64) *engine.Job {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", []byte(`
start: 2030-01-01
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -1h}}`+rest)))
	return newJob(t, p, must.Have(population.Parse("population.yaml", []byte("groups:"+groups))), seed)
}

// lastLoad rehearses such a plan, and returns the load on the sites in its last phase.
func lastLoad(t *testing.T, rest, groups string, seed uint64) []report.Site {
	t.Helper()
	phases := run(t, newJobOf(t, rest, groups, seed))
	return phases[len(phases)-1].Sites
}

const usualZone = `
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}`

func TestNeededHasABurst(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		plan, groups string
		least        int64
	}{
		"after an observation has ended the doubt about its resolvers": {usualZone + `
end: 32d
sites: [{name: a}]
steps: [{id: switch, at: 9d, sign: [K2]}, {id: review, at: 30d}]`, `
  - {name: box, count: 3000, software: powerdns, anchors: [K1, K2], born: 1h, observed_at: 29d}`, 3000},
		"of hurried probes whose truncated replies lead nowhere": {`
end: 10d
zone: {dnskey_ttl: 4d, signature_validity: 11d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
sites: [{name: a, outages: [{from: 9d, for: 1d, transport: tcp}]}]
steps: [{id: review, at: 9d}]`, `
  - {name: box, count: 3000, edns: 512, born: 1h}`, 3000},
		"of a few busy resolvers among many": {usualZone + `
end: 3h
sites: [{name: a, outages: [{from: 2h, for: 30s}]}]
steps: [{id: review, at: 1h}]`, `
  - {name: small, count: 530000, software: powerdns}
  - {name: large, count: 15, users: 20000, software: powerdns, restarts: [{at: 2h1s}]}`, 750},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				if needed := lastLoad(t, c.plan, c.groups, seed)[0].UDP.Needed; needed < c.least {
					t.Errorf("with seed %d it needs %d, want at least %d", seed, needed, c.least)
				}
			}
		})
	}
}

// Otherwise the capacity that a report asks for would not settle it.
func TestNeededDoesNotDependOnTheCapacity(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var needed [2][]int64
	for i, capacity := range []int{500, 50_000} {
		sites := ""
		for _, name := range "abcdefghijklmnopqrst" {
			sites += fmt.Sprintf("{name: %c, udp_per_second: %d}, ", name, capacity)
		}
		for _, site := range lastLoad(t, usualZone+"\nend: 3h\nsteps: [{id: review, at: 1h}]\nsites: ["+sites+"]", `
  - {name: box, count: 600000, software: powerdns, restarts: [{at: {uniform: [2h, 2h20s]}}]}`, 1) {
			needed[i] = append(needed[i], site.UDP.Needed)
		}
	}
	if diff := cmp.Diff(needed[0], needed[1]); diff != "" {
		t.Errorf("(-with little +with much):\n%s", diff)
	}
}

const longTTL = `
end: 3h
zone: {dnskey_ttl: 96h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
`

// The census may count none of the fleet.
func TestASiteThatStandsInForAnotherAllowsForThatOnesSample(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const sites = `sites: [{name: a, share: 98%, outages: [{from: 30m, for: 9d}]}, {name: b, share: 2%}]
steps: [{id: review, at: 1h}]`
	const groups = ` [{name: small, count: 600000, software: dnsmasq},
  {name: fleet, count: 80, updates: manual, restarts: [{at: 2h}]}]`
	for seed := range uint64(6) {
		if needed := lastLoad(t, longTTL+sites, groups, seed)[1].UDP.Needed; needed < 80 {
			t.Errorf("with seed %d, a burst of 80 needs %d", seed, needed)
		}
	}
}

// A resolver that rejects every reply asks each site in turn, and the census may count none of these.
func TestASmallSiteIsPlayedForTheFloodsOfAnothersResolvers(t *testing.T) {
	t.Parallel()
	const sites = "sites: [{name: a, share: 99.9%}, {name: b, share: 0.1%, tcp_per_second: 1}]"
	const groups = ` [{name: small, count: 130000, validation: off},
  {name: stale, count: 8, software: bind, updates: manual, edns: 512, anchors: [other]}]`
	for seed := range uint64(4) {
		if lastLoad(t, longTTL+sites, groups, seed)[1].TCP.Dropped == 0 {
			t.Errorf("with seed %d, nothing is dropped", seed)
		}
	}
}

// A fifth of all tries are lost and sent again, so each fetch takes 1.25 queries.
func TestRetriesAfterLossCountWithTheFirstTry(t *testing.T) {
	peak := lastLoad(t, longTTL+"steps: [{id: review, at: 1h}]",
		" [{name: g, count: 10000, software: resolved, loss: 20%, restarts: [{at: 1h}]}]", 1)[0].UDP.Peak
	if peak < 12_490 || peak > 12_510 {
		t.Errorf("10,000 fetches make a peak of %d", peak)
	}
}

// BIND turns to TCP after two drops. After loss, 10,000 × 0.8⁴ of its fifth tries still come over UDP.
func TestRetriesAfterLossCountOverUDP(t *testing.T) {
	needed := lastLoad(t, longTTL+"steps: [{id: review, at: 3604s}]\nsites: [{name: a, share: 99%}, {name: b, share: 1%}]",
		" [{name: g, count: 10000, software: bind, updates: manual, loss: 80%, restarts: [{at: 1h}]}]", 1)[0].UDP.Needed
	if needed < 4000 {
		t.Errorf("it needs %d", needed)
	}
}

// One fetch in 80 seconds would otherwise have months of a small run played.
func TestAThinLoadThatIsNeverInStepNeedsLittle(t *testing.T) {
	needed := lastLoad(t, usualZone+"\nend: 40d\nsteps: [{id: review, at: 1d}]",
		" [{name: g, count: 260, software: powerdns}]", 1)[0].UDP.Needed
	if needed < 2 || needed > 15 {
		t.Errorf("it needs %d", needed)
	}
}

// The opaque resolvers could fill the site only by the usual sample's margin, so the first phase takes two lotteries.
func TestACloserLookForALaterPhaseChangesNoEarlierReport(t *testing.T) {
	const groups = " [{name: g, count: 40000, software: powerdns}, {name: o, count: 30, updates: opaque}]"
	var first []report.Phase
	for _, later := range []int{5000, 60} {
		first = append(first, run(t, newJobOf(t, longTTL+fmt.Sprintf(`limits: {users_failing: 1%%}
steps: [{id: review, at: 1h}]
sites: [{name: a, udp_per_second: 120, changes: [{at: 2h, udp_per_second: %d}]}]`, later), groups, 1))[0])
	}
	if diff := cmp.Diff(first[0], first[1]); diff != "" {
		t.Errorf("(-with ample capacity later +with little):\n%s", diff)
	}
}
