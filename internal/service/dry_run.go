package service

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// WouldUpgrade is the code of a dry run that a command's own replica refuses, since its branch would be this release's
// first write. The earlier release could not open the journal after that.
const WouldUpgrade fault.Code = "would-upgrade"

type dryRunKey struct{}

// dryRun is attempt and follow for a write that is only tried. That reads its run several times, so it is tried again
// unless the run has stayed as it was: the answer, a refusal too, then comes from one state.
func (l *Local) dryRun(
	ctx context.Context, delivery Delivery, name string, try func(context.Context, journal.Run) error,
) error {
	if err := delivery.Begin(ctx, l); err != nil {
		return err
	}
	ctx = journal.WithAttempt(context.WithValue(ctx, dryRunKey{}, true), journal.Attempt{Since: delivery.Since})
	_, err := l.follow(ctx, name, func(run journal.Run) (journal.Run, error) {
		outcome := try(ctx, run)
		if fault.KindOf(outcome) == fault.Unavailable {
			return run, outcome
		}
		now, err := l.store.RunOfAttempt(ctx, name)
		switch {
		case err != nil:
			return run, err
		case now.Head != run.Head:
			return run, journal.ErrStale
		}
		return run, outcome
	})
	return err
}

// checkNoUpgrade precedes what a dry run has to write.
func (l *Local) checkNoUpgrade(ctx context.Context) error {
	if !l.embedded || ctx.Value(dryRunKey{}) == nil {
		return nil
	}
	ledger, err := l.store.Read(ctx)
	if err != nil || ledger.Format() >= journal.CommandFormat {
		return err
	}
	return fault.Refusedf("the dry run needs a branch, which would shut the earlier release out of this journal").
		WithCode(WouldUpgrade).WithFix("restore a backup into another folder, and ask there")
}
