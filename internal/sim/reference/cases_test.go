package reference_test

import (
	"fmt"
	"strings"
)

// A trial is a plan and a population in brief.
type trial struct {
	name     string
	ttl, end string
	// large makes every reply too large for UDP, and revoked publishes a revoked key from the first hour on.
	large, revoked bool
	sites, groups  []string
	// over is how much too gloomy the rule is known to be, where that is more than 5%.
	over float64
}

const profiles = `
profiles:
  flooder: {base: unbound, flood_when_revoked: 10s}
  once: {base: powerdns, tries: 1, retry_when_failing: 58s}
  once-flooder: {base: powerdns, tries: 1, retry_when_failing: 58s, flood_when_revoked: 10s}
  patient: {base: powerdns, retry_when_failing: 59s}
  eager: {base: powerdns, retry_when_failing: 5s}
`

func (c trial) plan() string {
	bits, step := 1024, ""
	if c.large {
		bits = 4096
	}
	if c.revoked {
		step = ", revoke: [K1]"
	}
	return fmt.Sprintf(`
name: trial
start: 2030-01-01
end: %s
zone: {dnskey_ttl: %s, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256, bits: 1024}}
keys: {K1: {algorithm: RSASHA256, bits: %d}, K2: {algorithm: RSASHA256, bits: %[3]d}, K3: {algorithm: RSASHA256, bits: 1024}}
initial: {publish: [K1, K2], sign: [K2], published_since: {K1: -1000d, K2: -1000d}}
sites: [{%s}]
steps: [{id: later, at: 1h%s}]
`, c.end, c.ttl, bits, strings.Join(c.sites, "}, {"), step)
}

func (c trial) population() string {
	text := profiles + "groups:\n"
	for i, group := range c.groups {
		text += fmt.Sprintf("  - {name: g%d, %s}\n", i, group)
	}
	return text
}

func list[T any](items ...T) []T { return items }

const (
	static = "updates: manual, anchors: [K2], "
	pushed = "restarts: [{at: {uniform: [2h, 2h4s]}}]"
)

var (
	threeSites = list("name: a, share: 50%, udp_per_second: 40", "name: b, share: 30%, udp_per_second: 20",
		"name: c, share: 20%, udp_per_second: 6")
	spilling = list("name: a, share: 70%, udp_per_second: 2", "name: b, share: 30%, udp_per_second: 6")
	threeTCP = list("name: a, share: 50%, tcp_per_second: 40", "name: b, share: 30%, tcp_per_second: 20",
		"name: c, share: 20%, tcp_per_second: 6")
)

func oneSite(capacity int) []string {
	return list(fmt.Sprintf("name: a, udp_per_second: %d", capacity))
}

