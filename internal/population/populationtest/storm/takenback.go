package storm

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/populationtest"
)

// TakenBack draws a rollover with hold-downs of hours, in which the root serves something harmful for a while.
// Its sites are starved for most of that time, so that drops spare many. An earlier shortage begins the play.
func TakenBack(seed uint64) populationtest.Case { return takenBack(seed, 0, 1_000_000) }

// Learning is such a rollover that the plain scheduler can afford. Its load is a flood, which may overload the sites
// throughout.
func Learning(seed uint64) populationtest.Case {
	flood := 1 + int64(seed*seed%23)
	return takenBack(seed, flood, []int64{1 + flood*int64(1+seed%3)/2, 1_000_000}[seed%2])
}

// takenBack is given the users of each resolver that floods, if any does, and the sites' usual capacity.
func takenBack(seed uint64, flood, capacity int64) populationtest.Case {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 79))}
	g.ttl, g.sites = oneOf(g, 5*input.Minute, 20*input.Minute, input.Hour), list("a", "b")[:1+g.IntN(2)]
	holdDown := g.between(8, 14) * input.Hour
	from := 3*input.Hour + g.Int64N(holdDown-4*input.Hour)
	to := from + g.between(10, 180)*input.Minute
	switched := max(holdDown+oneOf[int64](g, -1, 5, 5, 6, 8)*input.Hour, to+input.Hour)
	g.end = switched + holdDown + 4*input.Hour

	var steps strings.Builder
	count := 0
	step := func(at int64, action string) {
		count++
		fmt.Fprintf(&steps, "  - {id: s%d, at: %ds, %s}\n", count, at, action)
	}
	step(input.Hour, "publish: [K2]")
	validity, last := 21*input.Day, "sign: [K2]"
	var faults string
	switch g.IntN(6) {
	case 0, 1:
		step(from, "remove: [K2]")
		step(to, "publish: [K2]")
	case 2:
		step(from, "sign: [K2]")
		step(to, "sign: [K1]")
	case 3:
		step(from, "sign: [K2], revoke: [K1]")
		step(to, "remove: [K1]")
		last = ""
	case 4:
		faults = fmt.Sprintf("{from: %ds, for: %ds, kind: bad-signatures}", from, to-from)
	default:
		validity = 3 * input.Hour
		faults = fmt.Sprintf("{from: %ds, for: %ds, kind: signer-stopped}", from-validity/2, to-from+validity/2)
	}
	step(switched, last)
	step(switched+3*input.Hour, "")
	step(g.end-2*input.Hour, "")

	var sites strings.Builder
	for _, name := range g.sites {
		starved := func(from, to int64) string {
			return fmt.Sprintf("{at: %ds, udp_per_second: 1}, {at: %ds, udp_per_second: %d}", from, to, capacity)
		}
		fmt.Fprintf(&sites, "  - {name: %s, udp_per_second: %d, max_reply: 4096, changes: [%s, %s]%s}\n",
			name, capacity,
			starved(10*input.Minute, 50*input.Minute), starved(from-g.between(1, 900), to+g.between(1, 900)-60),
			g.sometimes(30, ", propagation: %ds", g.between(1, 600)))
	}
	return populationtest.Case{Groups: g.learners(holdDown, flood), Plan: fmt.Sprintf(`start: 2030-01-01
end: %ds
zone: {dnskey_ttl: %ds, signature_validity: %ds, resign_every: %ds, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {K1: {algorithm: RSASHA256, bits: 1024}, K2: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: %d%%, peak: 100%%, except: [%s]}
sites:
%ssteps:
%s`, g.end, g.ttl, validity, validity/3, faults, g.between(1, 25),
		oneOf(g, "", "overload", "overload, upstream-failing"), &sites, &steps)}
}

// learners mostly follow RFC 5011. The opaque one rules out a go, so that a budget ends the play.
func (g generator) learners(holdDown, flood int64) string {
	var text strings.Builder
	programs := list("unbound", "bind", "knot", "rfc5011")
	load, pause := fmt.Sprintf("count: %d, users: 0, software: noisy", g.between(20, 2000)), ""
	if flood > 0 {
		load, pause = fmt.Sprintf("count: 4, users: %d, software: flooder, updates: manual", flood), ", bogus_ttl: 10m"
	}
	text.WriteString("profiles:\n  noisy: {base: powerdns, bogus_ttl: 1s, retry_when_failing: 1s}\n" +
		"  flooder: {base: bind, user_query_gap: 1s, bogus_ttl: 0s, retry_when_failing: 6h}\n")
	for _, program := range programs {
		fmt.Fprintf(&text, "  hasty-%s: {base: %[1]s, add_hold_down: %ds%s}\n", program, holdDown, pause)
	}
	software := func() string {
		if g.IntN(5) == 0 {
			return oneOf(g, "powerdns", "dnsmasq", "resolved", "bind") + ", updates: manual, anchors: " +
				oneOf(g, "[K1]", "[K1, K2]")
		}
		return "hasty-" + oneOf(g, programs...) + g.sometimes(10, ", state: lost")
	}
	fmt.Fprintf(&text, "groups:\n  - {name: load, %s, anchors: [other]}\n"+
		"  - {name: dark, count: 1, users: 300, updates: opaque}\n"+
		"  - {name: cache, count: %d, users: 0, software: %s}\n", load, g.between(1, 10), software())
	for i := range 2 + g.IntN(4) {
		fmt.Fprintf(&text, "  - {name: g%d, count: %d, software: %s%s%s%s%s%s%s}\n", i, g.between(20, 100), software(),
			g.sometimes(40, "%s", g.restarts()), g.sometimes(30, "%s", g.path()), g.sometimes(30, "%s", g.clock()),
			g.sometimes(25, ", upstream: %s", oneOf(g, "cache", "[cache, cache]", "cache, forward_first: true")),
			g.sometimes(8, ", validation: permissive"),
			g.sometimes(10, ", repair_after: %ds", g.between(1800, float64(holdDown))))
	}
	return text.String()
}
