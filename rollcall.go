// Package rollcall rehearses a DNSSEC root key rollover inside a Go program.
//
// [Rehearse] gives the verdicts and digests that the rollcall command gives, with no
// cluster, journal or file. Its inputs come from [plan.Parse] and [population.Parse], or from
// [plan.Read] and [population.Read]. A population can define its own profiles,
// so a resolver's maker can describe a product and hold it to a rollover in a test.
package rollcall

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A Result is a finished rehearsal: its report, and a record for each resolver in each phase.
// It is safe for concurrent use.
type Result struct {
	report.Report

	job *engine.Job
	// blocks holds each phase's verdict blocks, by shard.
	blocks map[engine.Key][][]byte
}

// A Record is one resolver's outcome in one phase.
type Record struct {
	// Resolver is an inventory's id, or GROUP-N for a generated resolver.
	Resolver string
	Group    string
	Users    int64
	verdict.Record
	// Anchors names the keys in Trusts.
	Anchors []string
}

// Options change how a rehearsal is computed. The zero value is what [Rehearse] uses.
type Options struct {
	// PlayAll plays every query to the plan's end, whatever it costs, so that no resolver is load-not-played.
	PlayAll bool
}

// Rehearse takes the resolvers through every step of the plan, on all of the machine's cores.
// The same inputs give the same result. Resolvers that fail are a result, not an error.
func Rehearse(ctx context.Context, p *plan.Plan, resolvers *population.Population, seed uint64) (*Result, error) {
	return Options{}.Rehearse(ctx, p, resolvers, seed)
}

// Rehearse is the function [Rehearse] with options.
func (o Options) Rehearse(
	ctx context.Context, p *plan.Plan, resolvers *population.Population, seed uint64,
) (*Result, error) {
	if err := resolvers.Check(p); err != nil {
		return nil, err
	}
	job, err := engine.NewJob(p, resolvers.Manifest, resolvers.Chunks, seed)
	if err == nil && o.PlayAll {
		job, err = job.WithBudget(engine.PlayAll)
	}
	if err != nil {
		return nil, err
	}
	r := &Result{job: job, blocks: map[engine.Key][][]byte{}}
	r.Run = p.Name
	r.Seed = seed
	r.Resolvers = int64(job.Roster().Len())
	r.Users, err = job.Users()
	if err != nil {
		return nil, err
	}
	r.Basis, err = job.Basis(r.Users)
	if err != nil {
		return nil, err
	}
	for phase := range job.Phases() {
		r.blocks[job.PhaseKey(phase)] = make([][]byte, job.Shards())
	}
	var keeping sync.Mutex
	keep := func(key engine.Key, shard int, block []byte) {
		keeping.Lock()
		defer keeping.Unlock()
		r.blocks[key][shard] = slices.Clone(block)
	}
	r.Phases, _, err = job.Run(ctx, engine.Options{Threads: runtime.GOMAXPROCS(0), Keep: keep})
	if err != nil {
		return nil, err
	}
	r.Decide()
	return r, nil
}

// Records returns every resolver's record in the phase that a step begins, or in [plan.Baseline].
func (r *Result) Records(step string) ([]Record, error) {
	var steps []string
	for _, phase := range r.Phases {
		steps = append(steps, phase.Step)
	}
	phase := slices.Index(steps, step)
	if phase < 0 {
		return nil, input.Unknown("phase", step, steps)
	}
	roster := r.job.Roster()
	records := make([]Record, 0, roster.Len())
	for number, block := range r.blocks[r.job.PhaseKey(phase)] {
		shard, err := roster.Shard(number)
		if err != nil {
			return nil, err
		}
		outcomes, err := r.job.Records(number, block)
		if err != nil {
			return nil, err
		}
		for i, outcome := range outcomes {
			records = append(records, Record{
				Resolver: string(shard.AppendID(nil, i)), Group: roster.Groups()[shard.Group(i)], Users: shard.Users(i),
				Record: outcome, Anchors: r.job.Timeline().Names(outcome.Trusts),
			})
		}
	}
	return records, nil
}
