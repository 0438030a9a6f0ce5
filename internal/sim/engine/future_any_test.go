package engine_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	storms "halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

var (
	futureCases = flag.Uint64("future-cases", 12, "random inputs whose future is changed")
	futureFrom  = flag.Uint64("future-from", 0, "the first of them")
)

var generators = []func(seed uint64) populationtest.Case{
	populationtest.New, storms.Any, storms.Moved, storms.TakenBack, storms.Learning,
	func(seed uint64) populationtest.Case { return populationtest.Sized(seed, 8) },
	func(seed uint64) populationtest.Case { return populationtest.Brief(seed, 40) },
	func(seed uint64) populationtest.Case { return populationtest.Watched(seed, 40) },
	func(seed uint64) populationtest.Case { return populationtest.Changing(seed, 40) },
	func(seed uint64) populationtest.Case { return populationtest.Changing(seed, 8) },
	func(seed uint64) populationtest.Case { return populationtest.Brief(seed, 40).Flooded(seed).Recent() },
}

func TestTheFutureReachesNoPhaseOfAnyKindOfInput(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	names := slices.Sorted(maps.Keys(futures))
	// These have failed.
	seeds := []uint64{5500422, 5500642, 5500747, 5501221, 5501335, 5501729, 5502551, 5503126, 5503232, 5504376}
	for i := range *futureCases {
		seeds = append(seeds, *futureFrom+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, r := generators[seed%uint64(len(generators))](seed), rand.New(rand.NewPCG(seed, 55))
			t.Log(c)
			p, pop := c.Load(t)
			news := populationtest.NewsUnder(p, seed)
			for range r.IntN(2) * 4 {
				pop = withRows(t, p, pop, news.Rows())
			}
			before := outcome{pop: pop, seed: seed, budget: []int64{0, 1, engine.PlayAll - 1, engine.PlayAll}[r.IntN(4)]}
			before = before.under(t, p)
			for _, name := range []string{"the plan ends", "steps are late", names[r.IntN(len(names))], names[r.IntN(len(names))]} {
				if len(p.Steps) > 0 {
					before.compareWithFuture(t, name, p.Steps[r.IntN(len(p.Steps))].At)
				}
			}
		})
	}
}

// withRows returns a population after an update, unless that is refused.
func withRows(t *testing.T, p *plan.Plan, pop *population.Population, rows string) *population.Population {
	next, _, err := newJob(t, p, pop, 1).Roster().Revise(t.Context(), populationtest.Revision(rows))
	if err != nil {
		return pop
	}
	chunks := population.Chunks{}
	for _, hash := range next.Manifest.ChunkHashes() {
		chunks[hash] = must.Have(next.AllChunks().Chunk(hash))
	}
	next = &population.Population{Manifest: next.Manifest, Chunks: chunks}
	if next.Check(p) != nil {
		return pop
	}
	t.Log("-- update.csv --\n" + rows)
	return next
}

// Under a longer TTL a later look has fewer readings, which may bring a resolver below population.MaxBehaviours.
func TestTheNumberOfLaterReadingsReachesNoPhase(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for _, seed := range []uint64{9910018, 9910613, 9910622} {
		p, pop := generators[seed%uint64(len(generators))](seed).Load(t)
		short := outcomeOf(t, p, pop, seed)
		long := short.compareWith(t, withFuture(p, pop, "a step raises the TTL", p.Steps[0].At), "a step raises the TTL")
		if short.job.PhaseKey(0) != long.job.PhaseKey(0) {
			t.Errorf("seed %d: the baseline would be computed again", seed)
		}
	}
}

func TestNoLaterDateInARowLetsALaterTTLReachAPhase(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	for name, seed := range map[string]uint64{
		"four caches": 9921259, "a reading from before its look": 9921821, "a site's need": 9930127,
	} {
		t.Run(name, func(t *testing.T) {
			p, pop := generators[seed%uint64(len(generators))](seed).Load(t)
			short := outcomeOf(t, p, pop, seed)
			long := short.under(t, withFuture(p, pop, "a step raises the TTL", p.Steps[0].At))
			var wrong error
			expected := errors.New("one key has two results")
			if short.job.PhaseKey(0) == long.job.PhaseKey(0) && !cmp.Equal(short.phases[0], long.phases[0]) {
				wrong = expected
			}
			known.Issue(t, wrong, expected)
		})
	}
}
