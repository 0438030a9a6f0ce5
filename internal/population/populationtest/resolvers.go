package populationtest

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
)

// groups lists caches before those that forward to them, which rules out loops.
func (g *generator) groups() string {
	var text strings.Builder
	g.software = slices.Clone(profile.Names())
	fmt.Fprintf(&text, "profiles:\n  custom1: %s\n  custom2: %s\ngroups:\n", g.profile(), g.profile())
	g.software = append(g.software, "custom1", "custom2")

	for i := range g.IntN(4) {
		name := fmt.Sprintf("cache%d", i+1)
		fmt.Fprintf(&text, "  - {name: %s, count: %d%s}\n", name, 1+g.IntN(3), g.flowFields(g.resolver(g.chance(10))))
		g.upstreams, g.cacheGroups = append(g.upstreams, name, name+"-1"), append(g.cacheGroups, name)
	}
	count := 2 + g.IntN(4)
	for i := range count {
		fields := g.resolver(g.chance(15))
		if g.chance(25) {
			fields["users"] = "{zipf: {total: 10000, exponent: 0.9}}"
		}
		if g.chance(10) {
			fields["upstream"] = "row0"
		}
		size := max(g.resolvers/count, 1)
		fmt.Fprintf(&text, "  - {name: fleet%d, count: %d%s}\n", i+1, size/2+1+g.IntN(size), g.flowFields(fields))
	}
	return text.String()
}

func (g *generator) inventory() string {
	records := [][]string{append([]string{"id", "group"}, population.Fields()...)}
	for i := range 2 + g.IntN(5) {
		isCache := i < 2
		record := []string{fmt.Sprintf("row%d", i), pick(g, "", "office")}
		fields := g.resolver(g.chance(15))
		if fields["software"] == "" {
			fields["software"] = "null" // A blank would make the row opaque.
		}
		for _, name := range population.Fields() {
			record = append(record, fields[name])
		}
		records = append(records, record)
		if isCache {
			g.upstreams = append(g.upstreams, record[0])
		}
	}
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll(records) // a Builder takes every write
	return text.String()
}

// profile mixes the settings of the built-in profiles, and adds a few of its own.
func (g *generator) profile() string {
	settings := map[string]string{}
	for _, setting := range profile.Settings() {
		g := g.drawing(setting)
		if donor, _ := profile.Builtin(pick(g, profile.Names()...)); g.chance(15) {
			settings[setting.Name] = setting.Value(donor)
		}
	}
	for _, change := range [][]string{
		{"algorithms", "RSASHA256"}, {"max_ttl", "1h", "1d"}, {"retry_when_failing", "5m", "2h"},
		{"flood_when_revoked", "10m", "1h"}, {"add_hold_down", rarely(g, "1d", "0s"), "10d"}, {"tries", "1", "4"},
	} {
		if g.chance(25) {
			settings[change[0]] = pick(g, change[1:]...)
		}
	}
	if g.aside.chance(15) {
		settings["needs_every_algorithm"] = "true"
	}
	if g.rsaGap {
		settings["algorithms"] = "RSASHA256"
	}
	return g.profileOf(settings)
}

// variedAside lists the settings that are variations of a case.
var variedAside = []string{
	"probes_follow_clock", "cache_follows_clock", "keeps_expired_set", "erratic_as_cache", "relays_transport",
	"cookie_bytes", "gives_up_on_silent_sites", "repeats_reply_for", "most_anchors", "writes_once_verified",
	"most_signatures", "keeps_twice_bad_set", "waits_for_tcp",
	"forwarder_retries_expired", "failure_follows_clock", "sets_cd_when_off", "keeps_unchecked_copy",
}

// drawing returns what draws a setting.
func (g *generator) drawing(setting profile.Setting) *generator {
	if slices.Contains(variedAside, setting.Name) {
		return g.aside
	}
	return g
}

func (g *generator) profileOf(settings map[string]string) string {
	fields := []string{"base: " + pick(g, profile.Names()...)}
	for _, setting := range profile.Settings() {
		if value, ok := settings[setting.Name]; ok {
			fields = append(fields, fmt.Sprintf("%s: %q", setting.Name, value))
		}
	}
	return "{" + strings.Join(fields, ", ") + "}"
}

func (g *generator) flowFields(fields map[string]string) string {
	var text strings.Builder
	for _, name := range population.Fields() {
		if value, ok := fields[name]; ok {
			fmt.Fprintf(&text, ", %s: %s", name, value)
		}
	}
	return text.String()
}

func (g *generator) resolver(opaque bool) map[string]string {
	fields := g.behaviour()
	fields["users"] = pick(g, "0", "1", "7", "{uniform: [0, 100]}", "{lognormal: {median: 5, sigma: 2}}")
	fields["owner"] = pick(g, "acme", "globex", "{zipf: {among: 5, exponent: 1.2}}")
	if opaque {
		fields["updates"] = "opaque"
		if g.chance(85) {
			fields["candidates"] = g.some(3, func() string {
				return "{" + strings.TrimPrefix(g.flowFields(g.behaviour()), ", ") + "}"
			})
		}
	}
	return fields
}

