package load_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

// meterCrowds meters scattered series, and some that start together. It counts them one by one too.
func meterCrowds(l *load.Layout, end int64, random *rand.Rand, crowds []int64, bySecond map[int64]int) load.Reading {
	tables := load.NewTables(l, load.Survey{Bounds: true})
	meter := load.NewMeter(tables)
	add := func(first, period, count int64) {
		count = min(count, (end-1-first)/period+1)
		meter.Add(0, first, period, count)
		meter.EndResolver()
		for i := range count {
			bySecond[first+i*period]++
		}
	}
	for range 300 {
		add(random.Int64N(end), []int64{41040, 86400}[random.IntN(2)], 1+random.Int64N(60))
	}
	for _, crowd := range crowds {
		for range random.IntN(1 << (4 + random.IntN(4))) {
			add(crowd, 86400, 1+random.Int64N(1<<random.IntN(5)))
		}
	}
	meter.EndShard(0)
	meter.Close()
	return tables.Reading()
}

// Four workers level their readings, and so do two relays above them.
func TestLevelsHideNoBusySecond(t *testing.T) {
	const threshold, workers = 120, 4
	timeline := must.Have(keyset.Build(must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 60d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, udp_per_second: 120}]
steps: [{id: look, at: 9d}]
`)))))
	l, end := load.NewLayout(resolver.NewWorld(timeline), 100_000), timeline.End
	var busy, levelled, cleared int
	for seed := range uint64(30) {
		random, bySecond := rand.New(rand.NewPCG(seed, 0)), map[int64]int{}
		crowds := []int64{random.Int64N(end), random.Int64N(end), random.Int64N(end)}
		var readings []load.Reading
		for range workers {
			reading := meterCrowds(l, end, random, crowds, bySecond)
			l.Allow(reading, 1.0/workers)
			reading.Compact()
			readings = append(readings, reading)
		}
		for _, pair := range [][2]int{{0, 1}, {2, 3}, {0, 2}} {
			readings[pair[0]].Merge(readings[pair[1]])
			readings[pair[0]].Compact()
		}

		suspects, _ := l.Suspects(readings[0])
		for second, attempts := range bySecond {
			inside, _ := keyset.Within(suspects[0], second)
			if attempts > threshold && !inside {
				t.Fatalf("seed %d: second %d has %d attempts, but was cleared", seed, second, attempts)
			} else if attempts > threshold {
				busy++
			}
		}
		if slices.Max(readings[0][0].Levels) > 0 {
			levelled++
		}
		if suspects.Empty() {
			cleared++
		}
	}
	if busy == 0 || levelled == 0 || cleared == 0 {
		t.Errorf("%d busy seconds, %d cases with levels and %d cleared; all should occur", busy, levelled, cleared)
	}
}