var trials = []trial{
	{
		name: "one storm", ttl: "12h", end: "4h", sites: threeSites,
		groups: list("count: 4000, software: unbound, " + pushed),
	},
	{
		name: "one storm over TCP", ttl: "12h", end: "4h", large: true, sites: threeTCP,
		groups: list("count: 4000, software: unbound, " + pushed),
	},
	{
		name: "a storm that barely overloads", ttl: "12h", end: "4h", sites: oneSite(300),
		groups: list("count: 4000, software: unbound, " + pushed),
	},
	{
		name: "losers come back in step", ttl: "12h", end: "6h", sites: threeSites,
		groups: list("count: 4000, software: rfc5011, " + static + pushed),
	},
	{
		name: "losers come back each minute", ttl: "1h", end: "5h", sites: threeSites,
		groups: list("count: 4000, software: powerdns, " + static + pushed),
	},
	{
		name: "a storm that echoes", ttl: "1h", end: "8h", sites: threeSites,
		groups: list("count: 4000, software: eager, " + static + pushed),
	},
	{name: "an echo meets less capacity", ttl: "1h", end: "6h",
		groups: list("count: 4000, software: eager, " + static + pushed),
		sites:  list("name: a, udp_per_second: 200, changes: [{at: 2h30m, udp_per_second: 30}]")},
	{name: "an echo of probes meets less capacity", ttl: "2h", end: "6h",
		groups: list("count: 4000, software: unbound, " + pushed),
		sites:  list("name: a, udp_per_second: 200, changes: [{at: 2h30m, udp_per_second: 4}]")},
	{name: "an echo of BIND's probes", ttl: "2h", end: "7h",
		groups: list("count: 4000, software: bind, tcp: false, " + pushed),
		sites:  list("name: a, udp_per_second: 2000, changes: [{at: 2h30m, udp_per_second: 30}]")},
	// Gloomy, by 6%.
	{name: "BIND's probes are retried before the cache expires", over: 0.1, ttl: "6h", end: "12h",
		groups: list("count: 4000, software: bind, tcp: false, " + pushed),
		sites:  list("name: a, udp_per_second: 2000, changes: [{at: 2h30m, udp_per_second: 30}]")},
	{
		name: "BIND's first probes are retried as one", ttl: "2h", end: "7h", sites: oneSite(30),
		groups: list("count: 4000, software: bind, tcp: false, " + pushed),
	},
	{
		name: "BIND's probes beside a short TTL", ttl: "30m", end: "6h", sites: oneSite(30),
		groups: list("count: 4000, software: bind, tcp: false, " + pushed),
	},
	{name: "a slow echo of BIND's probes", ttl: "2h", end: "7h",
		groups: list("count: 4000, software: bind, tcp: false, restarts: [{at: {uniform: [2h, 2h5m]}}]"),
		sites:  list("name: a, udp_per_second: 2000, changes: [{at: 2h30m, udp_per_second: 4}]")},
	// Gloomy: the counts have a cache expire after each failed probe, even if a client has just renewed it.
	{
		name: "a starved site of BIND's probes", over: 0.6, ttl: "2h", end: "7h", sites: oneSite(1),
		groups: list("count: 5000, software: bind, tcp: false"),
	},
	{name: "an echo of Knot's probes", ttl: "2h", end: "7h",
		groups: list("count: 4000, software: knot, tcp: false, " + pushed),
		sites:  list("name: a, udp_per_second: 2000, changes: [{at: 2h30m, udp_per_second: 30}]")},
	{name: "a storm that recurs", ttl: "1h", end: "9h", sites: threeSites,
		groups: list("count: 3000, software: unbound, restarts: [{every: 150m, offset: {uniform: [1h, 1h15s]}}]")},
	{name: "two fleets of one class", ttl: "1h", end: "6h", sites: oneSite(40), groups: list(
		"count: 2000, software: eager, "+static+pushed,
		"count: 2000, software: eager, "+static+"restarts: [{at: {uniform: [3h20s, 3h25s]}}]")},
	{
		name: "a slow surge", ttl: "12h", end: "4h", sites: oneSite(5),
		groups: list("count: 4000, software: unbound, restarts: [{at: {uniform: [2h, 2h10m]}}]"),
	},
	{
		name: "a surge of a minute", ttl: "12h", end: "4h", sites: oneSite(30),
		groups: list("count: 4000, software: unbound, restarts: [{at: {uniform: [2h, 2h1m]}}]"),
	},
	{name: "several programs", ttl: "2h", end: "6h", large: true, sites: threeTCP, groups: list(
		"count: 1200, software: unbound, "+pushed, "count: 1200, software: bind, "+pushed,
		"count: 800, software: knot, "+pushed,
		"count: 400, software: powerdns, "+static+pushed, "count: 400, software: resolved, "+static+pushed)},
	{name: "timeouts spill into TCP", ttl: "12h", end: "4h",
		sites:  list("name: a, udp_per_second: 40, tcp_per_second: 20"),
		groups: list("count: 4000, software: bind, " + pushed)},
	{
		name: "retries keep a site down", ttl: "5m", end: "3h", sites: oneSite(10),
		groups: list("count: 2900, software: eager, " + static + pushed),
	},
	{name: "retries over UDP starve TCP", ttl: "10m", end: "3h", large: true,
		sites:  list("name: a, udp_per_second: 30, tcp_per_second: 5"),
		groups: list("count: 2500, software: eager, " + static + pushed)},
	{
		name: "a starved site", ttl: "10m", end: "2h", sites: oneSite(2),
		groups: list("count: 1500, " + static + "software: powerdns"),
	},
	{
		name: "a starved site of probes", ttl: "1h", end: "5h", sites: oneSite(1),
		groups: list("count: 4000, software: unbound"),
	},
	{
		name: "a starved site spills", ttl: "5m", end: "2h", sites: spilling,
		groups: list("count: 2500, " + static + "software: patient"),
	},
	// Exact timers gather the losers of lasting overload into clumps, between which the sites idle.
	{
		name: "a starved site spills, with fixed pauses", ttl: "5m", end: "2h", sites: spilling,
		groups: list("count: 2500, " + static + "software: powerdns"),
	},
	// Those who meet in one second drift apart, where the solver has them meet at random for ever.
	{
		name: "chance overloads a small site", ttl: "20m", end: "4h", sites: oneSite(4),
		groups: list("count: 4000, " + static + "software: rfc5011"),
	},
	// Gloomy: a resolver whose probe and refetch both fail is counted as two.
	{
		name: "probes in step beside a short TTL", over: 0.1, ttl: "20m", end: "4h", sites: oneSite(28),
		groups: list("count: 4000, software: rfc5011, restarts: [{at: {uniform: [2h, 2h3m]}}]"),
	},
	{name: "losers come back in step to a site that is full anyway", ttl: "12h", end: "8h", sites: oneSite(60),
		groups: list("count: 4000, software: rfc5011, "+static+"restarts: [{at: 2h}]",
			"count: 70, users: 300, software: dnsmasq, updates: manual, anchors: [K3]")},
	{name: "an outage ends", ttl: "1h", end: "4h",
		sites:  list("name: a, udp_per_second: 10, outages: [{from: 90m, for: 30m}]"),
		groups: list("count: 2000, " + static + "software: powerdns")},
	{name: "a fleet starts during an outage", ttl: "12h", end: "4h",
		sites:  list("name: a, udp_per_second: 60, outages: [{from: 115m, for: 10m}]"),
		groups: list("count: 4000, " + static + "software: powerdns, " + pushed)},
	{name: "an outage moves its load", ttl: "5m", end: "2h",
		groups: list("count: 3000, " + static + "software: powerdns"),
		sites: list("name: a, share: 70%, udp_per_second: 20, outages: [{from: 70m, for: 20m}]",
			"name: b, share: 30%, udp_per_second: 7")},
	{name: "a flood and fetches at 80% each", ttl: "1m", end: "90m", revoked: true, sites: oneSite(50),
		groups: list("count: 2400, "+static+"software: powerdns", "count: 400, software: flooder")},
	{name: "resolvers that lack the key crowd out others", ttl: "5m", end: "90m", sites: oneSite(30),
		groups: list("count: 2000, "+static+"software: powerdns",
			"count: 600, software: unbound, updates: manual, anchors: [K3]")},
}
