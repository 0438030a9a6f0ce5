package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/report"
)

var (
	luckCases = flag.Uint64("luck-cases", 24, "random inputs in which the hours of timers may decide")
	luckFrom  = flag.Uint64("luck-from", 0, "the first of them")
)

// closeCalls draws plans with little time to spare, and resolvers to which things happen near the steps.
// They have no random value, so the seed decides only the timers, the home sites and the lost packets.
type closeCalls struct {
	*rand.Rand
	ttl   int64
	steps []int64
}

func oneOf[T any](g *closeCalls, options ...T) T { return options[g.IntN(len(options))] }

func (g *closeCalls) maybe(oneIn int, format string, values ...any) string {
	if g.IntN(oneIn) > 0 {
		return ""
	}
	return fmt.Sprintf(format, values...)
}

// near returns a second that is some part of a timer from a step, or a hold-down before that.
func (g *closeCalls) near() int64 {
	by := g.Int64N(oneOf(g, g.ttl/8, g.ttl, g.ttl, input.Day, 3*input.Day))
	return max(oneOf(g, g.steps...)+oneOf(g, by, -by, -by)-oneOf[int64](g, 0, 0, 0, 30*input.Day), 1)
}

func (g *closeCalls) plan() string {
	const minute, hour, day = input.Minute, input.Hour, input.Day
	ttls := []int64{10 * minute, 45 * minute, hour, 12 * hour, 2 * day, 2 * day, 4 * day}
	first := oneOf(g, ttls...)
	g.ttl = first
	var steps []string
	at := int64(0)
	step := func(id string, after int64, does string) {
		at += after
		steps, g.steps = append(steps, fmt.Sprintf("{id: %s, at: %ds, %s}", id, at, does)), append(g.steps, at)
	}
	changeTTL := func(id string, after int64) {
		if g.IntN(4) == 0 {
			g.ttl = oneOf(g, ttls...)
			step(id, after, fmt.Sprintf("dnskey_ttl: %ds", g.ttl))
		}
	}
	soon := func() int64 { return g.ttl + oneOf(g, 0, minute, g.ttl/2, g.ttl, 6*hour, 9*day) }
	changeTTL("before", 3*day)
	step("publish", 7*day, "publish: [B]")
	if g.IntN(8) == 0 {
		step("withdraw", 2*g.ttl, "remove: [B]")
		step("again", 1+g.Int64N(g.ttl), "publish: [B]")
	}
	learnedAt := at + 30*day + max(g.ttl, 2*hour)
	changeTTL("meanwhile", 20*day)
	step("switch", learnedAt-at+oneOf(g, 0, 4*hour, g.ttl, 20*day, 60*day), "sign: [B]"+g.maybe(3, ", compromise: [A]"))
	if g.IntN(3) > 0 {
		step("revoke", 10*day, "revoke: [A]")
		if g.IntN(3) > 0 {
			step("remove", soon(), "remove: [A]")
		}
	}
	end := at + soon()
	fault := g.maybe(5, ", faults: [{from: %ds, for: %s, kind: bad-signatures}]", min(g.near(), end-1), oneOf(g, "3h", "9h"))
	outage := g.maybe(2, ", outages: [{from: %ds, for: %s}]", min(g.near(), end-1), oneOf(g, "3h", "9h"))
	sites := g.maybe(3, "sites: [{name: a, share: 70%%}, {name: b, share: 30%%, propagation: %s%s}]",
		oneOf(g, "20m", "9h", "2d"), outage)
	except := g.maybe(4, ", except: [%s]", oneOf(g, "clock-error", "offline", "root-outage", "validation-off"))
	validity := oneOf(g, 21*day, 21*day, 21*day, 10*day+hour, 10*day+hour+max(first, g.ttl))
	return fmt.Sprintf(`start: 2027-01-01
end: %ds
zone: {dnskey_ttl: %ds, signature_validity: %ds, resign_every: 10d, zsk: {algorithm: RSASHA256}%s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [%s]
limits: {users_failing: 1%%%s}
%s
`, end, first, validity, fault, strings.Join(steps, ", "), except, sites)
}

