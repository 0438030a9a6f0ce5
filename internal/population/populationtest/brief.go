package populationtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/profile"
)

// Crowd is the size from which a brief case has capacities large enough for the engine to take a sample.
const Crowd = 6000

// Brief returns a case whose whole rollover takes days, with timers to match. Even the plain
// scheduler takes thousands of its resolvers a second. Nearly all durations are multiples of
// one tick, so that unrelated timers meet, and chains of forwarders are up to five deep.
func Brief(seed uint64, resolvers int) Case { return brief(seed, &generator{resolvers: resolvers}) }

// Watched is Brief with resolvers that are observed again and again, as those of a real rollover are.
func Watched(seed uint64, resolvers int) Case {
	return brief(seed, &generator{resolvers: resolvers, watched: true})
}

// Changing is Brief or Watched, with resolvers that were seen with other settings before.
func Changing(seed uint64, resolvers int) Case {
	return brief(seed, &generator{resolvers: resolvers, watched: seed%4 > 0, changing: true})
}

func brief(seed uint64, g *generator) Case {
	g.Rand, g.aside = rand.New(rand.NewPCG(seed, 8145)), asideOf(seed)
	g.rsaGap = seed%16 == 15
	g.tick = pick(g, 10*minute, 30*minute, hour, hour, 3*hour, 1001)
	g.ttl, g.end = g.ticks(1, 2, 3, 4, 6, 8, 12, 24), g.ticks(60, 120, 240)
	if g.resolvers >= Crowd {
		g.end = g.ticks(60)
	}
	return g.withMends(Case{Plan: g.briefPlan(), Groups: g.briefGroups(), Inventory: "id,users\nrow0,1\n"}, seed)
}

// Recent turns the days of a long past into hours. The plain scheduler would take ten times as long over those.
func (c Case) Recent() Case {
	hours := strings.NewReplacer("-29d}", "-29h}", "-45d}", "-45h}", "-90d}", "-90h}")
	c.Plan, c.Groups = hours.Replace(c.Plan), hours.Replace(c.Groups)
	return c
}

func (g *generator) ticks(options ...int64) int64 { return pick(g, options...) * g.tick }

// span returns some ticks, or a little more or less.
func (g *generator) span(options ...int64) string {
	return input.FormatDuration(g.ticks(options...) + pick[int64](g, 0, 0, 0, 0, 0, 0, 0, 1, -1, 6, g.Int64N(g.tick)))
}

func (g *generator) briefMoment() int64 {
	if len(g.moments) == 0 || g.chance(30) {
		g.moments = append(g.moments, g.Int64N(g.end/g.tick)*g.tick)
	}
	return pick(g, g.moments...) + pick[int64](g, 0, 0, 0, 0, 0, 1, -1, 2, -2, -6, g.ttl, -g.ttl)
}

func (g *generator) briefPlan() string {
	g.keys = []string{"K1", "K2", "K3"}[:2+g.IntN(2)]
	var text strings.Builder
	fmt.Fprintf(&text, "name: brief\nstart: 2027-01-01\nend: %s\nzone: %s\nkeys:\n",
		input.FormatDuration(g.end), g.briefZone())
	for _, key := range g.keys {
		fmt.Fprintf(&text, "  %s: {%s}\n", key, g.keyShape())
	}
	state := keyState{published: []string{"K1"}, signers: []string{"K1"}, fresh: slices.Clone(g.keys[1:])}
	if g.chance(40) {
		state.publish()
		fmt.Fprintf(&text, "initial: {publish: [K1, K2], sign: %s, published_since: {K2: -%s}}\n",
			g.firstSigners(&state), pick(g, g.span(2, 10, 30), "29d", "90d"))
	} else {
		text.WriteString("initial: {publish: [K1], sign: [K1]}\n")
	}
	text.WriteString("steps:\n")
	for range 1 + g.IntN(6) {
		g.moments = append(g.moments, (1+g.Int64N(g.end/g.tick-1))*g.tick+pick[int64](g, 0, 0, 0, 1, -1))
	}
	slices.Sort(g.moments)
	g.moments = slices.Compact(g.moments)
	for i, at := range g.moments {
		fmt.Fprintf(&text, "  - {id: step%d, at: %s%s}\n", i+1, input.FormatDuration(at), g.step(&state))
	}
	text.WriteString("sites:\n")
	for i := range 1 + g.IntN(3) {
		g.sites = append(g.sites, fmt.Sprintf("site%d", i+1))
		fmt.Fprintf(&text, "  - %s\n", g.briefSite(g.sites[i]))
	}
	return text.String()
}

