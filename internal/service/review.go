package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
)

// A Reviewer adds to a review what one kind of a run's kept findings shows now.
type Reviewer func(context.Context, Service, Reviewed, *journal.Review) error

// Reviewed is a real rollover before an irreversible step.
type Reviewed struct {
	Run journal.Run
	// Judged has the forecast: the run itself, or its branch for another date.
	Judged journal.Run
	// MostUsers holds, by id, the users that resolvers had before amendments took some.
	MostUsers map[string]int64
}

// reviewed has some reviewers read a run from a service.
func (l *Local) reviewed(
	ctx context.Context, from Service, run, judged journal.Run, reviewers ...Reviewer,
) (journal.Review, error) {
	if run.Signals == nil && run.Watch.Of("") < 0 {
		return journal.Review{}, nil
	}
	stakes, _, err := l.stakesOf(ctx, run)
	if err != nil {
		return journal.Review{}, err
	}
	return guarded(ctx, l.turns, true, func(ctx context.Context) (review journal.Review, _ error) {
		most, err := l.mostUsers(ctx, stakes.Falls, run.Seed)
		for _, add := range reviewers {
			if err == nil && add != nil {
				err = add(ctx, from, Reviewed{run, judged, most}, &review)
			}
		}
		return review, err
	})
}

// A tried service has one run's history as a command would leave it.
type tried struct {
	Service
	history journal.History
}

// Journal implements Service.
func (t tried) Journal(context.Context, string) (journal.History, error) { return t.history, nil }

// shownAround reviews a run without a command's finding and with it, so that its seal changes only if the objections
// do. A finding must be saved even if that fails, and the ledger then changes the seal.
func (l *Local) shownAround(ctx context.Context, command journal.Command, reviewer Reviewer) journal.Shown {
	history, unread := l.Journal(ctx, command.Run)
	run, err := l.store.Run(ctx, command.Run)
	if unread != nil || err != nil || !isAtGate(run) {
		return journal.Shown{Unknown: true}
	}
	shown := journal.Shown{Seal: run.Approval, Entries: len(history.Entries)}
	after, entries, err := l.store.Try(ctx, command)
	if err == nil {
		shown.Before.Review, err = l.reviewed(ctx, tried{l, history}, run, run, reviewer)
	}
	if err == nil {
		history.Entries = append(history.Entries[:shown.Entries:shown.Entries], entries...)
		shown.After, err = l.reviewed(ctx, tried{l, history}, after, after, reviewer)
	}
	if err != nil {
		return journal.Shown{Unknown: true}
	}
	return shown
}
