package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/populationtest"
)

// Each set expires within a TTL of being replaced.
const leftovers = `
start: 2030-01-01
end: 40d
zone: {dnskey_ttl: 2d, signature_validity: %dh, resign_every: %dh, inception_offset: 1d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: near, share: 50%%}, {name: far, share: 50%%, propagation: %dm}]
steps: [{id: publish, at: 2d, publish: [K2]}, {id: switch, at: 36d, sign: [K2]}]
`

const overdueCopies = `
groups:
  - {name: top, count: 3, software: {mix: [{share: 50%, value: bind}, {share: 50%, value: unbound}]},
      updates: &either {mix: [{share: 50%, value: manual}, {share: 50%, value: null}]},
      anchors: [K1, K2], restarts: [{mean_gap: 6d}]}
  - {name: middle, count: 5, upstream: top, updates: *either, anchors: [K1, K2], offline: [{mean_gap: 20d, for: 2h}],
      software: &any {mix: [{share: 30%, value: bind}, {share: 30%, value: unbound}, {share: 20%, value: knot},
        {share: 20%, value: dnsmasq}]},
      validation: {mix: [{share: 30%, value: off}, {share: 70%, value: null}]},
      clock_offset: {uniform: [-9h, 2h]}, clock_drift_ppm: {uniform: [-900, 900]}}
  - {name: client, count: 24, software: *any, upstream: middle, updates: *either, restarts: [{mean_gap: 4d}]}
`

func TestSkippingPastOverdueCopiesChangesNothing(t *testing.T) {
	for n := range *cases/100 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 4035))
		every := 24 + random.IntN(200)
		c := populationtest.Case{
			Plan:   fmt.Sprintf(leftovers, every+26+random.IntN(44), every, random.IntN(3)*50),
			Groups: overdueCopies, Inventory: "id,users\nrow0,1\n",
		}
		if _, err := compare(t, c, seed); err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c.Plan)
		}
	}
}

// A forwarder's own copy is of no account unless somebody asks it.
func TestOverdueCopiesCostNothingWhereNobodyGetsThem(t *testing.T) {
	const leaves, sets = 20, 40 * 4
	work := must.Have(compare(t, populationtest.Case{
		Plan: fmt.Sprintf(leftovers, 48, 6, 0), Inventory: "id,users\nrow0,1\n",
		Groups: fmt.Sprintf(`groups: [{name: top, count: 1, software: bind},
  {name: leaf, count: %d, software: unbound, updates: manual, anchors: [K1, K2], upstream: top}]`, leaves),
	}, 1))
	if work.steps >= leaves*sets {
		t.Errorf("%d forwarders take %d steps for %d sets", leaves, work.steps, sets)
	}
}
