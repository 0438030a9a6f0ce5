package overload_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
)

// restartingFleets overload their sites each night and each week. One more starts once, and echoes.
func restartingFleets(seed uint64, end string) (*overload.Calendar, *overload.Count) {
	const sites = "{name: a, share: 50%, udp_per_second: 100}, {name: b, share: 50%, udp_per_second: 150}"
	calendar, random := calendarWithStep("40d", end, sites), rand.New(rand.NewPCG(seed, 11))
	census := newCensus(calendar)
	for _, every := range []int64{input.Day, input.Day, 7 * input.Day} {
		demand, at := randomDemand(random), 1+random.Int64N(input.Day)
		demand.Period = max(demand.Period, 3600)
		demand.Pause = min(demand.Pause, 60)
		demand.Cycle, demand.Restarts = every, overload.PerSecond/overload.Rate(every)
		census.fleet(demand, 400+random.IntN(400), at, population.Cycle{First: at + 100, Every: every})
		census.steady(randomDemand(random), random.IntN(100))
	}
	once := randomDemand(random)
	once.Period = 30_000
	census.fleet(once, 300, 30*input.Day)
	return calendar, &census.Count
}

// stored returns all that a solution leaves behind.
func stored(calendar *overload.Calendar, s overload.Solution) []any {
	all := []any{s.Loads}
	for _, phase := range calendar.Phases {
		all = append(all, s.Shares.Encode(phase.Span))
	}
	return all
}

func TestLegsDropAsMuchOnEachDayAsOneSolver(t *testing.T) {
	for seed := range uint64(3) {
		calendar, census := restartingFleets(seed, "80d")
		inLegs := must.Have(overload.Solve(t.Context(), calendar, census, nil))
		whole := must.Have(overload.SolveWhole(t.Context(), calendar, census))
		for i := range 4 {
			phase, site := i/2, i%2
			got, want := inLegs.Loads[phase][site].UDP, whole.Loads[phase][site].UDP
			expectNear := func(what string, got, want int64) {
				if math.Abs(float64(got-want)) > 2+0.02*float64(want) {
					t.Errorf("seed %d, phase %d, site %d: %s is %d, want %d", seed, phase, site, what, got, want)
				}
			}
			expectNear("the peak", got.Peak, want.Peak)
			expectNear("the sum of the drops", got.Dropped, want.Dropped)
			for day := range want.DailyServed {
				expectNear("a day's load", got.Daily[day], want.Daily[day])
				expectNear("what is served in a day", got.DailyServed[day], want.DailyServed[day])
			}
		}
	}
}

func TestLegsThatDisagreeLeaveNoTrace(t *testing.T) {
	for seed := range uint64(3) {
		calendar, census := restartingFleets(seed, "80d")
		got, legs, err := overload.SolveAndDisagree(t.Context(), calendar, census)
		if err != nil || legs != 3 {
			t.Fatalf("seed %d: %d legs (%v)", seed, legs, err)
		}
		want := must.Have(overload.SolveWhole(t.Context(), calendar, census))
		if diff := cmp.Diff(stored(calendar, want), stored(calendar, got)); diff != "" {
			t.Errorf("seed %d (-want +got):\n%s", seed, diff)
		}
	}
}

func TestLegsDoNotDependOnTheCoresAndCountEachSecondOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	calendar, census := restartingFleets(5, "80d")
	want := stored(calendar, must.Have(overload.Solve(t.Context(), calendar, census, nil)))
	runtime.GOMAXPROCS(4)
	var done float64
	got := stored(calendar, must.Have(overload.Solve(t.Context(), calendar, census, func(share float64) { done = share })))
	if diff := cmp.Diff(want, got); diff != "" || done != 1 {
		t.Errorf("progress ends at %v (-one core +four):\n%s", done, diff)
	}
}

func TestThePlansEndMovesNoEarlierLeg(t *testing.T) {
	var first [2][]any
	for i, end := range []string{"41d", "80d"} {
		calendar, census := restartingFleets(5, end)
		solution := must.Have(overload.Solve(t.Context(), calendar, census, nil))
		first[i] = []any{solution.Loads[0], solution.Shares.Encode(calendar.Phases[0].Span)}
	}
	if diff := cmp.Diff(first[0], first[1]); diff != "" {
		t.Errorf("(-short +long):\n%s", diff)
	}
}
