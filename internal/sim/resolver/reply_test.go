package resolver_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/verdict"
)

// A scene is a plan whose last step is called so, and a resolver that may have a cache.
type scene struct{ zsk, initial, sites, steps, last, box, cache, more string }

// verdict returns the resolver's in the last phase, from day 50 to 60.
func (s scene) verdict(t *testing.T) verdict.Verdict {
	t.Helper()
	var keys string
	for name := 'A'; name <= 'I'; name++ {
		keys += fmt.Sprintf("%c: {algorithm: RSASHA256}, ", name)
	}
	ids, records := verdictsOf(t, fmt.Sprintf(`
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: %s}
keys: {%s}
initial: {%s}
sites: [%s]
steps: [%s {id: last, at: 50d, %s}]`, cmp.Or(s.zsk, "{algorithm: RSASHA256}"), keys,
		cmp.Or(s.initial, "publish: [A], sign: [A]"), cmp.Or(s.sites, "{name: a}"), s.steps, s.last),
		fmt.Sprintf("groups: [{name: box, count: 1, %s}, {name: cache, count: 1, %s}]\n%s", s.box, s.cache, s.more))
	return records["last"][slices.Index(ids, "box-1")].Verdict
}

func expectVerdicts(t *testing.T, cases map[scene]verdict.Verdict) {
	t.Helper()
	for s, want := range cases {
		if got := s.verdict(t); got != want {
			t.Errorf("%+v: got %v, want %v", s, got, want)
		}
	}
}

func TestEitherFieldSetsTheOneBufferOfARelay(t *testing.T) {
	behind := func(fields string) scene {
		return scene{box: "tcp: false, upstream: cache", cache: "software: dnsmasq, " + fields}
	}
	expectVerdicts(t, map[scene]verdict.Verdict{
		behind(""):                           verdict.Validates,
		behind("edns: 4096"):                 verdict.Validates,
		behind("edns: 800"):                  verdict.Fails,
		behind("max_reply: 800"):             verdict.Fails,
		behind("max_reply: 800, edns: 4096"): verdict.Fails,
	})
}

func TestAnOpaqueCacheMayTruncateWhatWouldBeFragmented(t *testing.T) {
	const box = "software: dnsmasq, edns: 4096, mtu: 1280, fragments: false, upstream: cache"
	expectVerdicts(t, map[scene]verdict.Verdict{
		{last: "publish: [B, C]", box: box, cache: "max_reply: 1232"}:                  verdict.Validates,
		{last: "publish: [B, C]", box: box, cache: "max_reply: 4096"}:                  verdict.Fails,
		{last: "publish: [B, C]", box: box, cache: "updates: opaque"}:                  verdict.Unknown,
		{last: "publish: [B, C]", box: box + ", tcp: false", cache: "updates: opaque"}: verdict.Fails,
	})
}

func TestADenialMayHangAtOneSiteWithoutTCP(t *testing.T) {
	const large = "{algorithm: RSASHA256, bits: 3072}"
	const sites = "{name: a}, {name: b, outages: [{from: 52d, for: 4d, transport: tcp}]}"
	expectVerdicts(t, map[scene]verdict.Verdict{
		{zsk: large, sites: sites, box: "software: bind"}:                           verdict.Unknown,
		{zsk: large, sites: sites, box: "upstream: cache", cache: "software: knot"}: verdict.Unknown,
		{zsk: large, sites: sites, box: "software: bind, site: a"}:                  verdict.Validates,
		{zsk: large, sites: sites, box: "software: powerdns"}:                       verdict.Validates,
		{sites: sites, box: "software: bind"}:                                       verdict.Validates,
	})
}

func TestAKeySetMayHangAtOneSiteWithoutTCP(t *testing.T) {
	const sites = "{name: a, outages: [{from: 52d, for: 4d, transport: tcp}]}, {name: b}"
	expectVerdicts(t, map[scene]verdict.Verdict{
		{last: "publish: [B, C]", sites: sites, box: "software: dnsmasq"}:  verdict.Unknown,
		{last: "publish: [B, C]", sites: sites, box: "software: powerdns"}: verdict.Validates,
	})
}

func TestNoMessageHoldsADenialOfOver64KiB(t *testing.T) {
	const key = "algorithm: OTHER, key_bytes: 32, signature_bytes: 17088"
	until := func(day string) scene {
		return scene{
			zsk: "[{" + key + ", until: " + day + "}, {" + key + ", from: 40d}]",
			box: "software: new", more: "profiles: {new: {base: unbound, algorithms: [OTHER, RSASHA256]}}",
		}
	}
	expectVerdicts(t, map[scene]verdict.Verdict{until("40d"): verdict.Validates, until("55d"): verdict.Fails})
}

func TestUnboundMayDropTheNinthSignature(t *testing.T) {
	const eight = "publish: [B, C, D, E, F, G, H], sign: [A, B, C, D, E, F, G, H]"
	const nine = "publish: [B, C, D, E, F, G, H, I], sign: [A, B, C, D, E, F, G, H, I]"
	expectVerdicts(t, map[scene]verdict.Verdict{
		{last: eight, box: "software: unbound"}:                          verdict.Validates,
		{last: nine, box: "software: bind"}:                              verdict.Validates,
		{last: nine, box: "software: unbound"}:                           verdict.Unknown,
		{last: nine, box: "upstream: cache", cache: "software: unbound"}: verdict.Unknown,
	})
}
