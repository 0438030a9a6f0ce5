package examples_test

import (
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// smallPlan serves 864 bytes, then 1,139 from publish, 1,425 from revoke, and 1,700 from standby.
const smallPlan = `
start: 2027-01-01
end: 140d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: good, share: 100%, max_reply: 4096}
  - {name: slow, share: 0%, propagation: 6h}
  - {name: down, share: 0%, outages: [{from: 20d, for: 5d}]}
  - {name: no-tcp, share: 0%, outages: [{from: 100d, for: 10d, transport: tcp}]}
  - {name: tiny, share: 0%, udp_per_second: 1}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 60d, sign: [K2]}
  - {id: revoke, at: 100d, revoke: [K1]}
  - {id: standby, at: 130d, publish: [K3]}
limits: {users_failing: 10%, after: 72h}
`

// caches are the upstreams that a case may name.
const caches = `
  - {name: resting, count: 1, users: 0, restarts: [{at: 0d}], offline: [{at: 20d, for: 5d}]}
  - {name: passing, count: 1, users: 0, updates: manual, forwarding: pass}
  - {name: strict, count: 1, users: 0, updates: manual, forwarding: strict, restarts: [{at: 60d}]}
  - {name: middle, count: 1, users: 0, upstream: strict}
  - {name: walled, count: 1, users: 0, edns: 4096, tcp: false}
  - {name: udp-only, count: 1, users: 0, edns: 4096, tcp: disabled}
  - {name: terse, count: 1, users: 0, max_reply: 1232}
  - {name: unsigned, count: 1, users: 0, validation: off, forwarding: unsigned}
  - {name: relay, count: 1, users: 0, validation: off, upstream: unsigned}
`

// Each case is worked out from RFC 5011: a probe every day, a hold-down of 30 days, a TTL of
// two days, and three tries in six seconds. It gives the phases baseline, publish, switch, revoke and
// perhaps standby as "ok", "risk", or a cause with "@" before its first moment, where that is not drawn.
var fieldCases = []struct{ why, fields, want string }{
	{"nothing disturbs it", "state: kept", "ok ok ok ok"},
	{"restarts with state do no harm", "restarts: [{every: 1d}]", "ok ok ok ok"},

	{"born with a day to spare", "born: 29d", "offline ok ok ok"},
	{"its hold-down ends in the second of the switch", "born: 30d", "offline risk late-start@61d validation-off@100d"},
	{"born after the switch", "born: 70d", "offline offline late-start@70d validation-off@100d"},
	{"born with the new key", "born: 70d, anchors: [K1, K2]", "offline offline ok ok"},
	{"born after the end", "born: 300d", "offline offline offline offline"},
	{"no anchor at all", "anchors: []", "validation-off@0s validation-off@10d validation-off@60d validation-off@100d"},

	{"a learned key needs no sighting", "learned: [K1, K2], offline: [{at: 5d, for: 54d}]", "ok ok ok ok"},
	{"lost state forgets it", "learned: [K1, K2], state: lost, restarts: [{at: 50d}]",
		"ok risk lost-state@61d validation-off@100d"},
	{"so does read-only state", "state: read-only, restarts: [{at: 50d}]",
		"ok risk read-only-state@61d validation-off@100d"},
	{"but not until it restarts", "state: read-only", "ok ok ok ok"},

	{"nobody edits it", "updates: manual, restarts: [{at: 59d}]", "ok risk stale-anchor@61d stale-anchor@100d"},
	{"installed in time", "updates: package, installs: [{at: 59d, anchors: [K1, K2]}]", "ok ok ok ok"},
	{"installed late", "updates: package, installs: [{at: 70d, anchors: [K1, K2]}]", "ok risk stale-anchor ok"},
	{"an install drops the old key early", "updates: package, installs: [{at: 50d, anchors: [K2]}]",
		"ok stale-anchor@50d ok ok"},
	{"lost state falls back on the new image",
		"state: lost, installs: [{at: 20d, anchors: [K1, K2]}], restarts: [{at: 59d}]", "ok ok ok ok"},

	{"a sighting on each side of the hold-down is enough", "offline: [{at: 15d, for: 40d}]", "ok ok ok ok"},
	{"its first sighting is a day late", "offline: [{at: 9d, for: 22d}]",
		"ok risk missed-sightings@61d validation-off@100d"},
	{"its last sighting comes after the switch", "offline: [{at: 15d, for: 46d}]",
		"ok ok missed-sightings@61d validation-off@100d"},
	{"away for a whole phase", "offline: [{at: 59d, for: 42d}]", "ok ok offline ok"},

	{"behind by less than the inception offset", "clock_offset: -30m, restarts: [{at: 20d}]", "ok ok ok ok"},
	{"behind by more, just after a signing", "clock_offset: -2h, restarts: [{at: 20d}]",
		"timing clock-error@20d timing timing"},
	{"ahead by less than the 11 days left at a signing", "clock_offset: 10d", "ok ok ok ok"},
	{"ahead by more than the validity", "clock_offset: 30d",
		"clock-error@0s clock-error@10d clock-error@60d clock-error@100d"},
	{"drift passes an hour on day 42", "clock_drift_ppm: -1000, restarts: [{every: 10d}]",
		"ok clock-error@50d clock-error@60d clock-error@100d"},

	{"the revoked set needs TCP", "tcp: false, restarts: [{at: 100d}]", "ok ok ok response-too-large@100d6s"},
	{"it just fits", "tcp: false, edns: 1425", "ok ok ok ok"},
	{"it is a byte too large", "tcp: false, edns: 1424", "ok ok ok response-too-large"},
	{"a small buffer with TCP", "edns: 512", "ok ok ok ok"},
	{"only the largest set is fragmented", "edns: 4096, fragments: false", "ok ok ok ok fragments-lost"},
	{"a modest buffer takes it over TCP instead", "edns: 1232, fragments: false", "ok ok ok ok ok"},
	{"a site truncates above 1,232 bytes", "site: slow, tcp: false, edns: 4096", "ok ok ok response-too-large"},
	{"a small MTU fragments sooner", "edns: 4096, fragments: false, mtu: 1452", "ok ok ok fragments-lost"},
	{"the packet just fits", "edns: 4096, fragments: false, mtu: 1453", "ok ok ok ok fragments-lost"},
	{"every packet is lost", "loss: 100%, restarts: [{at: 0d}]",
		"packet-loss@0s packet-loss@10d packet-loss@60d packet-loss@100d"},

	{"it fails as soon as its cache is off", "upstream: resting", "ok upstream-down@20d ok ok"},
	{"forward-first outlives its cache", "upstream: resting, forward_first: true", "ok ok ok ok"},
	{"a firewall before the root leaves a cache's clients their TCP", "upstream: walled, edns: 1232", "ok ok ok ok"},
	{"a cache that has TCP disabled does not", "upstream: udp-only, edns: 1232", "ok ok ok response-too-large"},
	{"which is harmless while replies fit", "upstream: udp-only, edns: 4096", "ok ok ok ok"},
	{"a cache's largest reply binds a client without TCP", "upstream: terse, edns: 4096, tcp: false",
		"ok ok ok response-too-large"},
	{"a cache without signatures", "upstream: unsigned", "opaque opaque opaque opaque"},
	{"even behind a relay", "upstream: relay", "opaque opaque opaque opaque"},
	{"a cache passes on what it cannot validate", "upstream: passing", "ok ok ok ok"},
	{"a strict cache does not", "upstream: strict", "ok ok upstream-failing upstream-failing@100d"},
	{"nor to the clients of its clients", "upstream: middle", "ok ok upstream-failing upstream-failing@100d"},
	{"forward-first gets round it", "upstream: strict, forward_first: true", "ok ok ok ok"},

	{"a prompt site serves the switch at once", "site: good, updates: manual, restarts: [{at: 60d}]",
		"ok risk stale-anchor@60d stale-anchor@100d"},
	{"a slow site still serves the old set", "site: slow, updates: manual, restarts: [{at: 60d}]",
		"ok risk stale-anchor@62d stale-anchor@100d"},
	{"its only site is out", "site: down, restarts: [{at: 21d}]", "ok root-outage@21d6s ok ok"},
	{"its only site has no TCP", "site: no-tcp, restarts: [{at: 101d}]", "ok ok ok root-outage@101d6s"},

	{"nothing is known of it", "updates: opaque", "opaque opaque opaque opaque"},
	{"its candidates agree",
		"updates: opaque, candidates: [{updates: automatic}, {updates: manual, anchors: [K1, K2]}]", "ok ok ok ok"},
	{"they part at the switch", "updates: opaque, candidates: [{updates: automatic}, {updates: manual}]",
		"ok risk opaque opaque"},
	{"both fail, and the first gives the cause",
		"updates: opaque, candidates: [{updates: manual}, {born: 0d, state: lost, restarts: [{at: 50d}]}]",
		"ok risk stale-anchor stale-anchor@100d"},
}

// rehearseSmall takes some groups through smallPlan, and returns the first resolver's records beside the report.
func rehearseSmall(t *testing.T, groups string) (phases []report.Phase, first []verdict.Record) {
	t.Helper()
	return rehearseText(t, smallPlan, groups)
}

func rehearseText(t *testing.T, planText, groups string) (phases []report.Phase, first []verdict.Record) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	p, err := plan.Parse("plan.yaml", []byte(planText))
	check(err)
	pop, err := population.Parse("population.yaml", []byte("groups:\n"+groups))
	check(err)
	job, err := engine.NewJob(p, pop.Manifest, pop.Chunks, 1)
	check(err)
	phases, shares, err := job.Run(t.Context(), engine.Options{Threads: 1})
	check(err)
	for phase := range phases {
		block, err := job.Block(t.Context(), shares, phase, 0)
		check(err)
		records, err := job.Records(0, block)
		check(err)
		first = append(first, records[0])
	}
	return phases, first
}

