package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Checking an inventory takes a pass over all its rows, and so does finding its latest evidence. A sweep, a branch or a
// moved date brings the rows of a saved run again, and that twin then answers for them.

// findTwin returns a run that has a draft's inventory under a plan that reads it alike, and that passes a test.
func (l *Local) findTwin(
	ctx context.Context, d draft, roster *population.Roster, passes func(journal.Run) bool,
) (_ journal.Run, found bool) {
	if roster.Rows() <= population.ShardSize { // Reading them is as quick.
		return journal.Run{}, false
	}
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return journal.Run{}, false
	}
	unlike := map[string]bool{}
	for run := range ledger.RunsOf(journal.Hash(d.manifest.Encode())) {
		if run.Model != jobs.Model || unlike[run.Plan] || !passes(run) {
			continue
		}
		if run.Plan == d.plan.Hash() || l.vouches(ctx, run.Inputs, roster) {
			return run, true
		}
		unlike[run.Plan] = true
	}
	return journal.Run{}, false
}

// vouches reports whether a roster reads the rows that it shares with some saved inputs as those do.
func (l *Local) vouches(ctx context.Context, inputs journal.Inputs, roster *population.Roster) bool {
	_, saved, err := l.savedRoster(ctx, inputs)
	return err == nil && saved.VouchesFor(roster)
}

// verify returns the first error in any of a draft's rows.
func (l *Local) verify(ctx context.Context, d draft, roster *population.Roster, seed uint64) error {
	if d.update != nil && l.vouches(ctx, d.update.from, roster) {
		_, err := d.update.difference(seed)
		return err
	}
	if _, found := l.findTwin(ctx, d, roster, func(journal.Run) bool { return true }); found {
		return nil
	}
	if d.actual { // One pass then does for both.
		if _, err := roster.LastObserved(); err != nil {
			return err
		}
	}
	return roster.Verify()
}

// lastObserved returns the latest date of anybody's evidence in a draft, on a seed.
func (l *Local) lastObserved(ctx context.Context, d draft, roster *population.Roster, seed uint64) (int64, error) {
	if d.update != nil {
		difference, err := d.update.difference(seed)
		if last, known := difference.LastObserved(d.update.lastObserved); known || err != nil {
			return last, err
		}
	}
	hasOnlySeed := func(run journal.Run) bool { return run.Actual && run.Seed == seed && len(run.OtherSeeds()) == 0 }
	if twin, found := l.findTwin(ctx, d, roster, hasOnlySeed); found {
		return d.lastObservedIn(twin), nil
	}
	return roster.LastObserved()
}

// lastObservedIn returns a run's, in seconds from the start of the draft's plan.
func (d draft) lastObservedIn(run journal.Run) int64 {
	if run.LastObserved.IsZero() {
		return keyset.Always
	}
	return run.LastObserved.Unix() - d.plan.Start.Unix()
}
