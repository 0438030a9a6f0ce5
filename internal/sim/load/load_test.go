package load_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/plan"
)

const capacity = 6

func layout() (*load.Layout, int64) {
	timeline := must.Have(keyset.Build(must.Have(plan.Parse("plan.yaml", []byte(`
start: 2027-01-01
end: 20d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: only, udp_per_second: 6}]
steps: [{id: look, at: 9d}]
`)))))
	return load.NewLayout(resolver.NewWorld(timeline), 1000), timeline.End
}

// survey meters the same random series for every survey, and counts them one by one too.
func survey(l *load.Layout, end int64, seed uint64, s load.Survey) (reading load.Reading, bySecond []int32) {
	random, tables := rand.New(rand.NewPCG(seed, 0)), load.NewTables(l, s)
	meter, bySecond := load.NewMeter(tables), make([]int32, end)
	crowd := random.Int64N(end)
	for range 1 + random.IntN(400) {
		period := []int64{7, 60, 900, 41040, 172800}[random.IntN(5)]
		first := random.Int64N(end)
		if random.IntN(30) == 0 {
			first = crowd
		}
		count := 1 + random.Int64N(min((end-1-first)/period+1, 1<<random.IntN(16)))
		meter.Add(0, first, period, count)
		meter.EndResolver()
		for i := range count {
			bySecond[first+i*period]++
		}
	}
	meter.EndShard(0)
	meter.Close()
	return tables.Reading(), bySecond
}

func TestBoundsAndCensusFindExactlyTheOverloadedSeconds(t *testing.T) {
	l, end := layout()
	var overloads, cleared int
	for seed := range uint64(40) {
		reading, bySecond := survey(l, end, seed, load.Survey{Bounds: true})
		suspects, _ := l.Suspects(reading)
		reading, _ = survey(l, end, seed, load.Survey{Counted: suspects})

		var want []load.Second
		for second, attempts := range bySecond {
			if attempts > capacity {
				want = append(want, load.Second{At: int32(second), Attempts: attempts})
			}
		}
		if diff := cmp.Diff(want, l.Busy(reading, suspects)[0]); diff != "" {
			t.Fatalf("seed %d (-counted singly +census):\n%s", seed, diff)
		}
		if overloads += len(want); suspects.Empty() {
			cleared++
		}
	}
	if overloads == 0 || cleared == 0 {
		t.Errorf("the cases hold %d overloads, and the bounds cleared %d; both should occur", overloads, cleared)
	}
}

func TestCutoffIsTheLowestDrawDropped(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		draws, spread := make([]uint32, random.IntN(300)), random.IntN(32)
		for i := range draws {
			draws[i] = random.Uint32() >> spread // narrow ranges make ties
		}
		served, sorted := random.Int64N(300), slices.Sorted(slices.Values(draws))
		cutoff, overloaded := load.CutoffOf(draws, served)
		if overloaded != (int64(len(draws)) > served) || overloaded && cutoff != sorted[served] {
			t.Fatalf("capacity %d for %v: got %d, %t", served, sorted, cutoff, overloaded)
		}
	}
}

func TestAuditAcceptsOnlyTheRightCutoff(t *testing.T) {
	for cutoff, want := range map[uint32]bool{20: false, 25: false, 30: true, 40: false, 50: false} {
		auditor := load.NewAuditor(load.NewGate(load.Cutoffs{{{Second: 5, Draw: cutoff}}}))
		for _, draw := range []uint32{10, 20, 30, 40} {
			auditor.Admit(0, 5, draw)
		}
		if _, _, right := auditor.Audit.Of(0, 0, 2); right != want {
			t.Errorf("a cut-off of %d for a capacity of 2 is judged %t", cutoff, right)
		}
	}
}

func TestBackgroundLoadShedsItsExcess(t *testing.T) {
	// The share is rounded down, by up to a quarter of a halving.
	for attempts, want := range map[int64][2]float64{5: {1, 1}, 6: {1, 1}, 7: {0.72, 0.86}, 24: {0.21, 0.25}} {
		background := load.NewBackground(10 * load.Slot)
		for range attempts {
			background.Add(0, 1, 10*load.Slot)
		}
		if got := float64(load.Spared(background[1], capacity)) / resolver.AllSpared; got < want[0] || got > want[1] {
			t.Errorf("%d a second at a capacity of %d spares %.2f, want %v", attempts, capacity, got, want)
		}
	}
}

func TestCongestionIsStoredByPhase(t *testing.T) {
	whole := load.Congestion{
		Cutoffs:  load.Cutoffs{{{Second: 3, Draw: 9}, {Second: 100, Draw: 1 << 31}}, nil},
		Pressure: load.Pressure{nil, {{Second: 99, Draw: 7}}},
	}
	first, second := whole.Encode(keyset.Span{To: 100}), whole.Encode(keyset.Span{From: 100, To: 200})
	if diff := cmp.Diff(whole, must.Have(load.DecodeCongestion(2, first, second))); diff != "" {
		t.Error(diff)
	}
	if _, err := load.DecodeCongestion(2, first[:len(first)-1]); err == nil {
		t.Error("truncated bytes were accepted")
	}
}

func TestABatchMeasuresTheSameAsItsAttempts(t *testing.T) {
	l, end := layout()
	whole, phase := load.Spans{{{To: end}}, nil}, keyset.Span{From: 9 * 86400, To: end}
	measure := func(add func(*load.Meter)) (daily []int64, busy load.Busy) {
		tables := load.NewTables(l, load.Survey{Daily: true, Counted: whole})
		meter := load.NewMeter(tables)
		for range capacity + 1 { // so that every second with an attempt is busy
			add(meter)
			meter.EndResolver()
		}
		meter.EndShard(0)
		meter.Close()
		return l.Daily(tables.Reading(), 0, phase), l.Busy(tables.Reading(), whole)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		periods := []int64{600, 3600, 41040, 86400}
		gap, period := periods[random.IntN(4)], periods[random.IntN(4)]
		times := resolver.Times{Count: 1 + random.Int64N(2)*random.Int64N(end/2/gap), Gap: gap}
		for range 1 + random.IntN(5) {
			times.Add(random.Int64N(end / 2))
		}
		wantDaily, wantBusy := measure(func(m *load.Meter) {
			for at := range times.All() {
				m.Add(0, at, period, 1)
			}
		})
		daily, busy := measure(func(m *load.Meter) { m.AddEach(0, times, period) })
		if !cmp.Equal(wantDaily, daily) || !cmp.Equal(wantBusy, busy) {
			t.Fatalf("%+v, spread over %d: daily %v, want %v; %d busy seconds, want %d", times, period, daily, wantDaily, len(busy[0]), len(wantBusy[0]))
		}
	}
}
