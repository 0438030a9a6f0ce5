package lab

import (
	"testing"

	"halvard.example/rollcall/internal/lab/rig"
)

const (
	bothKeys   = "anchors: [K1, K2]"
	soundCache = "software: bind"
	stuckCache = "software: unbound, updates: manual"

	// K2 is published for 30 days and 12 hours, which keeps every rule at a TTL of two hours.
	shortenedTTL = "{id: shorten, at: 3d, dnskey_ttl: 2h}, {id: publish, at: 10d2h, publish: [K2]}, {id: switch, " +
		"at: 40d14h, sign: [K2]}"
	// The first site stops following the signer, and its signatures run out on day 41.
	frozenSite = "sites: [{name: stale, share: 99.999%, frozen: [{from: 25d, for: 25d}]}, {name: fresh, share: 0.001%}]"
)

// dnsmasq passes on one cache's error, and so does the newer systemd-resolved if that is the one that it keeps to.
var besideStuckCache = fates{
	"unbound": validates, "bind": validates, "knot": validates, "powerdns": validates, "resolved-252": validates,
	"dnsmasq": failsFrom(60), "resolved": failsFrom(60).orWithLuck(validates),
}

// pathSituations are about what lies between a resolver and the signer: its caches, the root's sites and the TTL.
var pathSituations = []situation{
	{
		name: "behind an Unbound that holds only the digest of a key that is revoked", resolver: bothKeys,
		cache: "software: unbound, anchor_form: ds, state: lost, restarts: [{at: 70d}]",
		want:  fates{"dnsmasq": failsFrom(70)},
	},
	{
		name: "behind an Unbound that holds only a key that is revoked", resolver: bothKeys,
		cache: "software: unbound, state: lost, restarts: [{at: 70d}]", want: fates{"dnsmasq": failsFrom(70).until(80)},
	},
	{
		name: "holds only the digest of a key that is revoked", resolver: "anchor_form: ds, born: 70d",
		want: allThree(failsFrom(70)),
	},
	{
		name: "started at hour 20 before the TTL is shortened", resolver: "born: 1d20h", steps: shortenedTTL,
		want: three(validates, validates, failsFrom(40)),
	},
	{
		name: "started at hour 6 before the TTL is shortened", resolver: "born: 1d6h", steps: shortenedTTL,
		want: allThree(validates),
	},
	{
		name: "started with a digest before the TTL is shortened", resolver: "born: 1d20h, anchor_form: ds",
		steps: shortenedTTL,
		want:  allThree(validates),
	},
	{
		name: "K2 withdrawn for 14 hours", resolver: "born: 1d20h",
		steps: publish + ", {id: withdraw, at: 25d, remove: [K2]}, {id: republish, at: 25d14h, publish: [K2]}, {id: " +
			"switch, at: 50d, sign: [K2]}",
		want: three(failsFrom(50).until(56), validates, failsFrom(50)),
	},
	{
		name: "its cache is off for 6 hours", resolver: bothKeys,
		cache: "software: bind, offline: [{at: 20d6h, for: 6h}]",
		want:  allSix(failsFrom(20).until(20)),
	},
	{
		name: "its cache is off for 2 minutes", resolver: bothKeys,
		cache: "software: bind, offline: [{at: 20d6h, for: 2m}]",
		want:  allSix(failsFrom(20).until(20)),
	},
	{
		name: "forwards first to a cache that is off for days", resolver: "forward_first: true",
		cache: "software: bind, offline: [{at: 20d, for: 5d}]",
		want:  fates{"unbound": failsFrom(20).until(20), "bind": validates},
	},
	{
		name: "one of two caches is off", resolver: bothKeys, cache: "software: bind, offline: [{at: 20d, for: 5d}]",
		otherCache: soundCache,
		want:       allSix(validates),
	},
	{
		name: "two caches are off in overlapping days", resolver: bothKeys,
		cache:      "software: bind, offline: [{at: 20d, for: 10d}]",
		otherCache: "software: knot, offline: [{at: 25d, for: 10d}]",
		want:       allSix(failsFrom(25).until(30)),
	},
	{
		name: "the second of two caches is stuck on K1", resolver: bothKeys, cache: soundCache, otherCache: stuckCache,
		want: besideStuckCache,
	},
	{
		name: "the first of two caches is stuck on K1", resolver: bothKeys, cache: stuckCache, otherCache: soundCache,
		want: fates{"resolved-252": validates, "resolved": failsFrom(60)},
	},
	{name: "behind a dnsmasq stuck on K1", resolver: bothKeys, cache: "software: dnsmasq", want: pastStuckCache},
	{
		name: "behind a permissive Unbound stuck on K1", resolver: bothKeys,
		cache: stuckCache + ", validation: permissive",
		want:  fates{"bind": validates, "dnsmasq": validates},
	},
	{
		name: "TCP refused, behind a cache that a root outage leaves waiting", resolver: "tcp: false",
		cache: "software: powerdns, " + bothKeys,
		steps: publish, sites: "sites: [{name: only, share: 100%, outages: [{from: 20d, for: 5d}]}]",
		want: fates{"knot": failsFrom(20).orWithLuck(failsFrom(20).until(25)), "bind": failsFrom(20).until(25)},
	},
	{
		name: "fragments lost, and a root outage", resolver: bothKeys + ", edns: 4096, fragments: false",
		newKey: rsa3072,
		sites:  "sites: [{name: only, max_reply: 4096, outages: [{from: 100d, for: 5d}]}]",
		want:   fates{"bind": failsFrom(100).until(105)},
	},
	{
		name: "one of two sites is frozen until its signatures run out", resolver: bothKeys, sites: frozenSite,
		want: fates{"unbound": validates, "bind": validates, "knot": validates, "resolved": failsFrom(41).until(50)},
	},
	{
		name: "one of two sites misses the publication", steps: publish + ", {id: switch, at: 45d, sign: [K2]}",
		sites: "sites: [{name: behind, frozen: [{from: 9d, for: 11d}]}, {name: fresh}]",
		want:  fates{"knot": failsFrom(45)},
	},
	{
		name:     "restarted with a clock that is months behind for an hour",
		resolver: "clock_offset: -200d, clock_set_after: 1h, restarts: [{at: 5d}]",
		want:     three(failsFrom(5).until(5), failsFrom(5), failsFrom(5).until(5)),
	},
	{
		name: "restarted behind a cache with a clock that is a year ahead for five minutes", cache: soundCache,
		resolver: bothKeys + ", clock_offset: 400d, clock_set_after: 5m, restarts: [{at: 5d}]",
		want:     fates{"powerdns": failsFrom(5), "powerdns-5.2": failsFrom(5).until(5)},
	},
	{
		name:     "restarted with a clock that is a year ahead, while its cache is off",
		resolver: bothKeys + ", updates: manual, clock_offset: 400d, clock_set_after: 20m, restarts: [{at: 5d}]",
		cache:    "software: knot, offline: [{at: 4d22h, for: 5h}]",
		want:     fates{"unbound": failsFrom(5), "bind": failsFrom(5).until(5), "powerdns": failsFrom(5).until(5)},
	},
	{
		name: "its only site is frozen until its signatures run out", resolver: bothKeys + ", site: stale",
		sites: frozenSite,
		want:  allSix(failsFrom(41).until(50)),
	},
}

// The sound site's set is too large for the first cache, so all that it can hand on is the frozen site's. A real Knot
// failed for some days behind such a pair. Which days is a matter of luck, so only the model is held to them here.
func TestACacheHandsOnTheExpiredSetThatFitsItsPath(t *testing.T) {
	s := situation{
		resolver: bothKeys, newKey: rsa3072, steps: publish,
		cache: "software: unbound, validation: permissive, tcp: false", otherCache: soundCache,
		sites: "sites: [{name: stale, frozen: [{from: 5d, for: 25d}]}, {name: fresh}]",
	}
	failsFrom(21).until(30).check(t, modelFate(s.caseFor(t, rig.Releases[1], "knot")))
}
