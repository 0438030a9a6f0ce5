// Package overload tests the lottery for the root's capacity through whole rehearsals: against the plain scheduler,
// against loads that are worked out by hand, and against itself with less budget or a shorter plan.
package overload

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/population/populationtest/storm"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

var (
	cases     = flag.Uint64("cases", 12, "random inputs in each test")
	firstCase = flag.Uint64("first-case", 1, "seed of the first")
	resolvers = flag.Int("resolvers", 0, "give each random input from so many resolvers to twice as many")
)

func randomCase(seed uint64) populationtest.Case {
	switch {
	case seed%5 == 0 && *resolvers < populationtest.Crowd:
		return populationtest.Brief(seed, 40).Flooded(seed).Recent()
	case *resolvers == 0:
		return storm.Any(seed)
	case seed%3 == 0:
		return storm.WithChains(storm.Sized(seed, *resolvers), seed)
	}
	return storm.Sized(seed, *resolvers)
}

// eachCase checks the random inputs side by side, and prints any that fails.
func eachCase(t *testing.T, check func(t *testing.T, c populationtest.Case, seed uint64)) {
	t.Helper()
	eachOf(t, randomCase, check)
}

func eachOf(t *testing.T, draw func(uint64) populationtest.Case, check func(*testing.T, populationtest.Case, uint64)) {
	t.Helper()
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := draw(seed)
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(c)
				}
			})
			check(t, c, seed)
		})
	}
}

func newJob(p *plan.Plan, people *population.Population, seed uint64) *engine.Job {
	return must.Have(engine.NewJob(p, people.Manifest, people.Chunks, seed))
}

func jobOf(t *testing.T, c populationtest.Case, seed uint64) *engine.Job {
	t.Helper()
	p, people := c.Load(t)
	return newJob(p, people, seed)
}

type rehearsal struct {
	*engine.Job
	phases []report.Phase
	stored []engine.Shares
}

func rehearse(t *testing.T, job *engine.Job) rehearsal {
	t.Helper()
	threads := 1 + job.Roster().Len()%3
	if job.Roster().Len() > 256 { // Each may have to be replayed for its luck.
		threads += 8
	}
	phases, shares, err := job.Run(t.Context(), engine.Options{Threads: threads})
	if err != nil {
		t.Fatal(err)
	}
	return rehearsal{job, phases, shares}
}

func playAll(t *testing.T, job *engine.Job) rehearsal {
	t.Helper()
	return rehearse(t, must.Have(job.WithBudget(engine.PlayAll)))
}

func (r rehearsal) shares() *load.Shares {
	return must.Have(load.Decode(load.NewSchedule(r.Roster().Timeline()), r.stored...))
}

// records replays each resolver alone against the stored shares, and returns a phase's.
func (r rehearsal) records(t *testing.T, phase int) (records []verdict.Record) {
	t.Helper()
	for shard := range r.Shards() {
		block := must.Have(r.Block(t.Context(), r.stored, phase, shard))
		records = append(records, must.Have(r.Records(shard, block))...)
	}
	return records
}

func (r rehearsal) id(index int) string {
	shard := must.Have(r.Roster().Shard(r.Roster().ShardOf(index)))
	return string(shard.AppendID(nil, index-shard.First))
}

func (r rehearsal) dropped() bool {
	return slices.ContainsFunc(r.phases, func(p report.Phase) bool {
		return slices.ContainsFunc(p.Sites, func(s report.Site) bool { return s.UDP.Dropped+s.TCP.Dropped > 0 })
	})
}
