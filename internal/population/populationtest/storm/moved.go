package storm

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/populationtest"
)

// Moved draws a rollover with failures that come and go, and many phases of all lengths. Its site is starved a few
// times, which moves everybody's timers, and has room in between.
func Moved(seed uint64) populationtest.Case {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 89)), end: input.Day, sites: list("a")}
	g.ttl = oneOf(g, 5*input.Minute, 20*input.Minute, input.Hour)
	validity := oneOf(g, 21*input.Day, 6*input.Hour, 150*input.Minute)
	faults := g.sometimes(40, "{from: %s, kind: %s}", g.spell(), oneOf(g, "signer-stopped", "bad-signatures"))
	var changes []string
	for at := 10 * input.Minute; at < g.end; at += g.between(2, 12) * input.Hour {
		changes = append(changes, fmt.Sprintf("{at: %ds, udp_per_second: 1}", at))
		at += g.between(600, 7200)
		changes = append(changes, fmt.Sprintf("{at: %ds, udp_per_second: 1000000}", min(at, g.end-1)))
	}
	return populationtest.Case{Groups: g.troubled(), Plan: fmt.Sprintf(`start: 2030-01-01
end: %ds
zone: {dnskey_ttl: %ds, signature_validity: %ds, resign_every: %ds, zsk: {algorithm: RSASHA256}, faults: [%s]}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
limits: {users_failing: %d%%, peak: 100%%, after: 0s, except: [%s]}
sites: [{name: a, udp_per_second: 1000000, changes: [%s]%s%s}]
steps:
%s`, g.end, g.ttl, validity, validity/2, faults, g.between(1, 25),
		oneOf(g, "", "overload", "overload, upstream-failing"), strings.Join(changes, ", "),
		g.sometimes(30, ", propagation: %ds", g.between(1, 600)), g.sometimes(20, ", outages: [{from: %s}]", g.spell()),
		g.amidCheckpoints("publish: [K2]", "sign: [K2]", "revoke: [K1]", "remove: [K1]"))}
}

// amidCheckpoints spreads some actions over the plan.
func (g generator) amidCheckpoints(actions ...string) string {
	var steps strings.Builder
	gap := g.end / int64(len(actions)+1)
	due := gap
	for at, id := input.Hour, 1; at < g.end && id < 60; at, id = at+g.between(60, 15000), id+1 {
		var action string
		if at >= due {
			action, actions = actions[0], actions[1:]
			due += gap
		}
		fmt.Fprintf(&steps, "  - {id: s%d, at: %ds, %s}\n", id, at, action)
	}
	return steps.String()
}

// troubled has pauses and repairs that outlast a TTL. The opaque one rules out a go, so that a budget ends the play.
func (g generator) troubled() string {
	var text strings.Builder
	kind := func() string {
		return oneOf(g, "powerdns", "dnsmasq", "resolved", "bind", "unbound", "knot", "patient") +
			", anchors: " + oneOf(g, "[K1]", "[K2]", "[K1, K2]", "[K1, K2]") + g.sometimes(70, ", updates: manual") +
			g.sometimes(40, ", repair_after: %ds", g.between(1800, 20000)) +
			g.sometimes(20, ", offline: [{at: %s}]", g.spell()) + g.sometimes(10, ", validation: permissive") +
			g.sometimes(25, ", clock_offset: {uniform: [-3h, 3h]}") + g.sometimes(25, "%s", g.path())
	}
	fmt.Fprintf(&text, `profiles:
  noisy: {base: powerdns, bogus_ttl: 1s, retry_when_failing: 1s}
  patient: {base: unbound, bogus_ttl: %ds, retry_when_failing: %ds}
groups:
  - {name: load, count: 50, users: 0, software: noisy, anchors: [other]}
  - {name: dark, count: 1, users: 100, updates: opaque}
  - {name: top, count: 2, users: 0, software: %s}
  - {name: cache, count: %d, users: 0, software: %s%s}
`, g.between(60, 20000), g.between(60, 20000), kind(), g.between(1, 10), kind(), g.sometimes(25, ", upstream: top"))
	for i := range 3 + g.IntN(4) {
		fmt.Fprintf(&text, "  - {name: g%d, count: %d, software: %s%s%s}\n", i, g.between(10, 40), kind(),
			g.sometimes(20, "%s", g.restarts()),
			g.sometimes(40, ", upstream: %s", oneOf(g, "cache", "[cache, cache]", "cache, forward_first: true")))
	}
	return text.String()
}
