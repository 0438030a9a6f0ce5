package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

// The TTL and the signatures are of about the same length, so every resolver meets a signature's end in each cycle.
const shortSignatures = `
name: short-signatures
start: 2030-02-03
end: 3d
zone:
  dnskey_ttl: %dm
  signature_validity: %dm
  resign_every: 8h
  zsk: {algorithm: RSASHA256, bits: 2048}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: near, share: 70%%, udp_per_second: 1000, tcp_per_second: 1000, propagation: 30s}
  - {name: far, share: 30%%, udp_per_second: 1000, tcp_per_second: 1000, propagation: %dm}
steps:
  - {id: review, at: 2d}
`

// A cache whose clock is behind offers copies that have expired for its clients.
const wrongClocks = `
groups:
  - {name: top, count: 2, software: %[1]s, clock_offset: {uniform: [-8h, 8h]}, clock_drift_ppm: %[4]s}
  - {name: middle, count: 2, software: %[2]s, upstream: {zipf: {among: top, exponent: 1}}, restarts: [{mean_gap: 2d}]}
  - name: edge
    count: 6
    software: %[3]s
    upstream: {zipf: {among: middle, exponent: 1}}
    restarts: [{mean_gap: 1d}]
    clock_offset: {mix: [{share: 50%%, value: {uniform: [-5m, 5m]}}, {share: 50%%, value: {uniform: [-9h, 9h]}}]}
    clock_drift_ppm: %[4]s
`

func TestSkippingChangesNothingNearTheEndOfSignatures(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var stepped, played int64
	for n := range *cases/3 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 4035))
		oneOf := func(options ...string) string { return options[random.IntN(len(options))] }
		program := func() string { return oneOf("unbound", "bind", "knot", "rfc5011", "dnsmasq", "resolved") }
		drift := oneOf("0", "{uniform: [-50, 50]}", "{uniform: [-3000, 3000]}", "{uniform: [-100000, 100000]}")
		c := populationtest.Case{
			Plan:      fmt.Sprintf(shortSignatures, 60+random.IntN(600), 8*60+1+random.IntN(720), 1+random.IntN(120)),
			Groups:    fmt.Sprintf(wrongClocks, program(), program(), program(), drift),
			Inventory: "id,users\nrow0,1\n",
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c)
		}
		stepped, played = stepped+work.events, played+work.steps
	}
	t.Logf("%d events, of which %d were played", stepped, played)
	// Nearly all are retries, a few seconds apart, of those who reject a set or only just tolerate it.
	if *cases >= 100 && played > stepped/25 {
		t.Error("too little was skipped")
	}
}

// In this case a mend gives a resolver a disk that turns read-only later on, between two of its restarts.
func TestSkippingStopsWhereAMendedDiskTurnsReadOnly(t *testing.T) {
	const seed = 7020269
	if _, err := compare(t, populationtest.Brief(seed, 12), seed); err != nil {
		t.Fatal(err)
	}
}
