package overload_test

import (
	"math/rand/v2"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
)

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// randomDemand draws from every way of fetching, probing and retrying that the solver tells apart.
func randomDemand(random *rand.Rand) (d overload.Demand) {
	d.Route = overload.Route{
		Home: uint8(random.IntN(2)), Pinned: random.IntN(4) == 0, Tries: pick[uint8](random, 3, 10), Gap: 2,
	}
	d.Period, d.Pause = pick[int32](random, 200, 3600, 30_000), pick[int32](random, 2, 60, 900)
	d.Busy = pick(random, 0, overload.PerSecond/4)
	probes := overload.Probes{Pause: 3600, Resume: random.IntN(2) == 0}
	switch random.IntN(4) {
	case 0:
		d.Jitter = d.Period / 10
	case 1:
		d.Grace, d.Probes = d.Period, probes
	case 2:
		probes.Period, probes.Jitter = 2*d.Period, pick(random, 0, d.Period/10)
		d.Probes = probes
	}
	return d
}

func TestTheSolverMakesAndLosesNobody(t *testing.T) {
	calendar, followed := calendarOf(twoSites), 0
	for seed := range uint64(24) {
		random, census := rand.New(rand.NewPCG(seed, 7)), newCensus(calendar)
		for range 3 {
			var cycles []population.Cycle
			demand, at := randomDemand(random), 1+random.Int64N(input.Day)
			if random.IntN(2) == 0 {
				demand.Cycle, demand.Restarts = 9*input.Hour, overload.PerSecond/overload.Rate(9*input.Hour)
				cycles = append(cycles, population.Cycle{First: at + 100, Every: demand.Cycle})
			}
			census.fleet(demand, 20+random.IntN(400), at, cycles...)
			census.steady(demand, random.IntN(500))
		}
		census.flood(overload.Rate(random.IntN(12)), input.Day+random.Int64N(input.Day))
		_, away, err := overload.SolveAndCount(calendar, &census.Count)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		followed += away
	}
	if followed < 10_000 {
		t.Errorf("only %d ticks had anybody away", followed)
	}
}

func TestEchoesThatMeetRoomCostNoTicks(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 1000}")
	census, minutely := newCensus(calendar), patient
	minutely.Period = 300
	census.fleet(minutely, 500, 5000)
	// There are 560 echoes.
	if ticks, _, err := overload.SolveAndCount(calendar, &census.Count); err != nil || ticks > 30 {
		t.Errorf("%d ticks (%v)", ticks, err)
	}
}

// Each of 5,000 restarts every 15 minutes, sooner than its copy expires, so it is the starts alone that load the site.
func TestRestartsAtRandomAreLoad(t *testing.T) {
	calendar := calendarOf("{name: a, udp_per_second: 4}")
	census, restless := newCensus(calendar), patient
	restless.Restarts = overload.PerSecond / 900
	census.steady(restless, 5000)
	shares, _ := solve(t, calendar, &census.Count)
	if share := shareAt(shares, 0, input.Day); share > 4/(5000/900.0) {
		t.Errorf("the site serves %.2f of its queries", share)
	}
}
