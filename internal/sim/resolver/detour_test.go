package resolver_test

import (
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/verdict"
)

// Each cache starts two hours before each fault, so its copy outlasts that.
func TestClientsOfADnsmasqWithSeveralCachesAreInDoubtWhileTheRootWouldFailThem(t *testing.T) {
	const plan = `
start: 2027-01-01
end: 12d
zone: {dnskey_ttl: 1d, signature_validity: 21d, resign_every: 4d, zsk: {algorithm: RSASHA256},
  faults: [{from: 4d2h, for: 1h, kind: bad-signatures}]}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}, C: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [A, B], sign: [A], published_since: {B: -60d}}
sites: [{name: a, share: 50%, outages: [{from: 1d2h, for: 1h}, {from: 2d2h, for: 1h}, {from: 3d2h, for: 1h}]},
  {name: b, share: 50%, outages: [{from: 2d2h, for: 1h}, {from: 3d2h, for: 1h, transport: tcp}]}]
steps: [{id: one-out, at: 1d}, {id: all-out, at: 2d}, {id: no-tcp, at: 3d}, {id: spoilt, at: 4d},
  {id: mended, at: 4d3h}, {id: recovered, at: 4d5h}, {id: calm, at: 6d},
  {id: switch, at: 8d2h, sign: [B]}, {id: larger, at: 8d4h, publish: [C], sign: [B, C]},
  {id: unheard-of, at: 8d6h, sign: [C]}, {id: rest, at: 8d8h}]`
	const cache = "count: 1, updates: manual, anchors: [A, B, C], restarts: [{every: 1d, offset: 0s}], software: "
	const box = "count: 1, updates: manual, software: "
	const sound = box + "bind, anchors: [A, B, C]"
	ids, records := verdictsOf(t, plan, `
groups:
  - {name: top, `+cache+`dnsmasq}
  - {name: top2, `+cache+`dnsmasq}
  - {name: isp, `+cache+`unbound}
  - {name: isp2, `+cache+`unbound}
  - {name: both, `+cache+`dnsmasq, upstream: [top, top2]}
  - {name: mixed, `+cache+`dnsmasq, upstream: [isp, top]}
  - {name: neither, `+cache+`dnsmasq, upstream: [isp, isp2]}
  - {name: relay, `+cache+`dnsmasq, upstream: both}
  - {name: lax, `+cache+`unbound, validation: off, upstream: both}
  - {name: of-both, `+sound+`, upstream: both}
  - {name: of-mixed, `+sound+`, upstream: mixed}
  - {name: of-neither, `+sound+`, upstream: neither}
  - {name: of-relay, `+sound+`, upstream: relay}
  - {name: of-lax, `+sound+`, upstream: lax}
  - {name: small, `+sound+`, upstream: both, edns: 512}
  - {name: udp, `+sound+`, upstream: both, tcp: false}
  - {name: stuck, `+box+`bind, anchors: [A], upstream: both}
  - {name: checks, `+box+`knot, anchors: [A, B, C], upstream: both}`)
	for id, doubted := range map[string]string{
		"of-both":    "all-out spoilt mended",
		"of-mixed":   "spoilt mended",
		"of-neither": "",
		"of-relay":   "all-out spoilt mended unheard-of",
		"of-lax":     "all-out spoilt mended recovered",
		"small":      "all-out no-tcp spoilt mended",
		"udp":        "all-out spoilt mended larger unheard-of",
		"stuck":      "all-out spoilt mended switch larger unheard-of",
		"checks":     "all-out spoilt mended unheard-of",
	} {
		for phase, all := range records {
			want := verdict.Validates
			if slices.Contains(strings.Fields(doubted), phase) {
				want = verdict.Unknown
			}
			if got := all[slices.Index(ids, id+"-1")]; phase != "rest" && got.Verdict != want {
				t.Errorf("%s in %s: %+v", id, phase, got)
			}
		}
	}
}
