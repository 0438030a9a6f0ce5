package lab

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/profile"
)

// group is the text of one resolver's fields.
type group struct {
	strings.Builder
	name string
	// restarts holds those that other fields call for.
	restarts []string
}

func (f *group) has(text string) bool { return strings.Contains(f.String(), " "+text) }

func (f *group) set(field, format string, args ...any) {
	fmt.Fprintf(f, "    %s: %s\n", field, fmt.Sprintf(format, args...))
}

func (f *group) list(field string, items []string) {
	if len(items) > 0 {
		f.set(field, "[%s]", strings.Join(items, ", "))
	}
}

// population draws the subject and the caches above it.
func (g *generator) population(software string) string {
	var drawn []*group
	g.hasResolved = software == "resolved"
	tiers := append(slices.Clone(g.caches), []string{"subject"})
	// The subject goes first, to have the pick of the calendar.
	for i, tier := range slices.Backward(tiers) {
		var shared []string
		if len(tier) > 1 {
			shared = g.cacheOutages(30) // This takes out the whole tier.
		}
		for _, name := range slices.Backward(tier) {
			f := group{name: name}
			fmt.Fprintf(&f, "  - name: %s\n", name)
			f.set("count", "1")
			if name == "subject" {
				g.subject(&f, software)
			} else {
				g.cache(&f, shared)
			}
			if i > 0 {
				f.list("upstream", tiers[i-1])
			} else if g.pinned {
				f.set("site", "%s", pick(g.dice, g.sites...))
			}
			drawn = append(drawn, &f)
		}
	}
	var groups []string
	for _, f := range slices.Backward(drawn) {
		g.pause(f)
		groups = append(groups, f.String())
	}
	text := "groups:\n" + strings.Join(groups, "")
	if len(g.mends) > 0 {
		text += "mends:\n" + strings.Join(g.mends, "")
	}
	return text
}

func (g *generator) subject(f *group, software string) {
	p := g.software(f, software, 12)
	g.state(f)
	g.evidence(f)
	g.downtime(f)
	g.clock(f, p)
	// systemd-resolved sizes its buffer by the link, and on loopback nothing is too large for it.
	if software != "resolved" {
		g.network(f)
	}
	if len(g.caches) > 0 && (software == "unbound" || software == "bind") && g.percent(25) {
		f.set("forward_first", "true")
	}
	g.mend(f)
}

func (g *generator) cache(f *group, shared []string) {
	software := pick(g.dice, "unbound", "unbound", "bind", "bind", "knot", "knot", "powerdns", "dnsmasq")
	staticPercent := 35
	switch {
	case g.nearMiss > 0: // The restart fixes the hour at which it fetches the set that will expire.
		staticPercent, f.restarts = 75, []string{restartAt(g.nearMiss - 2*hour)}
	case !g.hasResolved && g.rare.percent(6):
		software, g.hasResolved = "resolved", true
	}
	g.software(f, software, staticPercent)
	relays := software == "dnsmasq" && g.rare.percent(30)
	if relays {
		f.set("edns", "4096")
	}
	if g.percent(20) {
		f.set("state", "lost")
	}
	if (g.percent(8) || relays || g.fitsBarely && g.wire.percent(20)) && software != "resolved" {
		f.set("tcp", "false")
	}
	g.evidence(f)
	f.list("restarts", append(g.restarts(g.IntN(2)), f.restarts...))
	f.list("offline", append(g.cacheOutages(25), shared...))
	g.mend(f)
}

// cacheOutages may draw one, of minutes, hours or days.
func (g *generator) cacheOutages(chance int) []string {
	switch {
	case !g.percent(chance):
		return nil
	case g.percent(40):
		return g.outages(1, 10*day)
	}
	length := pick[int64](g.dice, 2*minute, 10*minute, hour, 6*hour)
	if at, ok := g.bookAny(g.end); ok {
		return []string{fmt.Sprintf("{at: %s, for: %s}", duration(at), duration(length))}
	}
	return nil
}