func (g *generator) briefZone() string {
	resign := g.ticks(12, 24, 50, 300)
	validity := resign + pick(g, g.tick, g.ttl+g.tick, 2*g.ttl+2*hour, 3*g.ttl+6*hour, 2*resign+8*g.ttl, 20*day, 20*day)
	rolls := pick(g, "",
		fmt.Sprintf(", first_roll: %s, roll_every: %s, overlap: %s", g.span(16, 30), g.span(40, 70), g.span(1, 6, 15)),
		fmt.Sprintf(", rolls: [%s], overlap: %s", g.span(40), g.span(2, 30)))
	zsk := fmt.Sprintf("{algorithm: RSASHA256, bits: %d%s}", pick(g, 1024, 2048, 2048), rolls)
	if g.rsaGap {
		zsk = fmt.Sprintf(
			"[{algorithm: RSASHA256, until: %s}, {algorithm: ED25519, from: %s}, {algorithm: RSASHA256, from: %s}]",
			g.span(30), g.span(10), g.span(45))
	}
	return fmt.Sprintf("{dnskey_ttl: %s, signature_validity: %s, resign_every: %s%s%s, max_ttl: %s, zsk: %s}",
		input.FormatDuration(g.ttl), input.FormatDuration(validity), input.FormatDuration(resign),
		g.maybe(40, "inception_offset", pick(g, "0s", "10m")), g.faults(g.briefLength), g.span(1, 1, 4, 12), zsk)
}

func (g *generator) briefSite(name string) string {
	capacity := func() string {
		if g.resolvers >= Crowd {
			return fmt.Sprint(pick(g, 192, 200, 250, 400))
		}
		return fmt.Sprint(pick(g, 0, 1, 3, 10, 10, 20, 20, 40, 40) * (1 + g.resolvers/3000))
	}
	outage := func() string {
		return fmt.Sprintf("{from: %s, for: %s%s}",
			g.time(), pick(g, "1s", "5s", g.span(1, 2, 10)), g.maybe(40, "transport", pick(g, "udp", "tcp")))
	}
	return "{name: " + name + g.maybe(60, "udp_per_second", capacity()) + g.maybe(50, "tcp_per_second", capacity()) +
		g.maybe(50, "propagation", pick(g, "1s", "1m", g.span(1, 3))) + g.maybe(25, "outages", g.some(3, outage)) +
		g.server() + g.siteChanges(capacity, g.briefLength) + "}"
}

func (g *generator) briefLength() string { return pick(g, "1s", g.span(1, 5, 20, 60)) }

func (g *generator) briefGroups() string {
	var text strings.Builder
	text.WriteString("profiles:\n")
	for i := range 6 {
		g.software = append(g.software, fmt.Sprintf("custom%d", i+1))
		fmt.Fprintf(&text, "  %s: %s\n", g.software[i], g.briefProfile())
	}
	text.WriteString("groups:\n")
	group := func(name string, count int, fields map[string]string) {
		fields["software"] = g.mixed(func() string { return pick(g, g.software...) })
		if strings.Contains(fields["software"], "null") { // the default would retry every few seconds
			fields["software"] = pick(g, g.software...)
		}
		fmt.Fprintf(&text, "  - {name: %s, count: %d%s}\n", name, count, g.flowFields(fields))
	}
	for i := range 5 {
		name, fields := fmt.Sprintf("cache%d", i+1), g.briefBehaviour(pick(g, 20, 60))
		if i > 0 && g.chance(60) {
			fields["upstream"] = "{zipf: {among: " + g.cacheGroups[i-1] + ", exponent: 0.5}}"
		}
		group(name, 3, fields)
		g.upstreams, g.cacheGroups = append(g.upstreams, name), append(g.cacheGroups, name)
	}
	const fleets = 12
	for i := range fleets {
		group(fmt.Sprintf("fleet%d", i+1), max(g.resolvers/fleets, 1), g.briefBehaviour(pick(g, 40, 100, 100)))
	}
	return text.String()
}

// briefProfile is profile with short timers, and no retries so quick that they take most of a test's time.
func (g *generator) briefProfile() string {
	settings := map[string]string{}
	for _, setting := range profile.Settings() {
		g := g.drawing(setting)
		donor, _ := profile.Builtin(pick(g, profile.Names()...))
		value := setting.Value(donor)
		if (value == "true" || value == "false") && g.chance(30) {
			value = pick(g, "true", "false")
		}
		if g.chance(25) {
			settings[setting.Name] = value
		}
	}
	if g.aside.chance(5) {
		settings["most_anchors"] = "1"
	}
	quick := "7m"
	if g.end <= 2*day {
		quick = "1m" // enough to put a small lane under pressure
	}
	settings["add_hold_down"], settings["retry_when_failing"] = g.span(2, 5, 12, 30), pick(g, quick, g.span(1, 1, 2, 5))
	settings["flood_when_revoked"] = pick(g, "0s", "0s", "0s", g.span(1, 2))
	for _, change := range [][]string{
		{"max_ttl", g.span(1, 2, 3, 5, 6, 12)}, {"remove_hold_down", g.span(2, 12)},
		{"keeps_missing_for", g.span(3, 20)},
		{"probe_retry", g.span(1, 2, 7)}, {"probe_while_missing", g.span(1, 5)}, {"bogus_ttl", g.span(1, 3)},
		{"probe_jitter", "0%", "10%", "50%"}, {"tries", "1", "2", "4"}, {"try_gap", "1s", "3s", "1m"},
		{"tries_when_bogus", "1", "2", "5"}, {"shuns_upstream_for", "0s", g.span(1, 3)},
		{"user_query_gap", "0s", g.span(1, 10)},
		{"when_read_only", "continues"}, {"failed_probe", "leaves-cache", "overwrites-cache", "evicts-cache"},
	} {
		if g.chance(35) {
			settings[change[0]] = pick(g, change[1:]...)
		}
	}
	if g.rsaGap {
		settings["algorithms"] = "RSASHA256"
	}
	return g.profileOf(settings)
}

