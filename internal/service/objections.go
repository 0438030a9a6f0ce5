package service

import (
	"context"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/report"
)

// isAtGate reports whether a run is a real rollover with complete reports, whose next step is irreversible.
func isAtGate(run journal.Run) bool { return run.Actual && run.Approval != "" }

// A runHead names a run's history.
type runHead struct {
	created uint64
	head    string
}

// found looks for the objections that the ledger cannot see, on the planned date of a run's next step.
// Another model's verdicts cannot be read, and no step of this release rests on them.
func (l *Local) found(ctx context.Context, run journal.Run) (journal.Found, error) {
	if !isAtGate(run) || run.Model != jobs.Model {
		return journal.Found{}, nil
	}
	return orUnchecked(l.finds.Get(runHead{run.Created, run.Head}, func() (journal.Found, error) {
		found, err := l.foundIn(ctx, run, run)
		if err == nil {
			found.Foreseen, err = l.foreseen(ctx, run)
		}
		return found, err
	}))
}

func (l *Local) reviewed(ctx context.Context, run, judged journal.Run) ([]report.Signals, error) {
	if run.Signals == nil {
		return nil, nil
	}
	standing, err := inTurn(ctx, l.turns, true, func(ctx context.Context) (*report.Signals, error) {
		return l.review(ctx, l, run, judged)
	})
	if standing == nil || !slices.ContainsFunc(standing.Each(), func(day report.Signals) bool { return day.Lags() }) {
		return nil, err
	}
	return standing.Each(), err
}

func (l *Local) mayLagOnReview(ctx context.Context, name string) bool {
	run, err := l.store.Run(ctx, name)
	if err != nil {
		return true
	}
	found, err := l.found(ctx, run)
	return err != nil || found.Reviewed != nil
}

// orUnchecked makes an objection of an error that no repeat would mend, so that a reason can still answer it.
func orUnchecked(found journal.Found, err error) (journal.Found, error) {
	if savesNothing(err) && !errors.Is(err, journal.ErrStale) {
		found.Unchecked, err = fault.From(err).Message, nil
	}
	return found, err
}

// foundIn looks for those that depend on the reports of judged: the run itself, or its forecast for another date.
func (l *Local) foundIn(ctx context.Context, run, judged journal.Run) (found journal.Found, err error) {
	found.Loosened, err = l.loosened(ctx, run, judged)
	if err == nil {
		found.LostUsers, err = l.lostUsers(ctx, run, judged)
	}
	if err == nil && l.review != nil {
		found.Reviewed, err = l.reviewed(ctx, run, judged)
	}
	return found, err
}

// objections lists a report's. One that could not be looked for counts as an objection, since the report must stay
// readable without coordinators.
func (l *Local) objections(ctx context.Context, run journal.Run) (report.Objections, error) {
	if !isAtGate(run) {
		return nil, nil
	}
	found, err := l.found(ctx, run)
	if err != nil {
		found.Unchecked = fault.From(err).Message
	}
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	return ledger.Objections(run, found, l.store.Now())
}