// life returns the fields of a resolver that has most of what it needs.
func (g *closeCalls) life() string {
	software := oneOf(g, append(profile.Names(), "bind", "unbound", "knot")...)
	keys := oneOf(g, "", ", anchors: [A, B]", ", anchors: [A, B]",
		fmt.Sprintf(", installs: [{at: %ds, anchors: %s}]", g.near(), oneOf(g, "[A, B]", "[A, B]", "[B]")),
		", anchor_refresh: {every: 1d}")
	if slices.Contains([]string{"bind", "unbound", "knot", "rfc5011"}, software) {
		seen := fmt.Sprintf(", learned: %s, observed_at: %ds", oneOf(g, "[A]", "[B]", "[A, B]"), g.near())
		keys = oneOf(g, "", keys, seen, seen)
	}
	return "software: " + software + keys + g.maybe(4, ", restarts: [{at: %ds}]", g.near()) +
		g.maybe(10, ", offline: [{at: %ds, for: %s}]", g.near(), oneOf(g, "1h", "3d")) +
		g.maybe(10, ", tcp: false") + g.maybe(10, ", max_ttl: 6h") +
		g.maybe(10, ", clock_offset: %s", oneOf(g, "-70m", "-3h", "1d", "10d")) + g.maybe(12, ", loss: %s", oneOf(g, "2%", "30%"))
}

func closeCall(seed uint64) populationtest.Case {
	g := &closeCalls{Rand: rand.New(rand.NewPCG(seed, 145))}
	c := populationtest.Case{Plan: g.plan(), Groups: "groups:\n"}
	upstream := ""
	for tier := range oneOf(g, 0, 0, 0, 1, 1, 2) {
		life := oneOf(g, g.life(), "software: powerdns, anchors: [A, B]", "validation: 'off'")
		c.Groups += fmt.Sprintf("- {name: cache%d, count: 1, users: 0, %s%s}\n", tier, life, upstream)
		upstream = fmt.Sprintf(", upstream: cache%d", tier)
	}
	size := oneOf(g, "count: 1, users: 300", "count: 1, users: 300", "count: 300")
	if size == "count: 300" && upstream == "" { // Without a shared date, chance would decide near a limit.
		size += fmt.Sprintf(", born: %ds", -g.Int64N(input.Day))
	}
	if upstream == "" && strings.Contains(c.Plan, "sites:") {
		upstream = g.maybe(2, ", site: b")
	}
	c.Groups += fmt.Sprintf("- {name: isp, %s, %s%s}\n", size, g.life(), upstream)
	return c
}

func TestNoPhaseIsAGoOnOneSeedAndANoGoOnAnother(t *testing.T) {
	testsize.Long(t)
	var inputs []uint64
	for i := range *luckCases {
		inputs = append(inputs, *luckFrom+i)
	}
	for _, number := range inputs {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			c := closeCall(number)
			p, pop := c.Load(t)
			if seen, _ := goesBesideNoGoes(t, p, pop); len(seen) > 0 {
				t.Errorf("%v\n%s", seen, c)
			}
		})
	}
}

// In each, about as many of 300 fail at once as a limit allows.
func TestTheDrawsOfAFleetDecideNoPhaseNearALimit(t *testing.T) {
	testsize.Long(t)
	caches := closeCall(23087)
	caches.Groups = strings.Replace(caches.Groups, "count: 300", "count: 300, users: 0", 1) +
		"- {name: box, count: 1500, software: dnsmasq, anchors: [A, B], upstream: isp}\n"
	for name, c := range map[string]populationtest.Case{
		"until their helpers run": closeCall(23087), "with their clients": caches, "with no margin left": closeCall(813034),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, pop := c.Load(t)
			if found, differ := goesBesideNoGoes(t, p, pop); len(found) > 0 || !differ {
				t.Errorf("the seeds differ: %t. %v", differ, found)
			}
		})
	}
}

// All lose 30% of their packets. In the first the limit allows three of 300, and on some seeds only one fails at a time.
// In the others one large resolver fails on a few seeds in a thousand.
func TestTheDrawsOfAHandfulDecideNoPhase(t *testing.T) {
	testsize.Long(t)
	for _, number := range []uint64{924814, 1030094, 1030946, 1033454} {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			p, pop := closeCall(number).Load(t)
			if found, differ := goesBesideNoGoes(t, p, pop); len(found) > 0 || !differ {
				t.Errorf("the seeds differ: %t. %v", differ, found)
			}
		})
	}
}

// One seed in a hundred is a no-go, and on one in seven the other draws show too few failures.
func TestRareLuckOfAHandfulIsNeverMissed(t *testing.T) {
	testsize.Long(t)
	p, pop := closeCall(2144148).Load(t)
	var wrong error
	expected := errors.New("the seed decides")
	if found, _ := goesBesideNoGoes(t, p, pop); len(found) > 0 {
		wrong = fmt.Errorf("%w: %v", expected, found)
	}
	known.Issue(t, wrong, expected)
}

