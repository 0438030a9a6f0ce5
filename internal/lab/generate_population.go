package lab

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/lab/rig"
	"halvard.example/rollcall/profile"
)

// group is the text of one resolver's fields.
type group struct{ strings.Builder }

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
	var groups []string
	tiers := append(slices.Clone(g.caches), []string{"subject"})
	// The subject goes first, to have the pick of the calendar.
	for i, tier := range slices.Backward(tiers) {
		var shared []string
		if len(tier) > 1 {
			shared = g.cacheOutages(30) // This takes out the whole tier.
		}
		for _, name := range slices.Backward(tier) {
			var f group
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
			groups = append(groups, f.String())
		}
	}
	slices.Reverse(groups)
	return "groups:\n" + strings.Join(groups, "")
}

func (g *generator) subject(f *group, software string) {
	p := g.software(f, software, 12)
	g.state(f)
	g.learned(f, p)
	g.downtime(f)
	g.clock(f, p)
	// systemd-resolved sizes its buffer by the link, and on loopback nothing is too large for it.
	if software != "resolved" {
		g.network(f)
	}
	if len(g.caches) > 0 && (software == "unbound" || software == "bind") && g.percent(25) {
		f.set("forward_first", "true")
	}
}

func (g *generator) cache(f *group, shared []string) {
	software := pick(g.dice, "unbound", "unbound", "bind", "bind", "knot", "knot", "powerdns", "dnsmasq")
	g.software(f, software, 35)
	relays := software == "dnsmasq" && g.rare.percent(30)
	if relays {
		f.set("edns", "4096")
	}
	if g.percent(20) {
		f.set("state", "lost")
	}
	if g.percent(8) || relays {
		f.set("tcp", "false")
	}
	f.list("restarts", g.restarts(g.IntN(2)))
	f.list("offline", append(g.cacheOutages(25), shared...))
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
	if at, ok := g.book(0, g.end); ok {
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
	if g.percent(4) {
		f.set("anchors", "%s", pick(g.dice, "[K1, other]", "[K1, other]", "[other]"))
	} else {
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
	if at, ok := g.book(0, g.end); ok {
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
		if at, ok := g.book(0, g.end); ok && g.percent(80) {
			f.set("read_only_from", "%s", duration(at))
		}
	}
}

// learned may give it a stored state that lacks a key which is published, whatever its image holds.
func (g *generator) learned(f *group, p *profile.Profile) {
	if !g.standby || !p.TracksKeys || strings.Contains(f.String(), "updates:") || !g.rare.percent(50) {
		return
	}
	if since, ok := g.book(-5*day, -day); ok {
		f.set("learned", "[K1, {key: K2, pending_since: %s}]", duration(since))
	} else {
		f.set("learned", "[K1]")
	}
}

func (g *generator) downtime(f *group) {
	if g.percent(15) {
		if at, ok := g.book(0, g.end*2/3); ok {
			f.set("born", "%s", duration(at))
		}
	}
	f.list("offline", g.outages(pick(g.dice, 0, 0, 1, 1, 2), 60*day))
	f.list("restarts", g.restarts(g.IntN(4)))
}

func (g *generator) restarts(count int) (restarts []string) {
	for range count {
		if at, ok := g.book(0, g.end); ok {
			restarts = append(restarts, fmt.Sprintf("{at: %s}", duration(at)))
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

// clock may set an error. It is either within every signature's validity or outside
// them all, since in between the outcome depends on the hour of each refresh.
func (g *generator) clock(f *group, p *profile.Profile) {
	if g.expires || !g.percent(20) {
		return
	}
	tolerance, _ := p.Skew(g.validity)
	harmless := []int64{-30*minute - tolerance*3/4, 20 * minute, 2 * day}
	fatal := []int64{-g.resignEvery - 4*day, g.validity + 3*day}
	if g.percent(20) { // It has no battery, and gets the time after each start.
		f.set("clock_offset", "%s", pick(g.rare, "-200d", "-200d", "400d"))
		f.set("clock_set_after", "%s", pick(g.dice, "5m", "20m", "3h"))
		return
	}
	f.set("clock_offset", "%s", duration(pick(g.dice, append(harmless, fatal...)...)))
	f.set("clock_drift_ppm", "%d", g.IntN(81)-40)
}

func (g *generator) network(f *group) {
	if g.percent(10) {
		f.set("tcp", "false")
	}
	if g.percent(15) {
		f.set("edns", "4096")
		// The lab drops fragments at the root, so only on the path of a resolver that asks it.
		f.set("fragments", "%t", len(g.caches) > 0 || g.percent(50))
	}
}
