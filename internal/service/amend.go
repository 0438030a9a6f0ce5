package service

import (
	"context"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// Amend implements Service.
func (l *Local) Amend(ctx context.Context, request AmendRequest) (journal.Run, error) {
	w := wish{
		run: request.Run, requestID: request.RequestID,
		intent: []any{"amend", request.Plan, request.Population, request.NewModel},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		changes, err := readDraft(request.Plan, request.Population)
		if err != nil {
			return journal.Run{}, err
		}
		if changes == (draft{}) && !request.NewModel {
			return journal.Run{}, fault.BadInputf("an amendment needs a plan, a population or a new model")
		}
		return l.follow(ctx, request.Run, func(run journal.Run) (journal.Run, error) {
			return l.amend(ctx, run, changes, request)
		})
	})
}

func (l *Local) amend(ctx context.Context, run journal.Run, changes draft, request AmendRequest) (journal.Run, error) {
	if err := jobs.CheckModel(run.Inputs); err != nil && !request.NewModel {
		return journal.Run{}, err
	}
	if err := checkInputs(run, request.Inputs); err != nil {
		return journal.Run{}, err
	}
	d, err := l.over(ctx, changes, run, run.Saved)
	if err != nil {
		return journal.Run{}, err
	}
	amend, err := l.amendment(ctx, run, d)
	if err != nil {
		return journal.Run{}, err
	}
	amend.Reason = request.Reason
	command := journal.Command{Run: run.Name, Note: request.Note, RequestID: request.RequestID, Amend: &amend}
	return l.write(ctx, d, command)
}