func (g *generator) behaviour() map[string]string {
	fields := g.fieldsOf(100, []field{
		{"software", 80, g.oneOf(g.software...)},
		{"updates", 25, g.oneOf("automatic", "package", "manual")},
		{"anchors", 25, g.anchors},
		{"anchor_form", 15, g.oneOf("ds", "dnskey")},
		{"learned", 15, g.lists(g.learned)},
		{"installs", 25, g.lists(g.install)},
		{"state", 40, g.oneOf("kept", "lost", "lost", "read-only")},
		{"read_only_from", 6, g.drawnTime},
		{"born", 15, g.drawnTime},
		{"restarts", 60, g.lists(func() string { return "{" + g.schedule() + "}" })},
		{"offline", 35, g.lists(func() string { return "{" + g.schedule() + ", for: " + g.length() + "}" })},
		{"clock_offset", 15, g.oneOf("-2h", "90s", "-4d", "12d", "{uniform: [-25d, 25d]}", "{uniform: [-2h, 2h]}")},
		{"clock_drift_ppm", 12, g.oneOf("50", "-0.5", "{uniform: [-100000, 100000]}")},
		{"edns", 25, g.oneOf("512", "1232", "1400", "4096")},
		{"tcp", 20, g.oneOf("false", "true")},
		{"fragments", 20, g.oneOf("false", "true")},
		{"loss", 25, g.oneOf("0.2%", "10%", "60%", "100%", "{uniform: [0%, 50%]}")},
		{"upstream", 45, g.upstream},
		{"site", 20, g.oneOf(g.sites...)},
		{"forward_first", 25, g.oneOf("true", "false")},
		{"forwarding", 25, g.oneOf("pass", "strict")},
		{"observed_at", 12, g.drawnTime},
		{"anchor_refresh", 12,
			g.oneOf("{at_start: true}", "{every: 1d}", "{at_start: true, every: {uniform: [1h, 9d]}}")},
		{"repair_after", 15, g.oneOf("1s", "3h", "{lognormal: {median: 1d, sigma: 1}}")},
		{"validation", 8, g.oneOf("enforcing", "permissive", "off")},
		{"clock_set_after", 30, g.oneOf("1s", "5m", "{uniform: [1m, 3d]}")},
		{"max_ttl", 8, g.oneOf("0s", "1h", "3d")},
	})
	g.narrowPath(fields)
	if fields["observed_at"] != "" && rarely(g, false, true) {
		fields["seen_before"] = g.some(3, func() string {
			return "{at: " + g.time() + g.maybe(50, "anchors", g.anchors()) +
				g.maybe(60, "learned", g.some(3, g.learned)) + "}"
		})
	}
	return fields
}

// narrowPath now and then gives a behaviour a buffer and an MTU near the sizes of the root's replies.
func (g *generator) narrowPath(fields map[string]string) {
	if g.aside.chance(12) {
		fields["mtu"] = pick(g.aside, "1280", "900", "{uniform: [800, 1500]}")
		fields["edns"] = pick(g.aside, "4096", "4096", "{uniform: [850, 1500]}")
		fields[pick(g.aside, "tcp", "fragments", "fragments")] = "false"
	}
}

// field is one that a behaviour has with some chance.
type field struct {
	name    string
	percent int
	value   func() string
}

func (g *generator) oneOf(options ...string) func() string {
	return func() string { return pick(g, options...) }
}

func (g *generator) lists(next func() string) func() string {
	return func() string { return g.some(2, next) }
}

// fieldsOf draws from a table whose chances are scaled by a percentage.
func (g *generator) fieldsOf(scale int, table []field) map[string]string {
	fields := map[string]string{}
	for _, f := range table {
		if g.chance(f.percent * scale / 100) {
			fields[f.name] = g.mixed(f.value)
		}
	}
	return fields
}

func (g *generator) mixed(value func() string) string {
	if !g.chance(35) {
		return value()
	}
	share := 1 + g.IntN(99)
	return fmt.Sprintf("{mix: [{share: %d%%, value: %s}, {share: %d%%, value: %s}]}",
		share, g.mixed(value), 100-share, pick(g, "null", value()))
}

func (g *generator) anchors() string {
	return pick(g, "[K1]", "[K1, K2]", "[K1, K2]", "[K2]", list(g.keys...), "[]", "[other]", "[K1, other]")
}

func (g *generator) learned() string {
	return "{key: " + pick(g, g.keys...) + g.maybe(40, "pending_since", pick(g, "-1d", "-29d", "-45d")) + "}"
}

func (g *generator) install() string {
	return "{at: " + g.drawnTime() + ", anchors: " + g.anchors() + g.maybe(30, "share", g.share()) + "}"
}

func (g *generator) drawnTime() string {
	at := g.date()
	between := func(spread int64) string {
		return "{uniform: " + list(input.FormatDuration(at), input.FormatDuration(at+spread)) + "}"
	}
	return pick(g, input.FormatDuration(at), input.FormatDuration(at), between(3), between(g.end/2),
		"{lognormal: {median: 2d, sigma: 1, plus: "+input.FormatDuration(at)+"}}")
}

func (g *generator) schedule() string {
	gap := pick(g, "5h", "1d", "7d", "29d", "31d", input.FormatDuration(max(g.ttl, 2*hour)), "{uniform: [1d, 40d]}")
	return pick(g, "at: "+g.drawnTime(), "at: "+g.time(),
		"every: "+gap+g.maybe(70, "offset", g.drawnTime()), "mean_gap: "+gap) +
		g.maybe(25, "share", g.share())
}

func (g *generator) length() string {
	return pick(g, "1s", "3s", "20m", "12h", "3d", "35d", "{lognormal: {median: 5h, sigma: 2}}", "{uniform: [0s, 10s]}")
}

func (g *generator) upstream() string {
	if len(g.upstreams) > 0 && g.chance(30) {
		return g.some(population.MaxUpstreams, g.cache)
	}
	return g.cache()
}

func (g *generator) cache() string {
	switch {
	case len(g.upstreams) == 0:
		return "null"
	case len(g.cacheGroups) > 0 && g.chance(25):
		return "{zipf: {among: " + pick(g, g.cacheGroups...) + ", exponent: 1.1}}"
	}
	return pick(g, g.upstreams...)
}