// In each, nobody's hours can break a limit alone.
func TestTheHoursOfSeveralTogetherDecideNoPhase(t *testing.T) {
	testsize.Long(t)
	const (
		// They lack the new key, and fail for four hours from when their cache fetches it.
		stale = "- {name: h, count: 200, software: dnsmasq, repair_after: 4h, upstream: c}\n"
		// It fails if its copy ends in the ten hours before it gets that key.
		late = "software: powerdns, forwarding: strict, installs: [{at: 60d10h, anchors: [A, B]}]}\n"
	)
	for name, c := range map[string]struct{ limits, groups string }{
		"twelve caches": {"2.5%, peak: 37%", "- {name: c, count: 12, users: 0, validation: 'off'}\n" + stale},
		"a pair of caches": {"0.5%", "- {name: c1, count: 1, users: 0, " + late + "- {name: c2, count: 1, users: 0, " + late +
			"- {name: h, count: 20, software: unbound, upstream: [c1, c2]}\n"},
		"two resolvers": {"10%, peak: 10%", "- {name: isp, count: 2, users: 6, " + late + "- {name: h, count: 88}\n"},
		"the clients of two caches": {"10%, peak: 10%", "- {name: h, count: 88, users: 10}\n" +
			"- {name: c, count: 2, users: 0, software: powerdns, anchors: [A, B]}\n- {name: k, count: 120, upstream: c, " + late},
		"two tiers of caches": {"1%, peak: 80%", "- {name: c, count: 2, users: 0, software: powerdns, anchors: [A, B]}\n" +
			"- {name: m, count: 60, users: 0, upstream: c, " + late + "- {name: h, count: 200, upstream: m}\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, pop := populationtest.Case{Plan: `start: 2021-01-01
end: 70d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 5d, publish: [B]}, {id: switch, at: 60d, sign: [B]}]
limits: {users_failing: ` + c.limits + "}\n", Groups: "groups:\n" + c.groups}.Load(t)
			if found, differ := goesBesideNoGoes(t, p, pop); len(found) > 0 || !differ {
				t.Errorf("the seeds differ: %t. %v", differ, found)
			}
		})
	}
}

// Each cache has more users than users_failing allows, and the peak allows 17 caches.
func TestTheDrawsOfLargeCachesDecideNoPhase(t *testing.T) {
	testsize.Long(t)
	p, pop := populationtest.Case{Plan: `start: 2021-01-01
end: 2021-07-01
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 2021-01-11, publish: [B]}, {id: switch, at: 2021-05-10, sign: [B]}]
limits: {users_failing: 0.5%, peak: 17%}
`, Groups: `groups:
- {name: c, count: 100, users: 0, software: dnsmasq, repair_after: 4h}
- {name: h, count: 2000, software: dnsmasq, anchors: [A, B], upstream: c}
`}.Load(t)
	decision := func(seed uint64) report.Decision { return run(t, newJob(t, p, pop, seed))[2].Decision }
	if lucky, unlucky := decision(8), decision(3); lucky != report.Undecided || unlucky != report.NoGo {
		t.Errorf("a lucky seed gives %s, and an unlucky one %s", lucky, unlucky)
	}
}

// goesBesideNoGoes describes the phases that are a go on one seed and a no-go on another, and says whether only some
// seeds give a no-go. The records alone make one, so only a few seeds need the whole rehearsal.
func goesBesideNoGoes(t *testing.T, p *plan.Plan, pop *population.Population) (found []string, differ bool) {
	t.Helper()
	const seeds, mostRehearsed = 16, 3
	goes, noGoes := map[int][]uint64{}, map[int]int{}
	for seed := range uint64(seeds) {
		for i, phase := range must.Have(newJob(t, p, pop, seed).ByTheRecords(t.Context())) {
			switch phase.Decision {
			case report.Go:
				goes[i] = append(goes[i], seed)
			case report.NoGo:
				noGoes[i]++
			default:
			}
		}
	}
	for i, count := range noGoes {
		differ = differ || count < seeds
		for _, seed := range goes[i][:min(len(goes[i]), mostRehearsed)] {
			phase := run(t, newJob(t, p, pop, seed))[i]
			t.Log("close call:", phase.Reason())
			if phase.Decision == report.Go {
				found = append(found, fmt.Sprintf("%s is a go on seed %d, and a no-go on %d of %d", phase.Step, seed, count, seeds))
			}
		}
	}
	return found, differ
}
