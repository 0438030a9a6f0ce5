package cli

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/service"
	"halvard.example/rollcall/report"
)

// A writeWitness is a service that notes whether any write through it was saved.
// It also keeps a write to the run that the command has read, however long the command takes in between.
type writeWitness struct {
	service.Service
	// saved is the run as the last write left it.
	saved atomic.Pointer[journal.Run]
	// listed is set once a write was for more than the command's own work.
	listed atomic.Bool
	// sent is set before any such write.
	sent atomic.Bool
	// read holds each run as it was first read, by its name.
	read sync.Map
}

// sentWrite reports whether a write may have been saved that is for more than the command's own work.
func (a *app) sentWrite() bool {
	w := a.witness.Load()
	return w != nil && (w.sent.Load() || w.listed.Load())
}

// explain keeps a command that has saved something from ending with the exit code that says it has not.
// While it waits for the report, its certificate can be revoked and its run deleted.
func (a *app) explain(w *writeWitness, err error) error {
	run := w.saved.Load()
	if run == nil || err == nil {
		return err
	}
	const saved = "the write is saved, but then %s"
	switch cause := fault.From(blameDisk(err)); cause.Kind {
	case fault.BadInput:
		if !w.listed.Load() {
			return err
		}
		return fault.Unavailablef(saved, cause.Error())
	case fault.Forbidden:
		return fault.Unavailablef(saved, cause.Message).WithFix("%s", cause.Fix)
	case fault.NotFound:
		// Exit code 4 would have the write repeated, on whichever run has the name by then.
		err = fault.Refusedf(saved, cause.Message).WithFix("%s", cause.Fix)
		return cmp.Or(a.printDeleted(*run, cause.Message), err)
	default:
		return err
	}
}

// printDeleted prints what is left of a deleted run's report, unless the command only used the run for its own work.
func (a *app) printDeleted(run journal.Run, why string) error {
	if !run.Listed() || a.printed.Load() {
		return nil
	}
	left := report.Report{
		Run: run.Name, Seed: run.Seed, Resolvers: run.Resolvers, Users: run.Users,
		Decision: report.Undecided, Reason: "The run was deleted.", Stopped: why, Phases: []report.Phase{},
	}
	return a.print(left, func(s *screen) {
		s.line(strong("Run " + run.Name))
		s.heading("Stopped")
		s.textf("  %s", why)
	})
}

func (w *writeWitness) Run(ctx context.Context, name string) (journal.Run, error) {
	run, err := w.Service.Run(ctx, name)
	if err == nil {
		w.read.LoadOrStore(name, run)
	}
	return run, err
}

// writeTo makes a write that acts on an existing run.
func writeTo[Request any, Write service.Write[Request]](
	ctx context.Context, w *writeWitness, name string,
	write func(context.Context, Request) (journal.Run, error), request Request,
) (journal.Run, error) {
	if err := w.keepToRun(ctx, name, Write(&request).Delivered()); err != nil {
		return journal.Run{}, err
	}
	branch, _ := any(request).(service.BranchRequest)
	w.sent.CompareAndSwap(false, !branch.Background)
	return w.note(write(ctx, request))
}

// keepToRun ties a write to the run that the command has read, if any. It fails if that has been deleted.
func (w *writeWitness) keepToRun(ctx context.Context, name string, write *service.Delivery) error {
	if run, known := w.read.Load(name); known {
		return write.ForRun(ctx, w.Service, run.(journal.Run))
	}
	return nil
}

// blameDeletion names the cause if something is not found because a run that the command has read is gone.
func (w *writeWitness) blameDeletion(ctx context.Context, err error) error {
	if fault.KindOf(err) != fault.NotFound || w.saved.Load() != nil {
		return err
	}
	for name := range w.read.Range {
		if gone := w.keepToRun(ctx, name.(string), new(service.Delivery)); fault.IsFinal(gone) {
			return gone
		}
	}
	return err
}

func (w *writeWitness) TryStep(ctx context.Context, request service.StepRequest) (service.Trial, error) {
	if err := w.keepToRun(ctx, request.Run, &request.Delivery); err != nil {
		return service.Trial{}, err
	}
	return w.Service.TryStep(ctx, request)
}

func (w *writeWitness) TryAmend(ctx context.Context, request service.AmendRequest) (service.Preview, error) {
	if err := w.keepToRun(ctx, request.Run, &request.Delivery); err != nil {
		return service.Preview{}, err
	}
	return w.Service.TryAmend(ctx, request)
}

func (w *writeWitness) note(run journal.Run, err error) (journal.Run, error) {
	if err == nil {
		w.saved.Store(&run)
		w.listed.CompareAndSwap(false, run.Listed())
	}
	return run, err
}

func (w *writeWitness) Rehearse(ctx context.Context, request service.RehearseRequest) (journal.Run, error) {
	w.sent.CompareAndSwap(false, !request.Background)
	return w.note(w.Service.Rehearse(ctx, request))
}

func (w *writeWitness) Step(ctx context.Context, request service.StepRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.Step, request)
}

func (w *writeWitness) Approve(ctx context.Context, request service.ApproveRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.Approve, request)
}

func (w *writeWitness) SaveSignals(ctx context.Context, request service.SignalsRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.SaveSignals, request)
}

func (w *writeWitness) SaveWatch(ctx context.Context, request service.WatchRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.SaveWatch, request)
}

func (w *writeWitness) Amend(ctx context.Context, request service.AmendRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.Amend, request)
}

func (w *writeWitness) Branch(ctx context.Context, request service.BranchRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.Branch, request)
}

func (w *writeWitness) KeepStudy(ctx context.Context, request service.StudyRequest) (journal.Run, error) {
	return writeTo(ctx, w, request.Run, w.Service.KeepStudy, request)
}

func (w *writeWitness) Cancel(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	w.sent.Store(true)
	return w.note(w.Service.Cancel(ctx, request))
}

func (w *writeWitness) Delete(ctx context.Context, request service.RunRequest) (journal.Run, error) {
	w.sent.Store(true)
	return w.note(w.Service.Delete(ctx, request))
}
