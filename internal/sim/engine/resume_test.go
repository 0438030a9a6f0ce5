package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/populationtest"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/internal/sim/engine/enginetest"
	"halvard.example/rollcall/plan"
)

func newJob(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) *engine.Job {
	t.Helper()
	job, err := engine.NewJob(p, pop.Manifest, pop.Chunks, seed)
	if err != nil {
		t.Fatal(err)
	}
	return job
}

func eachCase(t *testing.T, check func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64)) {
	t.Helper()
	for seed := *firstCase; seed < *firstCase+*cases; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := populationtest.New(seed)
			p, pop := c.Load(t)
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(c)
				}
			})
			check(t, p, pop, seed)
		})
	}
}

func TestStartingAtALaterPhaseGivesTheSameReports(t *testing.T) {
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		want, shares, _ := rehearse(t, newJob(t, p, pop, seed), 0)
		first := len(want) / 2
		got, later, _ := rehearse(t, newJob(t, p, pop, seed), first)
		if diff := cmp.Diff(want[first:], got); diff != "" {
			t.Errorf("from phase %d (-whole +later):\n%s", first, diff)
		}
		if !cmp.Equal(shares[first:], later) {
			t.Error("the shares differ")
		}
	})
}

// shelved rehearses a job from a shelf, and returns all that it gives.
func shelved(t *testing.T, job *engine.Job, shelf engine.Shelf, first int) (outcome string, counted bool) {
	r := engine.Rehearsal{
		Job: job, Shelf: shelf, FirstPhase: first,
		Progress: func(stage engine.Stage, _ float64) { counted = counted || stage == engine.Counting },
		Round: func(ctx context.Context, task *engine.Task) (*engine.Result, error) {
			return job.Compute(ctx, task, task.Shards(), engine.Options{})
		},
	}
	phases, shares, err := r.Run(t.Context())
	return string(must.Have(json.Marshal([]any{must.Have(phases, err), shares}))), counted
}

func TestResumingFromTheShelfGivesTheSameReportsWithoutACensus(t *testing.T) {
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		job, shelf := newJob(t, p, pop, seed), new(enginetest.Shelf)
		want, _ := shelved(t, job, shelf, 0)
		if got, counted := shelved(t, job, shelf, 0); got != want || counted {
			t.Errorf("counted again: %t (-first +resumed):\n%s", counted, cmp.Diff(want, got))
		}
	})
}

// A phase's key lets another plan reuse its result, so nothing outside the key may reach the result.
func TestEqualKeysMeanEqualResults(t *testing.T) {
	eachCase(t, func(t *testing.T, p *plan.Plan, pop *population.Population, seed uint64) {
		moved := *p
		moved.Steps, moved.End = slices.Clone(p.Steps), p.End+40_000
		if last := len(p.Steps) - 1; last >= 0 {
			moved.Steps[last].At += 30_000
		}
		before, after := newJob(t, p, pop, seed), newJob(t, &moved, pop, seed)
		old, oldShares, _ := rehearse(t, before, 0)
		fresh, freshShares, _ := rehearse(t, after, 0)
		for phase := range old {
			shared := before.PhaseKey(phase) == after.PhaseKey(phase)
			if shared != (phase < len(old)-2 && slices.Equal(before.Roster().Withdrawals(), after.Roster().Withdrawals())) {
				t.Errorf("phase %d of %d: same key is %t after moving the last step", phase, len(old), shared)
			}
			if shared &&
				(!cmp.Equal(old[phase], fresh[phase]) || !slices.Equal(oldShares[phase], freshShares[phase])) {
				t.Errorf("phase %d has one key and two results", phase)
			}
		}
	})
}

func TestEachShardCountsOnce(t *testing.T) {
	p, pop := populationtest.New(1).Load(t)
	job := newJob(t, p, pop, 1)
	task := job.NewTask(nil, 0)
	firstShard := func() *engine.Result {
		result, err := job.Compute(t.Context(), task, engine.Range{To: 1}, engine.Options{})
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	if firstShard().Conflicts(firstShard()) {
		t.Error("a repeated result conflicts with itself")
	}
	if err := firstShard().Merge(firstShard()); !errors.Is(err, engine.ErrOverlap) {
		t.Errorf("merging a shard twice gave %v", err)
	}
	rehearsal := engine.Rehearsal{Job: job, Round: func(context.Context, *engine.Task) (*engine.Result, error) {
		return firstShard(), nil
	}}
	if _, _, err := rehearsal.Run(t.Context()); job.Shards() < 2 || err == nil {
		t.Errorf("one shard of %d was accepted as the whole", job.Shards())
	}
}
