package service

import (
	"context"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service/gate"
)

// A Reviewer adds to a review what one kind of a run's kept findings shows now.
type Reviewer func(context.Context, Service, Reviewed, *journal.Review) error

// A LuckReviewer finds a go that rests on luck within the gate's margin.
type LuckReviewer func(context.Context, Reviewed) (*journal.Thin, error)

// Reviewed is a real rollover before an irreversible step.
type Reviewed struct {
	Run journal.Run
	// Judged has the forecast: the run itself, or its branch for another date.
	Judged journal.Run
	// Stakes names the lists from which gate.MostUsers tells what resolvers had before amendments took some.
	Stakes journal.Stakes
	// Margin is that of Judged, and Planned that of Run.
	Margin, Planned gate.Margin
}

// hasFindings reports whether a run has saved any that the gate may have to weigh again.
func hasFindings(run journal.Run) bool { return run.Signals != nil || run.Watch.Of("") >= 0 }

// weighed works out the margin against which every objection is held.
func (l *Local) weighed(ctx context.Context, run, judged journal.Run) (Reviewed, error) {
	stakes, _, err := l.gate().StakesOf(ctx, run)
	if err != nil {
		return Reviewed{}, err
	}
	return inTurn(ctx, l.turns, len(stakes.Falls) > 0, func(ctx context.Context) (of Reviewed, err error) {
		of = Reviewed{Run: run, Judged: judged, Stakes: *stakes}
		of.Margin, err = l.gate().Margin(ctx, run, judged, *stakes)
		of.Planned = of.Margin
		if err == nil && judged.Name != run.Name && hasFindings(run) {
			of.Planned, err = l.gate().Margin(ctx, run, run, *stakes)
		}
		return of, err
	})
}

// reviewed has some reviewers read a run from a service.
func (l *Local) reviewed(
	ctx context.Context, from Service, of Reviewed, reviewers ...Reviewer,
) (journal.Review, error) {
	if !hasFindings(of.Run) {
		return journal.Review{}, nil
	}
	return guarded(ctx, l.turns, true, func(ctx context.Context) (review journal.Review, err error) {
		for _, add := range reviewers {
			if err == nil && add != nil {
				err = add(ctx, from, of, &review)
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
	var of Reviewed
	if err == nil {
		of, err = l.weighed(ctx, run, run)
	}
	if err == nil {
		shown.Before.Review, err = l.reviewed(ctx, tried{l, history}, of, reviewer)
	}
	if err == nil {
		history.Entries = append(history.Entries[:shown.Entries:shown.Entries], entries...)
		of.Run, of.Judged = after, after
		shown.After, err = l.reviewed(ctx, tried{l, history}, of, reviewer)
	}
	if err != nil {
		return journal.Shown{Unknown: true}
	}
	return shown
}

// saveFinding also seals what the gate then finds, if that has just been worked out. It needs no coordinator later.
func (l *Local) saveFinding(ctx context.Context, command journal.Command, blobs ...[]byte) (journal.Run, error) {
	run, err := l.store.WriteWith(ctx, command, blobs, command.Lists())
	if err == nil && command.Shown.Seal != "" {
		l.shownBefore(ctx, run)
	}
	return run, err
}

// A HoldingsRequest asks for a run's forecast of who holds which key, from one second of its plan up to another.
type HoldingsRequest struct {
	Run string `json:"run"`
	// Key is the hash of all else that determines it.
	Key  string `json:"key"`
	From int64  `json:"from"`
	To   int64  `json:"to"`
}

// Holdings implements Service. It does not wait long, since the client can work them out itself.
func (l *Local) Holdings(ctx context.Context, request HoldingsRequest) ([][]byte, error) {
	if _, err := l.store.Run(ctx, request.Run); err != nil || l.lendHoldings == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	sheets, _ := l.lendHoldings(ctx, request)
	return sheets, nil
}
