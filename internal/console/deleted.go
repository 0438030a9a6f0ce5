package console

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
)

// A deletedError answers a request for a run that is gone, with the note that its deletion left.
type deletedError struct {
	Run string
	journal.Deletion
	cause error
}

func (e *deletedError) Error() string { return e.cause.Error() }

func (e *deletedError) Unwrap() error { return e.cause }

// orDeleted returns a page's error, or a deletedError if that is the reason for it.
func (p *pages) orDeleted(ctx context.Context, name string, cause error) error {
	if _, err := p.svc.Run(ctx, name); err == nil || fault.KindOf(err) != fault.NotFound {
		return cause
	}
	deletions, err := p.svc.Deletions(ctx)
	if err != nil {
		return cause
	}
	for _, deletion := range slices.Backward(deletions) {
		if slices.Contains(deletion.Runs, name) {
			return &deletedError{name, deletion, cause}
		}
	}
	return cause
}
