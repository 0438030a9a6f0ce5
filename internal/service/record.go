package service

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/service/gate"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
)

// A record is a replica as package gate reads it.
type record struct{ *Local }

func (l *Local) gate() gate.Gate { return gate.Gate{Record: record{l}, Keep: l.store.PutBlobs} }

func (r record) Blob(ctx context.Context, hash string) ([]byte, error) {
	return r.store.Blob(ctx, hash)
}

func (r record) Now() time.Time { return r.store.Now() }

func (r record) Stakes(ctx context.Context, run string) (*journal.Stakes, error) {
	ledger, err := r.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	return ledger.Stakes(run)
}

func (r record) Arrivals(ctx context.Context, run string) ([]journal.Arrival, error) {
	ledger, err := r.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	return ledger.Arrivals(run)
}

func (r record) Roster(ctx context.Context, inputs journal.Inputs) (*plan.Plan, *population.Roster, error) {
	saved, roster, err := r.savedRoster(ctx, inputs)
	return saved.plan, roster, err
}

func (r record) Job(ctx context.Context, inputs journal.Inputs) (*engine.Job, error) {
	return r.jobs.Get(ctx, inputs)
}

func (r record) Verdicts(ctx context.Context, run journal.Run, phase, seed int) ([][]byte, error) {
	inputs := run.Inputs
	inputs.Seed = run.AllSeeds()[seed]
	return r.compute.Blocks(ctx, inputs, phase, run.ReportsFor(phase)[seed].Digest, sharesHashes(run, seed))
}

// A change is an amendment of a run's population.
type change struct {
	before, after draft
	from, to      journal.Inputs
	// steps counts those that were saved before it.
	steps int
}

// forGate returns a change as package gate takes it.
func (l *Local) forGate(ctx context.Context, c change) gate.Change {
	return gate.Change{
		From: c.from, To: c.to, Plan: c.after.plan, Steps: c.steps,
		Before: func(seed uint64) (*population.Roster, error) { return l.roster(ctx, c.before, seed) },
		After:  func(seed uint64) (*population.Roster, error) { return l.roster(ctx, c.after, seed) },
	}
}
