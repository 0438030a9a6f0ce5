package engine_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// A clockCase is a plan with a signing every ten, and single resolvers of which only the last has users.
type clockCase struct {
	limits, zone, publishAt string
	resolvers               []string
	want                    report.Decision
}

func (c clockCase) check(t *testing.T) {
	t.Helper()
	p := must.Have(plan.Parse("plan.yaml", fmt.Appendf(nil, `
start: 2027-01-01
end: 55d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}, %s}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%%, %s}
steps: [{id: publish, at: %s, publish: [B]}]`, c.zone, c.limits, cmp.Or(c.publishAt, "13d"))))
	text := "groups:\n"
	for i, fields := range c.resolvers {
		if !strings.Contains(fields, "software") && !strings.Contains(fields, "opaque") {
			fields += ", software: dnsmasq"
		}
		text += fmt.Sprintf("- {name: %c, count: 1, users: %d, %s}\n", 'a'+i, (i+1)/len(c.resolvers), fields)
	}
	people := must.Have(population.Parse("population.yaml", []byte(text)))
	if got := run(t, newJob(t, p, people, 1))[1].Decision; got != c.want {
		t.Errorf("%+v: the decision is %s", c, got)
	}
}

const (
	slowClock, rightClock = "clock_offset: -1h1s", "software: unbound"
	longOff               = "offline: [{at: 12d, for: 50d}]"
)

func TestASlowCacheMattersOnlyToThoseWhoDependOnIt(t *testing.T) {
	const knot, off = "software: knot, upstream: [a, b]", ", " + longOff
	for _, c := range []clockCase{
		{resolvers: []string{slowClock, rightClock, knot}, want: report.Go},
		{resolvers: []string{slowClock, slowClock, knot}, want: report.Undecided},
		{resolvers: []string{slowClock, rightClock + off, knot}, want: report.Undecided},
		{resolvers: []string{slowClock, "clock_offset: 40d", knot}, want: report.Undecided},
		{resolvers: []string{slowClock, rightClock, "upstream: [a, b]"}, want: report.Undecided},
		{resolvers: []string{slowClock + off, rightClock, "upstream: [a, b]"}, want: report.Go},
		{resolvers: []string{slowClock, rightClock, knot, "upstream: c"}, want: report.Go},
		{resolvers: []string{slowClock, rightClock + off, knot, "upstream: c"}, want: report.Undecided},
		{resolvers: []string{slowClock + ", validation: permissive", "upstream: a"}, want: report.Go},
	} {
		c.check(t)
	}
}

func TestNoSlowClockGetsAGoByLuck(t *testing.T) {
	const (
		permissive = slowClock + ", validation: permissive"
		restarted  = slowClock + ", restarts: [{at: 17d}], clock_set_after: "
		halfADay   = "peak: 100%, after: 0s, for: 12h"
	)
	for _, c := range []clockCase{
		{limits: "except: [clock-error]", resolvers: []string{permissive}, want: report.Undecided},
		{limits: "except: [validation-off]", resolvers: []string{permissive}, want: report.Go},
		{limits: halfADay, publishAt: "19d15h", resolvers: []string{"clock_offset: -12h"}, want: report.Undecided},
		{limits: halfADay, publishAt: "17d15h", resolvers: []string{"clock_offset: -12h"}, want: report.Go},
		{resolvers: []string{restarted + "7d"}, want: report.Undecided},
		{resolvers: []string{restarted + "3d"}, want: report.Go},
		{resolvers: []string{restarted + "7d", "upstream: a"}, want: report.Undecided},
		{
			limits: "except: [clock-error]", resolvers: []string{slowClock, slowClock + ", upstream: a"},
			want: report.Undecided,
		},
		{
			limits: "except: [stale-anchor]", resolvers: []string{slowClock, "anchors: [B], upstream: a"},
			want: report.Undecided,
		},
	} {
		c.check(t)
	}
}

// A set that is replaced after ten days has eleven left, so a clock that is 10d1m ahead rejects it in the last
// minute of a day's TTL. No simulated copy here is so late.
func TestNoFastClockGetsAGoByTheLuckOfACachesTimer(t *testing.T) {
	const lucky, fast = "software: powerdns", "clock_offset: 10d1m, upstream: a"
	for _, c := range []clockCase{
		{resolvers: []string{lucky, fast}, want: report.Undecided},
		{resolvers: []string{lucky, fast, "upstream: b"}, want: report.Undecided},
		{resolvers: []string{lucky, "upstream: a", "clock_offset: 10d1m, upstream: b"}, want: report.Undecided},
		{resolvers: []string{lucky, "upstream: a", "clock_offset: 9d23h, upstream: b"}, want: report.Go},
		{resolvers: []string{lucky + ", max_ttl: 23h", fast}, want: report.Go},
		{resolvers: []string{lucky + ", restarts: [{at: 1h}]", fast}, want: report.Go},
		{resolvers: []string{lucky + ", restarts: [{at: 23h59m30s}]", fast}, want: report.NoGo},
		{resolvers: []string{"software: dnsmasq", fast}, want: report.Go},
		{resolvers: []string{"clock_offset: 10d1m"}, want: report.Go},
		{resolvers: []string{lucky, fast + ", software: bind, forward_first: true"}, want: report.Go},
		{limits: "except: [clock-error]", resolvers: []string{lucky, fast}, want: report.Go},
	} {
		c.check(t)
	}
}

func TestAnExceptedCacheHidesNoClockOrLossOfItsClients(t *testing.T) {
	for client, want := range map[string]report.Decision{
		"clock_offset: 5d":        report.Go,
		"clock_offset: 10d":       report.Undecided,
		"clock_offset: 15d":       report.NoGo,
		"clock_offset: -1h":       report.Go,
		slowClock:                 report.Undecided,
		"clock_offset: -4d":       report.NoGo,
		"clock_drift_ppm: 400000": report.NoGo,
		"loss: 5%":                report.Go,
		"loss: 99%":               report.NoGo,
		"loss: 100%":              report.NoGo,

		"clock_offset: -400d, clock_set_after: 5d":                        report.Go,
		"clock_offset: -400d, clock_set_after: 5d, restarts: [{at: 22d}]": report.NoGo,
	} {
		resolvers := []string{longOff, "upstream: a, " + client}
		clockCase{limits: "except: [upstream-down]", resolvers: resolvers, want: want}.check(t)
	}
}

func TestBadSignaturesFailAnOpaqueCachesClientOnlyOnceTheyOutlastTheTTL(t *testing.T) {
	for lasting, want := range map[string]report.Decision{"1d": report.Undecided, "4d": report.NoGo} {
		clockCase{
			zone:      "faults: [{from: 20d5h, for: " + lasting + ", kind: bad-signatures}]",
			resolvers: []string{"updates: opaque", "upstream: a, restarts: [{at: 20d6h}]"}, want: want,
		}.check(t)
	}
}
