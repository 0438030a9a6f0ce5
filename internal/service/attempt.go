package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// A Delivery is how one copy of a write has come. Each write's request has one, which is no part of its JSON.
type Delivery struct {
	// Since is the Version of the journal that the sender had seen.
	// Without one, the write counts as begun when it arrives, however long it was on its way.
	Since uint64
	// Flaw refuses a request that could be read. The request is still a copy of its write,
	// so it gets the answer of one that was saved, and settles the others.
	Flaw error
}

// A Write is a pointer to a write's request.
type Write[Request any] interface {
	*Request
	Delivered() *Delivery
}

// Delivered returns the Delivery of a request.
func (d *Delivery) Delivered() *Delivery { return d }

// Begin sets Since to the journal's present version, unless the write has begun already.
func (d *Delivery) Begin(ctx context.Context, s Service) (err error) {
	if d.Since == 0 {
		d.Since, err = s.Version(ctx)
	}
	return err
}

// Version implements Service.
func (l *Local) Version(ctx context.Context) (uint64, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return 0, err
	}
	return ledger.Version(), nil
}

// A wish is an operator's write, as the ledger tells it from others: see journal.Attempt.
type wish struct {
	Delivery
	run, requestID string
	// intent is what the write asks for, without the note and the reason, which its repeat might change.
	intent []any
	// note and reason are given for the writes whose words a real rollover keeps. Others may be repeated in any.
	note, reason string
}

// attempt is the way of every operator's write, and its outcome is always the ledger's.
//
// Whatever write finds wrong, another copy may have been saved or may still be on its way. So an error
// that tells the operator that nothing was saved is passed on only once the ledger has withdrawn the
// attempt. If the ledger answers anything else, that is the outcome.
func (l *Local) attempt(
	ctx context.Context, w wish, write func(context.Context) (journal.Run, error),
) (journal.Run, error) {
	attempt, err := l.begin(ctx, w)
	if err != nil {
		return journal.Run{}, Refuse(ctx, l, w.requestID, err)
	}
	ctx = journal.WithAttempt(ctx, attempt)
	withdrawal := journal.Command{
		Run: w.run, Actor: actor(ctx), RequestID: w.requestID, Attempt: attempt, Withdraw: true,
	}
	if _, answered := l.store.Recall(withdrawal); answered {
		// The answer shows the run as it is now, which only a quorum knows.
		ledger, err := l.store.Read(ctx)
		if err != nil {
			return journal.Run{}, err
		}
		if outcome, ok := ledger.Recall(withdrawal); ok {
			return outcome.Run, outcome.Err
		}
	}
	var saved journal.Run
	refusal := w.Flaw
	if refusal == nil {
		saved, refusal = write(ctx)
	}
	refusal = askForChunks(refusal)
	if !fault.IsFinal(refusal) || errors.Is(refusal, journal.ErrWithdrawn) {
		return saved, refusal
	}
	saved, err = l.store.Write(ctx, withdrawal)
	if errors.Is(err, journal.ErrWithdrawn) {
		return saved, refusal
	}
	return saved, err
}

func (l *Local) begin(ctx context.Context, w wish) (attempt journal.Attempt, err error) {
	encoded, err := json.Marshal([]any{w.run, w.intent})
	if err != nil { // No copy of it gets any further.
		return attempt, fault.BadInputf("the request cannot be saved: %w", err)
	}
	attempt.Intent = journal.Hash(encoded)
	if w.note != "" || w.reason != "" {
		attempt.Wording = journal.Hash(fmt.Appendf(nil, "%q %q", w.note, w.reason))
	}
	err = w.Begin(ctx, l)
	attempt.Since = w.Since
	return attempt, err
}

// Refuse returns the refusal of a request that is too malformed to be attempted, once its id is used up.
func Refuse(ctx context.Context, s Service, requestID string, refusal error) error {
	return useUp(ctx, s, requestID, refusal, func(run string) error {
		return fault.BadInputf("the request id was already used for run %s, and this request is another: %w",
			run, refusal)
	})
}

// RefuseUnread is Refuse for a request that may be the repeat of one which a larger replica has saved.
func RefuseUnread(ctx context.Context, s Service, requestID string, refusal error) error {
	return useUp(ctx, s, requestID, refusal, func(run string) error {
		return fault.Unavailablef("a write with this id was saved for run %s, and this may be another: %w",
			run, refusal).
			WithFix("repeat it at a replica with a larger budget, or get the run by withdrawing the id")
	})
}

// useUp withdraws an id, and returns the refusal unless a write with that id was saved.
func useUp(ctx context.Context, s Service, requestID string, refusal error, saved func(run string) error) error {
	if requestID == "" || !fault.IsFinal(refusal) {
		return refusal
	}
	run, err := s.Withdraw(ctx, requestID)
	switch {
	case err == nil:
		return saved(run.Name)
	case fault.IsFinal(err):
		return refusal
	}
	return err
}

// aside returns a context for the writes that an attempt makes on its way, which do not answer it.
func aside(ctx context.Context) context.Context { return journal.WithAttempt(ctx, journal.Attempt{}) }

// Withdraw implements Service.
func (l *Local) Withdraw(ctx context.Context, requestID string) (journal.Run, error) {
	return l.store.Write(ctx, journal.Command{RequestID: requestID, Withdraw: true})
}
