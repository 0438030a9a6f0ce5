package overload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/reference"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// In a long phase, the room for one burst hides what is missing from another. So these plans are cut around their
// busiest seconds.
func TestNeededSufficesInPhasesOfAFewSeconds(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	const anywhere, bursts, some = 20, 12, 13
	eachCase(t, func(t *testing.T, c populationtest.Case, seed uint64) {
		p, people := c.Load(t)
		p = sweep.Unlimited(p)
		random := rand.New(rand.NewPCG(seed, 39))
		near := func() int64 { return random.Int64N(1 << random.IntN(8)) }
		var cuts []int64
		for range anywhere {
			cuts = append(cuts, random.Int64N(p.End))
		}
		var busiest []report.Load
		for _, phase := range rehearse(t, newJob(withCheckpoints(p, cuts), people, 1)).phases {
			busiest = append(busiest, lanes(phase.Sites)...)
		}
		slices.SortStableFunc(busiest, func(a, b report.Load) int { return int(b.Peak - a.Peak) })
		for range bursts {
			at := busiest[random.IntN(1+random.IntN(len(busiest)))].PeakAt.Unix() - p.Time(0).Unix() + near() - near()/2
			cuts = append(cuts, at, at+1+near())
		}
		p = withCheckpoints(p, cuts)
		checkNeeded(t, p, people)
		cutAtSteps(t, p, people, some)
	})
}

func lanes(sites []report.Site) (loads []report.Load) {
	for _, site := range sites {
		loads = append(loads, site.UDP, site.TCP)
	}
	return loads
}

func withCheckpoints(p *plan.Plan, times []int64) *plan.Plan {
	cut := *p
	cut.Steps = slices.Clone(p.Steps)
	for _, at := range times {
		place, taken := slices.BinarySearchFunc(cut.Steps, at, func(s plan.Step, at int64) int { return int(s.At - at) })
		if !taken && at > 0 && at < p.End {
			cut.Steps = slices.Insert(cut.Steps, place, plan.Step{ID: "at-" + strconv.FormatInt(at, 10), At: at})
		}
	}
	return must.Have(cut.Validated())
}

func neededSuffices(t *testing.T, c populationtest.Case) rehearsal {
	t.Helper()
	p, people := c.Load(t)
	return checkNeeded(t, p, people)
}

// checkNeeded holds what a plan without limits is said to need against the most that the plain scheduler sends.
// The unknown need nothing at a lane that nobody else asks.
func checkNeeded(t *testing.T, p *plan.Plan, people *population.Population) rehearsal {
	t.Helper()
	r := rehearse(t, newJob(p, people, 1))
	known := must.Have(reference.Rehearse(t.Context(), r.Timeline(), r.Roster())).Loads
	most := must.Have(reference.Hold(t.Context(), r.Timeline(), r.Roster(), load.Lottery{Most: true})).Loads
	for i, phase := range r.phases {
		for lane, said := range lanes(phase.Sites) {
			sent := lanes(most[i])[lane]
			if sent.Peak > said.Needed && (said.Needed > 0 || lanes(known[i])[lane].Peak > 0) {
				t.Errorf("in %s, lane %d needs %d, but is offered %d at %s", phase.Step, lane, said.Needed, sent.Peak, sent.PeakAt)
			}
		}
	}
	return r
}
