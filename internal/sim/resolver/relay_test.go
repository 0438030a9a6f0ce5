package resolver_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/verdict"
)

// Each cache starts two hours before each fault, so its copy outlasts that.
func TestClientsOfADnsmasqWithSeveralCachesAreInDoubtWhileTheRootWouldFailThem(t *testing.T) {
	const planText = `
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
	ids, records := verdictsOf(t, planText, `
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
		"of-relay":   "all-out spoilt mended",
		"of-lax":     "all-out no-tcp spoilt mended recovered",
		"small":      "all-out no-tcp spoilt mended",
		"udp":        "all-out spoilt mended larger unheard-of",
		"stuck":      "all-out spoilt mended switch larger unheard-of",
		"checks":     "all-out spoilt mended recovered unheard-of",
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

const twoCaches = `
groups:
  - {name: top, count: 2, software: dnsmasq, anchors: [A, B], restarts: [{at: 1d30m}, {at: 30d19h}]}
  - {name: both, count: 1, software: dnsmasq, anchors: [A, B], restarts: [{at: 1d30m}, {at: 30d19h}],
     upstream: [top-1, top-2]}
  - {name: client, count: 1, upstream: both, `

const twoKeys = `
start: 2030-01-01
end: 40d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d,
  zsk: {algorithm: RSASHA256, roll_every: 30d, first_roll: 15d}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
`

func TestMoreSitesDoNotWakeTheClientOfADnsmasqMoreOften(t *testing.T) {
	wakings := func(sites int) (n int) {
		text := twoKeys + "steps: [{id: publish, at: 1d, publish: [B]}, {id: switch, at: 35d, sign: [B]}]\nsites:"
		for i := range sites {
			text += fmt.Sprintf("\n  - {name: s%d, propagation: %dm, outages: [{from: %dd, for: 1h}]}",
				i, 60*i/(sites-1), 2+i)
		}
		p := must.Have(plan.Parse("plan.yaml", []byte(text)))
		pop := must.Have(population.Parse("population.yaml", []byte(twoCaches+"software: dnsmasq, anchors: [A, B]}")))
		timeline := must.Have(keyset.Build(p))
		roster := must.Have(population.Bind(pop.Manifest, pop.Chunks, p, timeline, 1))
		around := resolver.Surroundings{World: root.NewWorld(roster.Timeline())}
		around.Shares = must.Have(reference.Rehearse(t.Context(), timeline, roster)).Shares
		actors := startAll(roster, around)
		for client := actors[len(actors)-1]; client.Next() < timeline.End; {
			next := slices.MinFunc(actors, func(a, b *actor) int { return cmp.Compare(a.Next(), b.Next()) })
			now := next.Next()
			if next.Step() == resolver.Life && next == client {
				n++
			}
			if next.changesService(now) {
				for _, below := range next.clients {
					below.Notice(now)
				}
			}
		}
		return n
	}
	if few, many := wakings(2), wakings(13); few == 0 || many > few {
		t.Errorf("it wakes %d times with 2 sites, and %d times with 13", few, many)
	}
}

func TestAClientOfADnsmasqIsInDoubtWhileASiteSignsWithAKeyThatItHasSeenRevoked(t *testing.T) {
	ids, records := verdictsOf(t, twoKeys+`
sites: [{name: a, share: 99%}, {name: b, share: 1%, propagation: 1d}]
steps: [{id: publish, at: 1d, publish: [B]}, {id: revoke, at: 36d, sign: [B], revoke: [A]},
  {id: seen, at: 36d21h}, {id: late, at: 36d23h}, {id: after, at: 39d}]`,
		twoCaches+"software: bind, restarts: [{at: 34d22h}]}")
	client := slices.Index(ids, "client-1")
	if seen, after := records["seen"][client], records["after"][client]; seen.Verdict != verdict.Unknown ||
		after.Verdict != verdict.Validates {
		t.Errorf("it is %+v, and then %+v", seen, after)
	}
}

// Its hold-down ends at 31d1h, and the cache's copy is from before the revocation until 32d19h.
func TestAKeyLearnedFromTheCopyOfADnsmasqIsUnsureIfTheRootHasMovedOn(t *testing.T) {
	for at, want := range map[string]verdict.Verdict{"30d20h": verdict.Unknown, "32d": verdict.Validates} {
		ids, records := verdictsOf(t, twoKeys+`
steps: [{id: publish, at: 1d, publish: [B]}, {id: revoke, at: `+at+`, sign: [B], revoke: [A]}, {id: after, at: 35d}]`,
			twoCaches+"software: knot, restarts: [{at: 1d1h}, {at: 30d22h}, {at: 31d3h}]}")
		if got := records["after"][slices.Index(ids, "client-1")]; got.Verdict != want {
			t.Errorf("with a revocation at %s, it is %+v", at, got)
		}
	}
}
