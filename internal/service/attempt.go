package service

import (
	"context"
	"encoding/json"
	"errors"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

type sinceKey struct{}

// WithSince returns a context for a write whose sender had seen the given Version of the journal.
// Without one, a write counts as begun when it arrives, however long it was on its way.
func WithSince(ctx context.Context, version uint64) context.Context {
	return context.WithValue(ctx, sinceKey{}, version)
}

// Version implements Service.
func (l *Local) Version(ctx context.Context) (uint64, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return 0, err
	}
	return ledger.Version(), nil
}

// attempt makes a write whose answer is final for every earlier copy: see journal.Attempt.
// The intent is what the write asks for, without what its repeat might change, such as its note.
func (l *Local) attempt(
	ctx context.Context, run, requestID string, intent []any, write func(context.Context) (journal.Run, error),
) (journal.Run, error) {
	encoded, err := json.Marshal([]any{run, intent})
	if err != nil {
		return journal.Run{}, fault.BadInputf("the request cannot be saved: %w", err)
	}
	attempt := journal.Attempt{Intent: journal.Hash(encoded)}
	if attempt.Since, _ = ctx.Value(sinceKey{}).(uint64); attempt.Since == 0 {
		if attempt.Since, err = l.Version(ctx); err != nil {
			return journal.Run{}, err
		}
	}
	ctx = journal.WithAttempt(ctx, attempt)
	saved, refusal := write(ctx)
	if kind := fault.KindOf(refusal); kind != fault.Refused && kind != fault.NotFound || errors.Is(refusal, journal.ErrWithdrawn) {
		return saved, refusal
	}
	// Another copy may be saved at this very moment. Only the withdrawal's answer can be believed.
	saved, err = l.store.Write(ctx, journal.Command{Run: run, RequestID: requestID, Withdraw: true})
	if errors.Is(err, journal.ErrWithdrawn) {
		return saved, refusal
	}
	return saved, err
}

// aside returns a context for the writes that an attempt makes on its way, which do not answer it.
func aside(ctx context.Context) context.Context { return journal.WithAttempt(ctx, journal.Attempt{}) }

// Withdraw implements Service.
func (l *Local) Withdraw(ctx context.Context, requestID string) (journal.Run, error) {
	return l.store.Write(ctx, journal.Command{RequestID: requestID, Withdraw: true})
}