func TestEachFieldOnItsOwn(t *testing.T) {
	for _, c := range fieldCases {
		t.Run(c.why, func(t *testing.T) {
			_, records := rehearseSmall(t, "  - {name: case, count: 1, "+c.fields+"}"+caches)
			for phase, want := range strings.Fields(c.want) {
				r := records[phase]
				got := r.Cause.String()
				switch {
				case r.Verdict == verdict.Validates && r.AtRisk():
					got = "risk"
				case r.Verdict == verdict.Validates:
					got = "ok"
				case strings.Contains(want, "@"):
					got += "@" + input.FormatDuration(r.FirstFailure)
				}
				if got != want {
					t.Errorf("{%s} in phase %d: got %s, want %s", c.fields, phase, got, want)
				}
			}
		})
	}
}

func TestASiteServesItsCapacityOnAverage(t *testing.T) {
	// One a second: each of the three tries serves about one of the thousand, and the others retry
	// after about 15 minutes.
	phases, _ := rehearseSmall(t, "  - {name: herd, count: 1000, site: tiny, born: 20d}")
	publish := phases[1]
	expect(t, "overloaded", publish.Causes["overload"], 991, 999)
	expect(t, "failing at the end", publish.FailingAtEnd, 0, 0)
	expect(t, "peak", publish.Sites[4].UDP.Peak, 1000, 1001)
}

