package lab

import (
	"fmt"
	"strings"
)

const (
	losesFragments = bothKeys + ", edns: 4096, fragments: false"
	// From day 20 to day 30 a denial has 1,317 bytes, and the key set 943.
	twoAlgorithms = "[{" + rsa2048 + "}, {" + ecdsa + ", from: 20d, until: 30d}]"
	onlyLook      = "{id: look, at: 10d}"
)

// roomySites returns so many sites that fill a large buffer.
func roomySites(count int) string {
	sites := make([]string, count)
	for i := range sites {
		sites[i] = fmt.Sprintf("{name: s%d, max_reply: 4096}", i)
	}
	return "sites: [" + strings.Join(sites, ", ") + "]"
}

var withoutDenials = failsFrom(20).until(30)

// transportSituations are about the size of the root's replies, and about the zone's other data.
var transportSituations = []situation{
	{
		name: "a large buffer and no TCP, at a root that truncates", resolver: bothKeys + ", " + largeBuffer,
		want: fates{"unbound": tooLarge, "powerdns": tooLarge},
	},
	{
		name: "a large buffer and no TCP, at a root that fills it", resolver: bothKeys + ", " + largeBuffer,
		sites: roomySites(1), want: fates{"unbound": validates, "powerdns": validates},
	},
	{
		name: "a large buffer and no TCP, through a dnsmasq to a root that truncates", resolver: largeBuffer,
		cache: "software: dnsmasq, edns: 4096, " + bothKeys, want: fates{"unbound": tooLarge},
	},
	{
		name: "the root's cookie does not fit", resolver: "tcp: false", newKey: nearlyTooLarge, steps: publish,
		want: fates{"bind": failsFrom(10), "unbound": validates},
	},
	{
		name: "the root sends no cookie", resolver: "tcp: false", newKey: nearlyTooLarge, steps: publish,
		sites: "sites: [{name: only, cookies: false}]", want: fates{"bind": validates},
	},
	{
		name: "fragments lost above 1,280 bytes", resolver: losesFragments + ", mtu: 1280", sites: roomySites(1),
		want: fates{"unbound": tooLarge, "bind": validates, "knot": validates, "dnsmasq-2.90": validates},
	},
	{
		name: "fragments lost, with 4 root addresses", resolver: losesFragments, newKey: rsa3072, sites: roomySites(4),
		want: fates{"bind": validates, "knot": validates},
	},
	{
		name: "denials are too large, and TCP is refused", resolver: "tcp: false", zsk: twoAlgorithms, steps: onlyLook,
		want: fates{"unbound": withoutDenials, "bind": withoutDenials, "powerdns": withoutDenials},
	},
	{
		name: "denials are too large, and the root's TCP is out", resolver: "tcp: true", zsk: twoAlgorithms,
		steps: onlyLook, sites: "sites: [{name: only, outages: [{from: 15d, for: 10d, transport: tcp}]}]",
		want: allSix(failsFrom(20).until(25)),
	},
	{
		name: "denials are too large for UDP alone", resolver: "tcp: true", zsk: twoAlgorithms, steps: onlyLook,
		cache: soundCache, otherCache: "software: unbound, tcp: false", want: fates{"bind": validates},
	},
	{
		name: "denials are too large for its cache", resolver: "tcp: true", zsk: twoAlgorithms, steps: onlyLook,
		cache: "software: unbound, tcp: false", want: fates{"bind": withoutDenials},
	},
	{
		name: "denials are too large to get from its cache", resolver: largeBuffer, zsk: twoAlgorithms, steps: onlyLook,
		cache: soundCache, want: fates{"unbound": withoutDenials},
	},
	{
		name: "the ZSK signs the key set too, and TCP is refused", resolver: "tcp: false", steps: publish,
		zsk: "{" + rsa2048 + ", signs_key_set: true}", want: fates{"unbound": failsFrom(10)},
	},
	{
		name: "the zone's data has bad signatures", resolver: "tcp: true", steps: onlyLook,
		faults: "{from: 20d, for: 5d, kind: bad-data-signatures}", want: allSix(failsFrom(20).until(25)),
	},
}