// briefBehaviour sets each field with its usual chance, times a percentage.
func (g *generator) briefBehaviour(oddness int) map[string]string {
	fields := g.fieldsOf(oddness, []field{
		{"users", 30, g.oneOf("0", "7", "{uniform: [0, 1000]}")},
		{"updates", 25, g.oneOf("automatic", "package", "manual")},
		{"anchors", 50, g.anchors},
		{"anchor_form", 15, g.oneOf("ds", "dnskey")},
		{"learned", 10, g.lists(g.learned)},
		{"installs", 20, g.lists(g.install)},
		{"state", 45, g.oneOf("kept", "lost", "lost", "read-only")},
		{"read_only_from", 25, g.drawnTime},
		{"born", 20, g.drawnTime},
		{"restarts", 70, g.lists(func() string { return "{" + g.briefSchedule() + "}" })},
		{"offline", 30, g.lists(func() string {
			return "{" + g.briefSchedule() + ", for: " + pick(g, "1s", "3s", g.span(1, 2, 20),
				"{uniform: [0s, 3h]}") + "}"
		})},
		{"clock_offset", 20,
			g.oneOf("90s", "{uniform: [-25d, 25d]}", "{uniform: [-2d, 2d]}", "{uniform: [-2h, 2h]}",
				g.span(1, 12, 24))},
		{"clock_drift_ppm", 12, g.oneOf("50", "{uniform: [-100000, 100000]}")},
		{"edns", 40, g.oneOf("512", "1232", "4096", "{uniform: [512, 1600]}")},
		{"tcp", 20, g.oneOf("false", "true")},
		{"fragments", 20, g.oneOf("false", "true")},
		{"loss", 35, g.oneOf("10%", "40%", "60%", "100%", "{uniform: [0%, 90%]}")},
		{"upstream", 60, g.upstream},
		{"site", 20, g.oneOf(g.sites...)},
		{"forward_first", 30, g.oneOf("true", "false")},
		{"forwarding", 25, g.oneOf("pass", "strict")},
		{"observed_at", 12, g.drawnTime},
		{"anchor_refresh", 15,
			g.oneOf("{at_start: true}", "{every: "+g.span(1, 6, 24)+"}", "{at_start: true, every: "+g.span(3)+"}")},
		{"repair_after", 20, g.oneOf("1s", g.span(1, 5, 20), "{uniform: [1h, 2d]}")},
		{"validation", 10, g.oneOf("permissive", "off")},
		{"clock_set_after", 30, g.oneOf("1s", "5m", g.span(1, 6))},
		{"max_ttl", 8, g.oneOf("0s", g.span(1, 3))},
	})
	g.narrowPath(fields)
	if g.watched && g.chance(85) {
		g.watch(fields)
	}
	if g.changing && g.chance(60) {
		fields["settings_before"] = g.earlierSettings()
	}
	return fields
}

// watch gives a behaviour a series of observations, of which most are like the one before.
func (g *generator) watch(fields map[string]string) {
	anchors, learned := "[K1]", pick(g, "", "[{key: K1}]")
	next := func() {
		if g.chance(20) {
			anchors = g.anchors()
		}
		if g.chance(40) {
			learned = pick(g, "", "[{key: K1}]", "[{key: K1}, {key: K2}]", "[{key: K1}, {key: K2}]", "[{key: K2}]",
				"[{key: K1}, {key: K2, pending_since: "+g.time()+"}]")
		}
	}
	date := func() string {
		return pick(g, g.drawnTime(), "{uniform: [0s, "+input.FormatDuration(g.end)+"]}")
	}
	fields["seen_before"] = g.some(5, func() string {
		defer next()
		entry := "{anchors: " + anchors + g.maybe(92, "at", date())
		if learned != "" {
			entry += ", learned: " + learned
		}
		return entry + "}"
	})
	fields["observed_at"], fields["anchors"] = pick(g, date(), input.FormatDuration(g.end-g.ticks(0, 1, 20))), anchors
	fields["learned"] = learned
	if learned == "" {
		delete(fields, "learned")
	}
}

func (g *generator) briefSchedule() string {
	gap := pick(g, g.span(1, 2, 3, 6, 12, 24), input.FormatDuration(g.ttl), "{uniform: [1h, 2d]}")
	return pick(g, "at: "+g.drawnTime(), "at: "+g.time(), "every: "+gap+g.maybe(70, "offset", g.drawnTime()),
		"mean_gap: "+gap) +
		g.maybe(25, "share", g.share())
}
