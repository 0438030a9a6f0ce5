package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/populationtest"
)

const detourPlan = `
start: 2030-01-01
end: 50d
zone: {dnskey_ttl: %dh, signature_validity: 21d, resign_every: 5d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256, bits: 4096}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: a, outages: [%s]}, {name: b, propagation: 20m, outages: [%s]}, {name: c, outages: [%s]}]
steps: [{id: publish, at: 4d, publish: [K2]}, {id: switch, at: %dh, sign: [K2]}, {id: revoke, at: 44d, revoke: [K1]}]`

// Some restart twice within a second or two, which fails them if the first fetch is delayed.
const detourPopulation = `
groups:
  - name: any
    count: 24
    software: {mix: [{share: 30%%, value: bind}, {share: 30%%, value: unbound}, {share: 20%%, value: knot},
      {share: 10%%, value: dnsmasq}, {share: 10%%, value: rfc5011}]}
    state: {mix: [{share: 70%%, value: kept}, {share: 30%%, value: lost}]}
    anchors: {mix: [{share: 70%%, value: [K1]}, {share: 30%%, value: [K1, K2]}]}
    tcp: {mix: [{share: 85%%, value: true}, {share: 15%%, value: false}]}
    offline: [{mean_gap: 9d, for: {uniform: [1s, 9h]}, share: 30%%}]
    restarts: [{mean_gap: %dh, share: 70%%}, {every: 3d, offset: 0s, share: 40%%},
      {every: 3d, offset: {uniform: [1s, 3s]}, share: 40%%}, {at: {uniform: [0d, 50d]}, share: 30%%}]`

func TestCoastingThroughOutagesOfTheHomeSiteChangesNothing(t *testing.T) {
	var detours, surveys atomic.Int64
	parallel.For(int(*cases/30), func(n int) {
		seed := *firstCase + uint64(n)
		random := rand.New(rand.NewPCG(seed, 0))
		outage := func() string {
			return fmt.Sprintf("{from: %dh, for: %dh, transport: %s}", 6*random.IntN(200), 1+random.IntN(200),
				[]string{"udp", "tcp", "both"}[random.IntN(3)])
		}
		c := populationtest.Case{
			Plan:   fmt.Sprintf(detourPlan, 1+random.IntN(30), outage(), outage(), outage(), 750+random.IntN(250)),
			Groups: fmt.Sprintf(detourPopulation, 1+random.IntN(400)),
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Errorf("case %d: %v\n%s", seed, err, c.Plan)
		}
		detours.Add(work.detours)
		surveys.Add(work.surveys)
	})
	t.Logf("%d detours and %d surveys were coasted", detours.Load(), surveys.Load())
	if *cases >= 100 && min(detours.Load(), surveys.Load()) < int64(*cases/30) {
		t.Error("too few for this test to mean anything")
	}
}
