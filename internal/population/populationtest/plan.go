package populationtest

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

func (g *generator) plan() string {
	g.ttl = pick(g, 10*minute, hour, 6*hour, day, 2*day, 2*day, 2*day, 5*day)
	g.end = pick(g, 6*day, 45*day, 100*day, 160*day)
	if g.ttl < hour {
		g.end = min(g.end, 45*day) // keeps the plain scheduler quick
	}
	g.keys = []string{"K1", "K2", "K3", "K4", "K5", "K6"}[:2+g.IntN(rarely(g, 2, 5))]

	var text strings.Builder
	fmt.Fprintf(&text, "name: random\nstart: %s\nend: %s\nzone: %s\nkeys:\n",
		rarely(g, "2027-01-01", "2027-01-01T13:07:41Z"), input.FormatDuration(g.end), g.zone())
	for _, key := range g.keys {
		fmt.Fprintf(&text, "  %s: {%s}\n", key, g.keyShape())
	}
	state := keyState{published: []string{"K1"}, signers: []string{"K1"}, fresh: slices.Clone(g.keys[1:])}
	if g.chance(25) {
		state.publish()
		fmt.Fprintf(&text, "initial: {publish: [K1, K2], sign: %s, published_since: {K2: -%dd}}\n",
			g.firstSigners(&state), pick(g, 1, 20, 29, 31, 90))
	} else {
		text.WriteString("initial: {publish: [K1], sign: [K1]}\n")
	}
	text.WriteString("steps:\n")
	for i, at := range g.stepTimes() {
		fmt.Fprintf(&text, "  - {id: step%d, at: %s%s}\n", i+1, input.FormatDuration(at), g.step(&state))
	}
	text.WriteString("sites:\n")
	for i := range 1 + g.IntN(rarely(g, 3, 7)) {
		g.sites = append(g.sites, fmt.Sprintf("site%d", i+1))
		share := ""
		if i > 0 {
			share = rarely(g, "", "", ", share: 0%")
		}
		fmt.Fprintf(&text, "  - %s\n", g.site(g.sites[i]+share))
	}
	if g.chance(40) {
		fmt.Fprintf(&text, "limits: {users_failing: %s, after: %s}\n",
			pick(g, "0.5%", "20%", "70%"), pick(g, "1h", "72h", "20d")+rarely(g, "", ", for: 45s"))
	}
	return text.String()
}

func (g *generator) keyShape() string {
	if g.chance(25) {
		return pick(g, "algorithm: ECDSAP256SHA256", "algorithm: ED25519", "algorithm: RSASHA256, bits: 4096")
	}
	return "algorithm: RSASHA256, bits: 2048"
}

func (g *generator) zone() string {
	signing := pick(g, "21d, resign_every: 10d", "21d, resign_every: 10d", "14d, resign_every: 7d",
		"3d, resign_every: 1d", "4d, resign_every: 100h")
	rolls := pick(g, "", "", ", first_roll: 3d, roll_every: 30d, overlap: 10d",
		", roll_every: 9d, overlap: 3h", ", rolls: [4d], overlap: 1d")
	rolls = rarely(g, rolls, ", rolls: [-1h], overlap: 3h", ", rolls: [-2d, 3d], overlap: 1d")
	rolls += g.aside.maybe(8, "signs_key_set", "true")
	zsk := pick(g, "{algorithm: RSASHA256, bits: %d%s}", "{algorithm: RSASHA256, bits: %d%s}",
		"[{algorithm: RSASHA256, bits: %d%s}, {algorithm: ED25519}]")
	if g.aside.chance(10) { // Denials grow before the key set does, and shrink after it.
		zsk = "[{algorithm: RSASHA256, bits: %d%s}, " +
			"{algorithm: ECDSAP256SHA256, from: 2d, published_from: 4d, published_until: 33d, until: 35d}]"
	}
	if g.rsaGap {
		zsk = "[{algorithm: RSASHA256, bits: %d%s, until: 6d}, {algorithm: ED25519, from: 3d}, {algorithm: " +
			"RSASHA256, from: 17d}]"
	}
	return fmt.Sprintf("{dnskey_ttl: %s, signature_validity: %s%s%s%s, zsk: "+zsk+"}",
		input.FormatDuration(g.ttl), signing,
		g.maybe(20, "inception_offset", pick(g, "0s", "1d")), g.maybe(20, "max_ttl", pick(g, "1h", "6d")),
		g.faults(g.oneOf("1s", "3h", "3d", "13d", "25d")),
		pick(g, 1024, 2048, 2048), rolls)
}

func (g *generator) stepTimes() (times []int64) {
	for range 2 + g.IntN(6) {
		times = append(times, g.Int64N(g.end))
	}
	slices.Sort(times)
	if g.chance(50) {
		// Leave about a hold-down after an early first step, so that some learn a key and some just fail to.
		times[0] = min(times[0], g.Int64N(3*day))
		if gap := times[0] + 30*day + g.Int64N(3*g.ttl) - times[1]; gap > 0 && times[1]+gap < g.end {
			for i := range times[1:] {
				times[i+1] = min(times[i+1]+gap, g.end-1)
			}
		}
	}
	times = slices.Compact(times)
	g.moments = append(g.moments, times...)
	return times
}

