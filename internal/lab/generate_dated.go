package lab

import (
	"fmt"
	"strings"
)

// evidence may say what was seen of a resolver's anchors, and when.
func (g *generator) evidence(f *group) {
	automatic := !f.has("updates:")
	switch {
	case f.has("validation: off"):
	case !automatic && g.look != 0 && !f.has("installs:"):
		f.set("observed_at", "%s", duration(g.look))
		if at, ok := g.bookAny(g.look); ok && at < g.look && g.rare.percent(30) {
			f.set("seen_before", "[{at: %s, anchors: [K1]}]", duration(at))
		}
	case !automatic:
	case g.published < 0 && g.rare.percent(25):
		f.set("learned", "%s", g.storedState(0))
	case f.has("anchors: [K1, K2") && !f.has("installs:") && g.rare.percent(25): // Only its image is seen, and early.
		if at, ok := g.book(g.published-20*day, g.published); ok {
			f.set("observed_at", "%s", duration(at))
		}
	case !f.has("state: lost") && g.rare.percent(10):
		// Any state can have come about by then, so it says nothing of the time before that the lab could not follow.
		if at, ok := g.bookAny(g.switched); ok {
			f.set("observed_at", "%s", duration(at))
			f.set("learned", "%s", g.storedState(at))
			f.restarts = append(f.restarts, restartAt(at)) // The lab needs that to hand the state over.
		}
	}
}

// storedState draws one for a date. It may lack a key that is published, whatever the image holds.
func (g *generator) storedState(at int64) string {
	if at < g.published || g.rare.percent(35) {
		return "[K1]"
	}
	if at > g.published+holdDown && g.rare.percent(40) {
		return "[K1, K2]"
	}
	since, ok := g.book(max(g.published, at-holdDown+day), at)
	if !ok || since >= at {
		return "[K1]"
	}
	return fmt.Sprintf("[K1, {key: K2, pending_since: %s}]", duration(since))
}

// remedies pairs what may be wrong with a resolver with the mend for it.
var remedies = [][2]string{
	{"state:", "state: kept"},
	{"validation:", "validation: enforcing"},
	{"tcp:", "tcp: true"},
	{"fragments: false", "fragments: true"},
	{"clock_offset:", "clock_offset: 0s"},
}

// pause may have its owner turn validation off for a time.
func (g *generator) pause(f *group) {
	if f.has("validation:") || !g.pauses.percent(10) {
		return
	}
	if from, length, ok := g.bookSpan(day, 70*day, g.end); ok {
		const mend = "  - {owners: [%s], from: %s, validation: %s}\n"
		g.mends = append(g.mends, fmt.Sprintf(mend, f.name, duration(from), "off"),
			fmt.Sprintf(mend, f.name, duration(from+length), "enforcing"))
	}
}

// mend may have its owner put something right on a date.
func (g *generator) mend(f *group) {
	if !g.rare.percent(12) && (g.past == 0 || !g.rare.percent(30)) {
		return
	}
	choices := []string{fmt.Sprintf("add_keys: [%s]", strings.Join(g.keys, ", "))}
	for _, remedy := range remedies {
		if f.has(remedy[0]) {
			choices = append(choices, remedy[1], remedy[1])
		}
	}
	if at, ok := g.bookAny(g.end); ok {
		g.mends = append(g.mends,
			fmt.Sprintf("  - {owners: [%s], from: %s, %s}\n", f.name, duration(at), pick(g.rare, choices...)))
	}
}
