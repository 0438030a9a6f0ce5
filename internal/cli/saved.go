package cli

import (
	"context"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
)

// A writeWitness is a service that notes whether any write through it was saved.
type writeWitness struct {
	service.Service
	saved atomic.Bool
}

// explain keeps a command that has saved something from ending with the exit code that says it has not.
// While it waits for the report, its certificate can be revoked and its run deleted.
func (w *writeWitness) explain(err error) error {
	if kind := fault.KindOf(err); w.saved.Load() && (kind == fault.Forbidden || kind == fault.NotFound) {
		return fault.Unavailablef("the write is saved, but then %s", fault.From(err).Message).
			WithFix("%s", fault.From(err).Fix)
	}
	return err
}

func (w *writeWitness) note(run journal.Run, err error) (journal.Run, error) {
	if err == nil {
		w.saved.Store(true)
	}
	return run, err
}

func (w *writeWitness) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	return w.note(w.Service.Rehearse(ctx, request))
}

func (w *writeWitness) Step(ctx context.Context, request service.StepRequest) (journal.Run, error) {
	return w.note(w.Service.Step(ctx, request))
}

func (w *writeWitness) SaveSignals(ctx context.Context, request service.SignalsRequest) (journal.Run, error) {
	return w.note(w.Service.SaveSignals(ctx, request))
}

func (w *writeWitness) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	return w.note(w.Service.Amend(ctx, request))
}

func (w *writeWitness) Branch(ctx context.Context, request service.BranchRequest) (journal.Run, error) {
	return w.note(w.Service.Branch(ctx, request))
}

func (w *writeWitness) KeepStudy(ctx context.Context, request service.StudyRequest) (journal.Run, error) {
	return w.note(w.Service.KeepStudy(ctx, request))
}

func (w *writeWitness) Cancel(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	return w.note(w.Service.Cancel(ctx, request))
}

func (w *writeWitness) Delete(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	return w.note(w.Service.Delete(ctx, request))
}
