// Package gate finds what the ledger cannot see of a real rollover, because it reads no plan, population or report: the
// journal.Stakes that an amendment leaves, and the objections in a journal.Found. It changes no run.
package gate

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/engine"
	"halvard.example/rollcall/plan"
	"halvard.example/rollcall/report"
)

// Histories reads runs' entries, and the blobs that they name.
type Histories interface {
	jobs.Blobs
	Journal(ctx context.Context, run string) (journal.History, error)
}

// A Record is all that the gate can read.
type Record interface {
	Histories
	// Stakes and Arrivals are the ledger's.
	Stakes(ctx context.Context, run string) (*journal.Stakes, error)
	Arrivals(ctx context.Context, run string) ([]journal.Arrival, error)
	SealedReport(ctx context.Context, hash string) (report.Phase, error)
	// Roster binds some saved inputs, which may be of an earlier model. Job needs this one.
	Roster(ctx context.Context, inputs journal.Inputs) (*plan.Plan, *population.Roster, error)
	Job(ctx context.Context, inputs journal.Inputs) (*engine.Job, error)
	// Verdicts returns a phase's blocks on the run's seed with some index.
	Verdicts(ctx context.Context, run journal.Run, phase, seed int) ([][]byte, error)
	Now() time.Time
}

// A Gate looks into a record. Keep saves the lists that its Stakes name.
type Gate struct {
	Record
	Keep func(ctx context.Context, lists [][]byte) error
}

// A Change is an amendment, which need not have been saved.
type Change struct {
	From, To journal.Inputs
	// Before and After bind its populations on a seed.
	Before, After func(seed uint64) (*population.Roster, error)
	// Plan is the later one, and Steps counts those that were saved before the change.
	Plan  *plan.Plan
	Steps int
}

// Compare returns the difference that the change makes on a seed.
func (c Change) Compare(ctx context.Context, seed uint64) (none population.Difference, _ error) {
	if c.From.Population == c.To.Population {
		return none, nil
	}
	before, err := c.Before(seed)
	if err != nil {
		return none, err
	}
	after, err := c.After(seed)
	if err != nil {
		return none, err
	}
	return population.Compare(ctx, before, after)
}

// performed returns the date of the last of the first few steps, or zero.
func (c Change) performed(steps int) int64 {
	if steps == 0 {
		return 0
	}
	return c.Plan.Steps[steps-1].At
}