// keyState is what a plan has done with its keys so far.
type keyState struct{ fresh, published, signers, revoked, removed []string }

func (s *keyState) publish() string { return move(&s.fresh, &s.published, s.fresh[0]) }

// firstSigners now and then has a key that is published before the start sign as well.
func (g *generator) firstSigners(s *keyState) string {
	if g.aside.chance(20) {
		s.signers = slices.Clone(s.published)
	}
	return list(s.signers...)
}

func move(from, to *[]string, key string) string {
	*from, *to = slices.DeleteFunc(slices.Clone(*from), func(k string) bool { return k == key }), append(*to, key)
	return list(key)
}

// step returns the actions of a legal step, most often the next one of a rollover.
func (g *generator) step(s *keyState) string {
	newest := s.published[len(s.published)-1]
	idle := slices.DeleteFunc(slices.Clone(s.published), func(k string) bool { return slices.Contains(s.signers, k) })
	switch {
	case g.chance(8):
		return g.maybe(60, "dnskey_ttl", input.FormatDuration(pick(g, max(g.ttl/4, 10*minute), 3*g.ttl)))
	case len(s.revoked) > 0 && g.chance(70):
		return ", remove: " + move(&s.revoked, &s.removed, s.revoked[0])
	case len(s.fresh) > 0 && (len(s.published) == 1 || rarely(g, false, false, true)):
		return ", publish: " + s.publish()
	case len(idle) > 0 && g.chance(10):
		return ", remove: " + move(&s.published, &s.fresh, pick(g, idle...))
	case len(s.published) > 1 && g.chance(15):
		s.signers = slices.Clone(pick(g, s.published, s.published[:1]))
		return ", sign: " + list(s.signers...)
	case !slices.Equal(s.signers, []string{newest}):
		s.signers = []string{newest}
		if g.chance(15) && s.published[0] != newest {
			return ", sign: " + list(newest) + ", revoke: " + move(&s.published, &s.revoked, s.published[0])
		}
		return ", sign: " + list(newest)
	case len(idle) > 0:
		return ", revoke: " + move(&s.published, &s.revoked, idle[0])
	case len(s.removed) > 0:
		return ", destroy: " + move(&s.removed, new([]string), s.removed[0])
	}
	return ""
}

func (g *generator) site(name string) string {
	// Capacities grow slowly with the population, so that both bursts and steady load can exceed them.
	capacity := func() string { return fmt.Sprint(pick(g, 0, 1, 1, 1, 2, 2, 3, 10) * (1 + g.resolvers/500)) }
	outage := func() string {
		return fmt.Sprintf("{from: %s, for: %s%s}", g.time(), pick(g, "1s", "5s", "20m", "9h", "4d"),
			g.maybe(40, "transport", pick(g, "udp", "tcp")))
	}
	return "{name: " + name + g.maybe(45, "udp_per_second", capacity()) + g.maybe(45, "tcp_per_second", capacity()) +
		g.maybe(60, "propagation", pick(g, "1s", "1m", "3h", "2d")) + g.maybe(35, "outages", g.some(3, outage)) +
		g.server() + g.siteChanges(capacity, g.oneOf("1s", rarely(g, "9h", "50m"), "4d", "25d")) + "}"
}

// server returns a site's fields that say what it does with a large reply.
func (g *generator) server() string {
	return g.aside.maybe(60, "max_reply", pick(g.aside, "4096", "4096", "4096", "1400", "880")) +
		g.aside.maybe(40, "cookies", "false")
}

// faults now and then returns the zone's field of that name.
func (g *generator) faults(length func() string) string {
	return g.maybe(20, "faults", g.some(2, func() string {
		return fmt.Sprintf("{from: %s, for: %s, kind: %s}",
			g.time(), length(), rarely(g, pick(g, plan.SignerStopped, plan.BadSignatures), plan.BadDataSignatures))
	}))
}

// siteChanges now and then returns a site's fields "frozen" and "changes".
func (g *generator) siteChanges(capacity, length func() string) string {
	frozen := g.some(2, func() string { return fmt.Sprintf("{from: %s, for: %s}", g.time(), length()) })
	times := []int64{g.moment(), g.moment(), g.moment()}[:1+g.IntN(3)]
	slices.Sort(times)
	var changes []string
	for _, at := range slices.Compact(times) {
		changes = append(changes,
			fmt.Sprintf("{at: %s, %s_per_second: %s}", input.FormatDuration(at), pick(g, "udp", "tcp"), capacity()))
	}
	return g.maybe(15, "frozen", frozen) + g.maybe(20, "changes", list(changes...))
}