func TestTheLimitCountsUsersOnceTheGraceIsOver(t *testing.T) {
	// Of 100 users, 10 may be failing 72 hours after the switch.
	for _, c := range []struct {
		failing, unknown int
		repaired         string
		want             report.Decision
	}{
		{10, 0, "90d", report.Go},
		{11, 0, "90d", report.NoGo},
		{11, 0, "63d", report.Go},
		{11, 0, "63d54s", report.Go}, // 9.9 users in that minute
		{11, 0, "63d55s", report.NoGo},
		{6, 4, "90d", report.Go},
		{6, 5, "90d", report.Undecided},
		{11, 5, "90d", report.NoGo},
	} {
		phases, _ := rehearseSmall(t, fmt.Sprintf(`
  - {name: stuck, count: 1, users: %d, updates: manual, installs: [{at: %s, anchors: [K2]}]}
  - {name: unknown, count: 1, users: %d, updates: opaque}
  - {name: rest, count: 1, users: %d}`, c.failing, c.repaired, c.unknown, 100-c.failing-c.unknown))
		if got := phases[2].Decision; got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestWhatHappenedBeforeTheStartCounts(t *testing.T) {
	const standbyPlan = `
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -10d}}
steps: [{id: switch, at: 24d, sign: [K2]}]
`
	for fields, want := range map[string]verdict.Cause{
		"offline: [{at: -17d, for: 30d}]": verdict.MissedSightings, // still off at the start
		"offline: [{at: -17d, for: 15d}]": verdict.MissedSightings, // back just before it
		"offline: [{at: -7d, for: 20d}]":  verdict.NoCause,         // it saw K2 before it left
		"offline: [{at: -17d, for: 5d}]":  verdict.NoCause,

		"state: lost, restarts: [{at: -1d}]":  verdict.LostState,
		"state: lost, restarts: [{at: -20d}]": verdict.NoCause,
		"state: kept, restarts: [{at: -1d}]":  verdict.NoCause,

		"state: read-only, read_only_from: -100d, restarts: [{at: 1d}]":  verdict.ReadOnlyState,
		"state: read-only, read_only_from: -100d, restarts: [{at: -1d}]": verdict.ReadOnlyState,
		"state: read-only, read_only_from: -5d, restarts: [{at: 1d}]":    verdict.NoCause, // the timer was saved
		"state: read-only, read_only_from: -100d":                        verdict.NoCause, // it never restarts
	} {
		_, records := rehearseText(t, standbyPlan, "  - {name: case, count: 1, "+fields+"}")
		if got := records[1].Cause; got != want {
			t.Errorf("%s: the switch gives %q, want %q", fields, got, want)
		}
	}
}

func TestTheOrderOfCandidatesCannotGiveAGo(t *testing.T) {
	const mended, stuck = "{updates: package, installs: [{at: 62d12h, anchors: [K2]}]}", "{updates: manual}"
	for candidates, want := range map[string]report.Decision{mended + ", " + stuck: report.Undecided,
		stuck + ", " + mended: report.Undecided} {
		phases, _ := rehearseSmall(t, "  - {name: case, count: 1, updates: opaque, candidates: ["+candidates+"]}")
		if got := phases[2].Decision; got != want {
			t.Errorf("candidates %s: the switch is %s, want %s", candidates, got, want)
		}
	}
}

func TestACandidateInDoubtKeepsAResolverFromBeingKnownToFail(t *testing.T) {
	phases, _ := rehearseSmall(t, `
  - {name: box, count: 1, users: 0, updates: opaque}
  - {name: case, count: 1, updates: opaque, candidates: [{updates: manual}, {anchors: [K1, K2], upstream: box}]}`)
	if got := phases[2].Decision; got != report.Undecided {
		t.Errorf("the switch is %s, want undecided", got)
	}
}

// Sixty resolvers are stuck on K1, so the queries of all in a second are those of one in a minute.
// The real programs' figures are in docs/reference/profiles.md.
func TestFailingResolversAskAsOftenAsTheRealPrograms(t *testing.T) {
	for fields, eachMinute := range map[string]int64{
		"software: unbound, users: 6000": 5, "software: bind, users: 6000": 26, "software: powerdns, users: 6000": 0,
		"software: knot, users: 300": 300, "software: knot, users: 6000": 3000,
		"software: dnsmasq, users: 300": 60, "software: dnsmasq, users: 6000": 1200,
	} {
		phases, _ := rehearseSmall(t, "  - {name: stuck, count: 60, updates: manual, site: good, "+fields+"}")
		expect(t, fields, phases[2].Sites[0].UDP.Sustained, max(eachMinute-1, 0), eachMinute+1)
	}
}

func TestRandomRestartsReachBackBeforeTheStart(t *testing.T) {
	const longPublished = `
start: 2027-01-01
end: 10d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
steps: [{id: switch, at: 2d, sign: [K2]}]
`
	phases, _ := rehearseText(t, longPublished,
		"  - {name: case, count: 10000, state: lost, restarts: [{mean_gap: 30d}]}")
	// All fail who restart in the 30 days before the switch or the 8 after: 1 - e^(-38/30) of them.
	expect(t, "failing at the switch", phases[1].Fails, 7000, 7400)
}

func TestACacheWithoutSignaturesServesThoseWhoDoNotValidate(t *testing.T) {
	excepting := strings.Replace(smallPlan, "after: 72h", "after: 72h, except: [validation-off]", 1)
	for _, software := range []string{"rfc5011", "dnsmasq"} {
		phases, _ := rehearseText(t, excepting,
			"  - {name: case, count: 1, validation: off, upstream: relay, software: "+software+"}"+caches)
		if got := phases[2].Decision; got != report.Go {
			t.Errorf("with %s the switch is %s", software, got)
		}
	}
}
