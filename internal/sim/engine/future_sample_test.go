package engine_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/internal/sim/root"
)

// So few resolvers seldom show in a figure how their tries are cut, and so the sheets are compared too.
func TestTheFutureReachesNoSampleOfAnyKindOfInput(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	names := slices.Sorted(maps.Keys(futures))
	for i := range *futureCases {
		seed := *futureFrom + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, r := generators[seed%uint64(len(generators))](seed), rand.New(rand.NewPCG(seed, 56))
			t.Log(c)
			p, pop := c.Load(t)
			// The resolvers are taken for a part of so many. The lesser is counted whole, but the restless are thinned.
			among, job := []int{16_000, 17_000, 17_000}[r.IntN(3)], newJob(t, p, pop, seed)
			whole := sheetsOf(job, among, p.End, nil)
			want := must.Have(census.Tally(t.Context(), whole))
			// One that is watched follows no automaton, and has each life played.
			if !sameSheets(whole, sheetsOf(job, among, p.End, func(int64, *resolver.Resolver) {})) {
				t.Error("the rules alone give other sheets")
			}
			chosen := []string{"the plan ends", "the plan goes on", names[r.IntN(len(names))], names[r.IntN(len(names))]}
			for _, name := range chosen[:len(chosen)*min(len(p.Steps), 1)] {
				amended := withFuture(p, pop, name, p.Steps[r.IntN(len(p.Steps))].At)
				if amended == nil {
					continue
				}
				other, kept := newJob(t, amended, pop, seed), 0
				for kept < min(job.Phases(), other.Phases()) && job.PhaseKey(kept) == other.PhaseKey(kept) {
					kept++
				}
				if kept == 0 {
					continue
				}
				got := must.Have(census.Tally(t.Context(), sheetsOf(other, among, amended.End, nil)))
				if diff := cmp.Diff(figuresOf(want, kept), figuresOf(got, kept)); diff != "" {
					t.Errorf("if %s, one key has two results:\n%s", name, diff)
				}
				end := job.Timeline().Phases[kept-1].To
				if !sameSheets(sheetsOf(job, among, end, nil), sheetsOf(other, among, end, nil)) {
					t.Errorf("if %s, the sheets differ before %d", name, end)
				}
			}
		})
	}
}

func TestTheFutureReachesNoPhaseOfASampledPopulation(t *testing.T) {
	testsize.Long(t)
	t.Parallel()
	names := slices.Sorted(maps.Keys(futures))
	for i := range *futureCases / 6 {
		seed := *futureFrom + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, r := populationtest.Brief(seed, 16_500), rand.New(rand.NewPCG(seed, 57))
			t.Log(c)
			p, pop := c.Load(t)
			before := outcome{pop: pop, seed: seed, budget: 1}.under(t, p)
			for _, name := range []string{"the plan goes on", names[r.IntN(len(names))]}[:2*min(len(p.Steps), 1)] {
				before.compareWithFuture(t, name, p.Steps[r.IntN(len(p.Steps))].At)
			}
		})
	}
}

func figuresOf(c *census.Census, phases int) []any {
	return []any{c.Sites[:phases], c.Exact[:phases], c.ShortFrom[:1+phases], c.MostFrom[:1+phases], c.Doubts[:1+phases]}
}

func sameSheets(a, b census.Sheets) bool { return slices.EqualFunc(a.Shards, b.Shards, bytes.Equal) }

func sheetsOf(j *engine.Job, among int, until int64, watch func(int64, *resolver.Resolver)) census.Sheets {
	roster, timeline := j.Roster(), j.Roster().Timeline()
	sheets := census.Sheets{Schedule: load.NewSchedule(timeline), Sample: census.Sample{Resolvers: among}}
	scene := &fastforward.Scene{
		Root: fastforward.NewRoot(root.NewWorld(timeline)), Shares: census.Shares(timeline), Until: until,
		Cache: roster.Cache,
	}
	taker := census.NewTaker(&fastforward.Player{Scene: scene, Watch: watch}, sheets.Sample)
	for i := range roster.Shards() {
		sheets.Shards = append(sheets.Shards, must.Have(taker.Take(must.Have(roster.Shard(i)))))
	}
	return sheets
}
