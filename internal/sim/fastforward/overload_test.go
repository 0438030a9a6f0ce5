package fastforward_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

const overloadedRollover = `name: overloaded
start: 2030-01-01
end: 50d
zone:
  dnskey_ttl: %dm
  resign_every: 7d
  signature_validity: 21d
  zsk: {algorithm: RSASHA256, bits: 2048, first_roll: 12d, roll_every: 30d, overlap: 3d}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 4096}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: east, share: 50%%, udp_per_second: %d, tcp_per_second: 1000, propagation: 1m, max_reply: 4096}
  - {name: west, share: 50%%, udp_per_second: %d, tcp_per_second: 1000, propagation: 9m}
steps:
  - {id: publish, at: 2d, publish: [K2]}
  - {id: switch, at: 36d, sign: [K2]}
  - {id: shorten, at: 39d, dnskey_ttl: 25m}
  - {id: revoke, at: 42d, revoke: [K1]}
`

// Each flood is 50 queries a second.
const floodedResolvers = `profiles:
  flooder: {base: bind, user_query_gap: 1s, bogus_ttl: 0s, retry_when_failing: 6h}
groups:
  - {name: east, count: 1, software: flooder, updates: manual, anchors: [other], users: 50, site: east}
  - {name: west, count: 1, software: flooder, updates: manual, anchors: [other], users: 50, site: west}
  - name: varied
    count: 12
    software: {mix: [{share: 50%%, value: %s}, {share: 50%%, value: %s}]}
    state: {mix: [{share: 70%%, value: kept}, {share: 30%%, value: lost}]}
    restarts: [{mean_gap: 20d}]
    edns: 4096
    fragments: {mix: [{share: 70%%, value: true}, {share: 30%%, value: false}]}
    loss: {mix: [{share: 70%%, value: 0%%}, {share: 30%%, value: 15%%}]}
    repair_after: {mix: [{share: 70%%, value: null}, {share: 30%%, value: 2d}]}
`

// The generated cases seldom have weeks of an overload that defeats only a few fetches, with a hold-down within it.
func TestSkippingChangesNothingInLongOverload(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	var defeats int64
	for n := range *cases/15 + 1 {
		seed := *firstCase + n
		random := rand.New(rand.NewPCG(seed, 7766))
		programs := []string{"unbound", "bind", "knot", "rfc5011", "powerdns"}
		program := func() string { return programs[random.IntN(len(programs))] }
		capacity := func() int { return 6 + random.IntN(36) }
		c := populationtest.Case{
			Plan:      fmt.Sprintf(overloadedRollover, 20<<random.IntN(6), capacity(), capacity()),
			Groups:    fmt.Sprintf(floodedResolvers, program(), program()),
			Inventory: "id,users\nrow0,1\n",
		}
		work, err := compare(t, c, seed)
		if err != nil {
			t.Fatalf("case %d: %v\n%s", seed, err, c)
		}
		defeats += work.defeats
	}
	t.Logf("%d times, overload failed a resolver", defeats)
	if defeats < 50*int64(*cases) {
		t.Error("too few failed for this test to mean anything")
	}
}

const withdrawnKey = `name: withdrawn
start: 2030-01-01
end: 40d
zone: {dnskey_ttl: 12h, resign_every: 7d, signature_validity: 21d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: east, udp_per_second: 8}]
steps:
  - {id: publish, at: 1d, publish: [K2]}
  - {id: withdraw, at: 30d, remove: [K2]}
`

const floodedLearners = `profiles:
  waker: {base: unbound, wakes_at_hold_down: true}
  flooder: {base: bind, user_query_gap: 1s, bogus_ttl: 0s, retry_when_failing: 6h}
groups:
  - {name: flood, count: 1, software: flooder, updates: manual, anchors: [other], users: 50}
  - {name: learner, count: 30, software: waker}
`

// A resolver that went on with its old anchors would still wake at the end of the hold-down.
func TestAPendingKeyIsWithdrawnInOverload(t *testing.T) {
	c := populationtest.Case{Plan: withdrawnKey, Groups: floodedLearners, Inventory: "id,users\nrow0,1\n"}
	work, err := compare(t, c, 1)
	if err != nil || work.defeats == 0 {
		t.Fatalf("%d times, overload failed a resolver: %v", work.defeats, err)
	}
}