// software sets the program and its anchors, which are static in a share of those that could be automatic.
func (g *generator) software(f *group, software string, staticPercent int) *profile.Profile {
	p, _ := profile.Builtin(g.release.Profile(software))
	f.set("software", "%s", p.Name)
	if rig.CapsTTL(software) && g.percent(8) {
		f.set("max_ttl", "%s", pick(g.dice, "4h", "12h"))
	}
	installPercent := 12
	if !p.TracksKeys || g.percent(staticPercent) {
		f.set("updates", "package")
		installPercent = 55
	}
	switch {
	case g.percent(4):
		f.set("anchors", "%s", pick(g.dice, "[K1, other]", "[K1, other]", "[other]"))
	case len(g.spareKeys) > 0:
		f.list("anchors", slices.Concat(g.keys, g.spareKeys))
	case (g.look != 0 || g.nearMiss != 0) && g.rare.percent(60):
		f.list("anchors", g.keys)
	default:
		f.set("anchors", "%s", pick(g.dice, "[K1]", "[K1]", "[K1]", "[K1]", "[K1, K2]"))
	}
	if p.TracksKeys && g.percent(35) {
		f.set("anchor_form", "ds")
	}
	switch {
	case g.percent(3):
		f.set("validation", "off")
	case software == "unbound" && g.percent(6):
		f.set("validation", "permissive")
	}
	if !g.percent(installPercent) {
		return p
	}
	if at, ok := g.bookAny(g.end); ok {
		all := strings.Join(g.keys, ", ")
		f.set("installs", "[{at: %s, anchors: [%s]}]", duration(at), pick(g.dice, all, all, all, "K2"))
	}
	return p
}

func (g *generator) state(f *group) {
	switch {
	case g.percent(35):
		f.set("state", "lost")
	case g.percent(8):
		f.set("state", "read-only")
		if at, ok := g.bookAny(g.end); ok && g.percent(80) {
			f.set("read_only_from", "%s", duration(at))
		}
	}
}

func (g *generator) downtime(f *group) {
	if g.percent(15) {
		if at, ok := g.bookAny(g.end * 2 / 3); ok {
			f.set("born", "%s", duration(at))
		}
	}
	f.list("offline", g.outages(pick(g.dice, 0, 0, 1, 1, 2), 60*day))
	f.list("restarts", append(g.restarts(g.IntN(4)), f.restarts...))
}

func restartAt(at int64) string { return fmt.Sprintf("{at: %s}", duration(at)) }

func (g *generator) restarts(count int) (restarts []string) {
	for range count {
		if at, ok := g.bookAny(g.end); ok {
			restarts = append(restarts, restartAt(at))
		}
	}
	return restarts
}

func (g *generator) outages(count int, longest int64) (outages []string) {
	for range count {
		if from, length, ok := g.bookSpan(3*day, longest, g.end); ok {
			outages = append(outages, fmt.Sprintf("{at: %s, for: %s}", duration(from), duration(length)))
		}
	}
	return outages
}

// clock may set an error. One that rejects signatures for a part of each signing cycle does so for longer
// than the margin, and accepts them for longer too, since otherwise the outcome depends on the hour of each refresh.
func (g *generator) clock(f *group, p *profile.Profile) {
	if g.expires || !g.percent(20) && !g.rare.percent(8) {
		return
	}
	early, late := p.Skew(g.validity)
	harmless := []int64{-30*minute - early*3/4, 20 * minute, 2 * day}
	fatal := []int64{-g.resignEvery - 4*day, g.validity + 3*day}
	switch {
	case g.percent(20) || g.rare.percent(15): // It has no battery, and gets the time after each start.
		f.set("clock_offset", "%s", pick(g.rare, "-200d", "-200d", "400d", "30d", "6d", "-5d"))
		f.set("clock_set_after", "%s", pick(g.dice, "5m", "20m", "3h"))
	case g.resignEvery > 2*g.margin && g.rare.percent(35):
		part := g.between(g.margin, g.resignEvery-g.margin)
		offset := g.validity - g.resignEvery + late + part
		// One that is behind rejects each new set from its next refresh on, so it must see each phase's first.
		if g.look == 0 && !f.has("born:") && !f.has("offline:") && g.rare.percent(75) && !g.hasBriefPhase {
			offset = -early - part
		}
		f.set("clock_offset", "%s", duration(offset))
	default:
		f.set("clock_offset", "%s", duration(pick(g.dice, append(harmless, fatal...)...)))
		f.set("clock_drift_ppm", "%d", g.IntN(81)-40)
	}
}

func (g *generator) network(f *group) {
	if g.percent(10) || g.fitsBarely && g.rare.percent(40) {
		f.set("tcp", "false")
	}
	if g.percent(15) || g.sendsLarge && g.wire.percent(15) {
		f.set("edns", "4096")
		// The lab drops fragments at the root, so only on the path of a resolver that asks it.
		f.set("fragments", "%t", len(g.caches) > 0 || g.percent(50))
		if g.wire.percent(50) {
			f.set("mtu", "%d", pick(g.wire, 1280, 1280, 1400))
		}
	}
}
