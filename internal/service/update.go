package service

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
)

// An update is an amendment that changes only facts. The other rows were checked against the same plan when they were
// saved, so the comparison, which reads only the changed ones, is all the check that it needs, unless it moves the
// origin.
type update struct {
	from       journal.Inputs
	difference comparer
	// lastObserved is the run's before it.
	lastObserved int64
}

// A comparer returns the difference that a change makes on a seed.
type comparer func(seed uint64) (population.Difference, error)

// comparer returns one that finds the difference on the run's own seed only once.
func (l *Local) comparer(ctx context.Context, c change) comparer {
	change := l.forGate(ctx, c)
	own := sync.OnceValues(func() (population.Difference, error) { return change.Compare(ctx, c.from.Seed) })
	return func(seed uint64) (population.Difference, error) {
		if seed == c.from.Seed {
			return own()
		}
		return change.Compare(ctx, seed)
	}
}

// updateIn returns nil unless a change is an update.
func updateIn(c change, run journal.Run, difference comparer) *update {
	if run.Model != jobs.Model || c.before.plan.Hash() != c.after.plan.Hash() ||
		!c.after.manifest.Revises(c.before.manifest) {
		return nil
	}
	return &update{c.from, difference, c.before.lastObservedIn(run)}
}
