package lab

import (
	"fmt"
	"slices"
	"strings"
)

// step is one step of a kind of rollover, and the range of days since the one before.
type step struct {
	id, action       string
	soonest, longest int64
}

// rollovers lists what may follow the publication of K2. Some are unwise on purpose.
var rollovers = [][]step{
	{switchToK2, revokeK1, removeK1},
	{switchToK2, revokeK1, removeK1},
	{switchToK2, revokeK1, removeK1},
	{switchToK2, removeK1},
	{{"withdraw", "remove: [K2]", 5, 28}, republishAtOnce, {"switch", "sign: [K2]", 5, 45}, revokeK1},
	{{"sign-with-both", "sign: [K1, K2]", 5, 30}, {"switch", "sign: [K2]", 5, 40}, revokeK1, removeK1},
	{{"withdraw", "remove: [K2]", 5, 40}, {"republish", "publish: [K2]", 3, 15}, switchToK2, revokeK1},
	{switchToK2, {"back-out", "sign: [K1]", 3, 20}, {"switch-again", "sign: [K2]", 5, 45}, revokeK1},
	{{"emergency", "sign: [K2], revoke: [K1]", 10, 65}, removeK1},
	{{"replace", "revoke: [K2], publish: [K3]", 10, 45}, {"switch", "sign: [K3], remove: [K2]", 15, 60}, revokeK1},
	{
		switchToK2, {"publish-next", "publish: [K3], revoke: [K1]", 5, 25},
		{"switch-next", "sign: [K3], remove: [K1]", 15, 50}, {"revoke-next", "revoke: [K2]", 5, 20},
	},
}

var (
	switchToK2 = step{"switch", "sign: [K2]", 15, 75}
	revokeK1   = step{"revoke", "revoke: [K1]", 5, 40}
	removeK1   = step{"remove", "remove: [K1]", 5, 35}
	checkpoint = step{"look", "", 3, 20}
	// republishAtOnce follows as soon as the subject must have seen the withdrawal, if no cache could hide that.
	republishAtOnce = step{"republish-at-once", "publish: [K2]", 3, 5}
)

const (
	rsa2048 = "algorithm: RSASHA256, bits: 2048"
	rsa3072 = "algorithm: RSASHA256, bits: 3072"
	// With nearlyTooLarge beside rsa2048, the reply fits 1,232 bytes only without a cookie.
	nearlyTooLarge = "algorithm: RSASHA256, bits: 2688"
	ecdsa          = "algorithm: ECDSAP256SHA256"
)

func (g *generator) plan(name string) string {
	initial, steps := g.steps()
	g.resignEvery = pick[int64](g.dice, 5, 7, 10, 10) * day
	g.validity = g.resignEvery + pick[int64](g.dice, 7, 11, 20)*day
	oldKey := pick(g.dice, rsa2048, rsa2048, rsa2048, ecdsa)
	newKey := pick(g.dice, oldKey, oldKey, oldKey, oldKey, rsa3072, ecdsa)

	if oldKey == rsa2048 && g.rare.percent(10) {
		newKey, g.fitsBarely = nearlyTooLarge, true
	}

	trouble := g.rootTrouble()
	g.pinned = g.pinned && len(trouble.sites) == 2

	var text strings.Builder
	fmt.Fprintf(&text, "name: %s\nstart: 2027-01-01\nend: %s\n", name, duration(g.end))
	fmt.Fprintf(&text, "zone:\n  dnskey_ttl: %s\n  signature_validity: %s\n  resign_every: %s\n  zsk: %s%s\n",
		duration(g.ttl), duration(g.validity), duration(g.resignEvery), g.zoneKeys(oldKey, trouble.zsk), trouble.zone)
	fmt.Fprintf(&text, "keys:\n  K1: {%s}\n", oldKey)
	for _, key := range g.keys[1:] {
		fmt.Fprintf(&text, "  %s: {%s}\n", key, newKey)
	}
	if g.rare.percent(4) {
		for i := range pick(g.rare, 6, 7, 8) {
			g.spareKeys = append(g.spareKeys, fmt.Sprint("S", i+1))
			fmt.Fprintf(&text, "  %s: {%s}\n", g.spareKeys[i], ecdsa)
		}
	}
	fmt.Fprintf(&text, "initial: {%s}\n%ssteps:\n%s", initial, g.siteList(trouble.sites), steps)
	return text.String()
}

// zoneKeys returns the zone's series: usually one of the given shape, with some rolls.
func (g *generator) zoneKeys(shape, rolls string) string {
	switch chance := g.wire.IntN(100); {
	case chance < 4:
		return "{" + shape + rolls + ", signs_key_set: true}"
	case chance < 8:
		g.fitsBarely = true
		return "{" + rsa3072 + rolls + "}"
	case chance < 16 && shape == rsa2048 && rolls == "":
		// Another algorithm signs for a while, which makes a denial too large for the usual buffer.
		if from, length, ok := g.bookSpan(8*day, 30*day, g.end); ok && from > 0 {
			g.fitsBarely = true
			return fmt.Sprintf("[{%s}, {%s, from: %s, until: %s}]", shape, ecdsa, duration(from), duration(from+length))
		}
	}
	return "{" + shape + rolls + "}"
}

// steps draws a rollover and its dates.
func (g *generator) steps() (initial, steps string) {
	rollover, at := pick(g.dice, rollovers...), int64(0)
	if g.percent(15) || g.past > 0 {
		g.published = g.bookFrom(-45*day, -5*day)
		signers := "K1"
		if rollover[0] == switchToK2 && g.rare.percent(15) {
			signers = "K1, K2"
		}
		initial = fmt.Sprintf("publish: [K1, K2], sign: [%s], published_since: {K2: %s}",
			signers, duration(g.published))
		if g.past > 0 && rollover[0] == switchToK2 { // What happened before the start must still matter then.
			rollover = append([]step{{"switch", "sign: [K2]", 3, 25}}, rollover[1:]...)
		}
	} else {
		initial = "publish: [K1], sign: [K1]"
		rollover = append([]step{{"publish", "publish: [K2]", 3, 12}}, rollover...)
	}
	if g.newTTL > 0 {
		change := step{"change-ttl", "dnskey_ttl: " + duration(g.newTTL), 3, 10}
		rollover = slices.Insert(slices.Clone(rollover), g.IntN(min(len(rollover), 3)), change)
	}
	if g.rare.percent(10) {
		rollover = slices.Insert(slices.Clone(rollover), 1+g.rare.IntN(len(rollover)), checkpoint)
	}
	for i, s := range rollover {
		if s == republishAtOnce && rollover[i-1].id == "withdraw" && len(g.caches) == 0 {
			at, g.hasBriefPhase = g.extend(at, g.longestLook+g.between(2*hour, 18*hour)), true
		} else {
			at = g.bookFrom(at+s.soonest*day, at+s.longest*day)
		}
		g.noteStep(s, at)
		steps += fmt.Sprintf("  - {id: %s, at: %s, %s}\n", s.id, duration(at), s.action)
	}
	g.end = g.bookFrom(at+5*day, at+20*day)
	g.keys = []string{"K1", "K2"}
	if strings.Contains(steps, "K3") {
		g.keys = append(g.keys, "K3")
	}
	return initial, steps
}

func (g *generator) noteStep(s step, at int64) {
	switch {
	case s == checkpoint:
		g.look = at
		return
	case s.id == "publish":
		g.published = at
	case g.switched == 0 && strings.Contains(s.action, "sign:"):
		g.switched = at
	}
	g.stepTimes = append(g.stepTimes, at)
}
