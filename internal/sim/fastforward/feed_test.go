package fastforward

import (
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const withdrawnAgain = `
name: withdrawn-again
start: 2030-01-01
end: 4d
zone: {dnskey_ttl: 2d, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys:
  K1: {algorithm: ED25519}
  K2: {algorithm: ED25519}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, udp_per_second: 100, tcp_per_second: 100}]
steps:
  - {id: publish, at: 1d, publish: [K2]}
  - {id: withdraw, at: 1d1h, remove: [K2]}
`

// An edge that was learned for the later keys would otherwise be filed under the earlier ones.
func TestAnOutlookEndsWhereACacheHasMissedOtherKeys(t *testing.T) {
	const hour, renewed = 3600, 30 * 3600
	w := root.NewWorld(must.Have(keyset.Build(must.Have(plan.Parse("plan.yaml", []byte(withdrawnAgain))))))
	before, after := int32(w.SetAt(hour)), int32(w.SetAt(renewed))
	if !w.Sets[before].SameKeys(&w.Sets[after]) {
		t.Fatal("the plan should return to its first keys")
	}
	f := feed{stretches: []root.Stretch{
		{Span: keyset.Span{From: 0, To: renewed}, Set: before},
		{Span: keyset.Span{From: renewed, To: keyset.Never}, Set: after},
	}}
	service := new(resolver.UpstreamState)
	f.lookAhead(w, w.End, func(int) *resolver.UpstreamState { return service })
	if got := f.outlooks[0].until; got != renewed {
		t.Errorf("the first outlook lasts until %d, not %d", got, renewed)
	}
}
