package service

import (
	"context"
	"errors"
	"time"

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

// found returns the objections that the ledger cannot see, on the planned date of a run's next step.
// Another model's verdicts cannot be read, and no step of this release rests on them.
func (l *Local) found(ctx context.Context, run journal.Run) (journal.Found, error) {
	if !isAtGate(run) || run.Model != jobs.Model {
		return journal.Found{}, nil
	}
	return orUnchecked(l.finds.Await(ctx, runHead{run.Created, run.Head}, func() (journal.Found, error) {
		if found, sealed := l.store.FoundOf(run); sealed {
			return found, nil
		}
		found, err := l.foundIn(ctx, run, run)
		if err == nil {
			found.Foreseen, err = l.gate().Foreseen(ctx, run)
		}
		if err == nil && (hasFindings(run) || l.hasStakes(ctx, run)) {
			l.sealFound(run, found)
		}
		return found, err
	}))
}

// hasStakes reports whether amendments have changed a run's users, so that its margin may have needed a coordinator.
func (l *Local) hasStakes(ctx context.Context, run journal.Run) bool {
	stakes, _ := l.gate().Stakes(ctx, run.Name)
	return stakes != nil && len(stakes.Falls)+len(stakes.Added) > 0
}

// sealFound spares the other replicas the search, and a wait for coordinators. A reader does not wait long for that.
// The write is the replica's own, whoever is reading.
func (l *Local) sealFound(run journal.Run, found journal.Found) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = l.store.Write(ctx, journal.Command{Run: run.Name, Found: &journal.SealedFound{Head: run.Head, Found: found}})
}

// shownBefore returns what a run's report objects to before an amendment, which must not wait long for that.
func (l *Local) shownBefore(ctx context.Context, run journal.Run) journal.Shown {
	if !isAtGate(run) || run.Model != jobs.Model {
		return journal.Shown{}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	found, err := l.found(ctx, run)
	if err != nil {
		found.Unchecked = fault.From(err).Message
	}
	return journal.Shown{Seal: run.Approval, Before: found}
}

// orUnchecked makes an objection of an error that no repeat would mend, so that a reason can still answer it.
func orUnchecked(found journal.Found, err error) (journal.Found, error) {
	if fault.IsFinal(err) && !errors.Is(err, journal.ErrStale) {
		found.Unchecked, err = fault.From(err).Message, nil
	}
	return found, err
}

// foundIn looks for those that depend on the reports of judged: the run itself, or its forecast for another date.
func (l *Local) foundIn(ctx context.Context, run, judged journal.Run) (found journal.Found, err error) {
	of, err := l.weighed(ctx, run, judged)
	found.Thin = of.Margin.Thin
	if err == nil && found.Thin == nil && l.reviewLuck != nil {
		found.Thin, err = l.reviewLuck(ctx, of)
	}
	if err == nil {
		found.Review, err = l.reviewed(ctx, l, of, l.reviewLogs, l.reviewJumps)
	}
	return found, err
}

// object gives a report its objections. It stays readable without coordinators, but has no seal while some objections
// may be missing, since a reason that is given on that seal would answer those too.
func (l *Local) object(ctx context.Context, run journal.Run, to *report.Report) error {
	if !isAtGate(run) {
		return nil
	}
	found, err := l.found(ctx, run)
	if err != nil {
		found.Unchecked, to.Seal = fault.From(err).Message+"; read the report again for its seal", ""
	}
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return err
	}
	return ledger.Object(to, run, found, l.store.Now())
}
