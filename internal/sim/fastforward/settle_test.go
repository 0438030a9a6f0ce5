package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/population/populationtest"
)

// Each phase with a hold-down ends at about the time when the last resolvers are done with it.
const tightPhases = `
name: tight-phases
start: 2030-02-03
end: 130d
zone:
  dnskey_ttl: %[1]s
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: near, share: 70%%, udp_per_second: 1000, tcp_per_second: 1000, propagation: 30s}
  - {name: far, share: 30%%, udp_per_second: 1000, tcp_per_second: 1000, propagation: 20m}
steps:
  - {id: publish, at: 3d, publish: [K2]}
  - {id: review, at: 33d%[2]dh}
  - {id: switch, at: 80d, sign: [K2]}
  - {id: revoke, at: 83d, revoke: [K1]}
  - {id: remove, at: 113d%[3]dh, remove: [K1]}
`

// Clocks that drift this fast leave the ordinary class during the plan.
const learners = `
groups:
  - {name: cache, count: 1, software: unbound, offline: [{mean_gap: 40d, for: 10m}]}
  - name: learner
    count: 12
    software: %s
    upstream: %s
    restarts: [{mean_gap: %s}]
    offline: [{mean_gap: 60d, for: {uniform: [1m, 3d]}}]
    clock_drift_ppm: %s
`

func TestCoastingChangesNothingNearTheEndOfHoldDowns(t *testing.T) {
	var settled int64
	for n := range *cases/5 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 5011))
		oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
		c := populationtest.Case{
			Plan: fmt.Sprintf(tightPhases, oneOf("6h", "24h", "48h", "4d"), random.IntN(150), random.IntN(150)),
			Groups: fmt.Sprintf(learners, oneOf("unbound", "bind", "knot", "rfc5011"), oneOf("null", "null", "cache"),
				oneOf("1d", "10d", "100d"), oneOf("0", "{uniform: [-50, 50]}", "{uniform: [-330, 900]}")),
			Inventory: "id,users\nrow0,1\n",
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c)
		}
		settled += work.settled
	}
	t.Logf("%d lulls settled", settled)
	if *cases >= 100 && settled < int64(*cases/10) {
		t.Error("too few settled for this test to mean anything")
	}
}
