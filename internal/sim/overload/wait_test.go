package overload_test

import (
	"math"
	"testing"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
)

const pause = 20

// waits returns when many resolvers are answered, in seconds after they begin to wait.
func waits(t *testing.T, site string, load overload.Rate, from int64) (all []float64) {
	t.Helper()
	calendar := calendarOf(site)
	census := newCensus(calendar)
	census.flood(load, 0)
	shares, _ := solve(t, calendar, &census.Count)
	for i := range uint64(20_000) {
		at := shares.Wait(&threeTries, shares.Risks(threeTries), from, keyset.Never, pause, draw.NewKey(i, nil))
		all = append(all, float64(at-from))
	}
	return all
}

func expectMean(t *testing.T, all []float64, want float64) {
	t.Helper()
	var sum float64
	for _, wait := range all {
		sum += wait
	}
	if mean := sum / float64(len(all)); math.Abs(mean-want) > want/25 {
		t.Errorf("the mean wait is %.1f s, want %.1f s", mean, want)
	}
}

func TestAWaitIsOnePauseOnceTheSiteIsFree(t *testing.T) {
	expectMean(t, waits(t, "{name: a, udp_per_second: 100}", 1, 1000), pause)
}

func TestAWaitInLastingOverloadIsAboutExponential(t *testing.T) {
	const miss = 63.0 / 64
	all := waits(t, "{name: a, udp_per_second: 1}", 64, 1000)
	// Each fetch takes a pause, and a gap for each try that is missed.
	want := (pause + 2*(miss+miss*miss+miss*miss*miss)) / (1 - miss*miss*miss)
	expectMean(t, all, want)
	var long float64
	for _, wait := range all {
		if wait > 2*want {
			long += 1 / float64(len(all))
		}
	}
	if math.Abs(long-math.Exp(-2)) > 0.01 {
		t.Errorf("%.3f wait for over twice the mean, want %.3f", long, math.Exp(-2))
	}
}

func TestAWaitEndsWithTheFirstFetchThatAnOutageCutsOff(t *testing.T) {
	expectMean(t, waits(t, "{name: a, outages: [{from: 0s, for: 1h}]}", 1, 0), pause)
}

func TestAWaitOutlastsATimeWithoutCapacityByAboutAPause(t *testing.T) {
	all := waits(t, "{name: a, udp_per_second: 0, changes: [{at: 1h, udp_per_second: 100}]}", 1, 0)
	const refusal = 3600
	var late float64
	for _, wait := range all {
		late += (wait - refusal) / float64(len(all))
		if wait < refusal {
			t.Fatalf("answered after %.0f s, without capacity", wait)
		}
	}
	if late < pause/2 || late > pause {
		t.Errorf("answered %.1f s after the capacity came on average", late)
	}
}
