package populationtest

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/input"
)

// withMends adds some to every third case.
func (g *generator) withMends(c Case, seed uint64) Case {
	if seed%3 == 2 {
		c.Groups += g.mends()
	}
	if seed%9 == 2 {
		c.Groups += g.pause()
	}
	return c
}

// mends has some owners change their resolvers, for better or worse.
func (g *generator) mends() string {
	var text strings.Builder
	text.WriteString("mends:\n")
	for range 1 + g.IntN(4) {
		owners := g.some(5, func() string { return pick(g, "acme", "globex", "cache1", "cache2", "fleet1", "fleet2") })
		first, second := g.date(), g.moment()
		from := input.FormatDuration(min(first, second))
		if g.chance(50) {
			from = "{uniform: " + list(from, input.FormatDuration(max(first, second))) + "}"
		}
		fmt.Fprintf(&text, "  - {owners: %s%s}\n", owners, strings.Join([]string{
			g.maybe(90, "from", from),
			g.maybe(20, "share", g.share()),
			g.maybe(40, "add_keys", list(pick(g, g.keys...))),
			g.maybe(10, "anchors", list(pick(g, g.keys...))),
			g.settings(),
		}, ""))
	}
	return text.String()
}

// pause returns two further mends, between which validation is off.
func (g *generator) pause() string {
	const mend = "  - {owners: [acme, cache1, fleet1, fleet2], from: %s, validation: %s}\n"
	first, second := g.date(), g.moment()
	return fmt.Sprintf(mend, input.FormatDuration(min(first, second)), "off") +
		fmt.Sprintf(mend, input.FormatDuration(max(first, second)), "enforcing")
}

// settings returns some further fields of a record.
func (g *generator) settings() string {
	return strings.Join([]string{
		g.maybe(40, "state", pick(g, "kept", "kept", "lost", "read-only")),
		g.maybe(30, "validation", pick(g, "enforcing", "enforcing", "permissive", "off")),
		g.maybe(30, "tcp", pick(g, "true", "true", "false")),
		g.maybe(30, "fragments", pick(g, "true", "true", "false")),
		g.maybe(30, "loss", pick(g, "0%", "0%", "40%")),
		g.maybe(30, "clock_offset", pick(g, "0s", "0s", "-2h", "15d")),
		g.maybe(30, "clock_drift_ppm", pick(g, "0", "0", "900")),
		g.maybe(30, "repair_after", pick(g, "1h", "1d")),
	}, "")
}
