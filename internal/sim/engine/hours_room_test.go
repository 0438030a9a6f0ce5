package engine_test

import (
	"cmp"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
)

// About 25 of 20,000 fail at once, where the peak allows 600. In the first sample, one of them stands for 400.
func TestACoarseSampleTakesNoRoomThatChanceDoesNotNeed(t *testing.T) {
	testsize.Long(t)
	p, pop := populationtest.Case{Plan: `start: 2021-01-01
end: 2021-07-01
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
steps: [{id: publish, at: 2021-01-11, publish: [B]}, {id: switch, at: 2021-05-10, sign: [B]}]
limits: {users_failing: 2%, peak: 3%, after: 72h}
`, Groups: `groups:
- {name: slow, count: 200, software: dnsmasq, repair_after: 4h}
- {name: sound, count: 19800, software: dnsmasq, anchors: [A, B]}
`}.Load(t)
	for seed := range uint64(8) {
		phase := run(t, newJob(t, p, pop, seed))[2]
		if left, margin := cmp.Or(phase.WithChance, phase.Limit).Margin, phase.Limit.Margin; left < margin/2 {
			t.Errorf("seed %d leaves %d of a margin of %d", seed, left, margin)
		}
	}
}
