package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/report"
)

// Patience is how long a command should wait on a cluster for a report that it can do
// without, once that report has stopped advancing.
const Patience = 5 * time.Second

// LongestStall is how long any wait goes on without progress, unless its context has a deadline.
const LongestStall = 30 * time.Second

// looks is how often nobody must be found computing, since one look may fall between two runs.
const looks = 4

// ErrStalled ends a wait that ran out of patience.
var ErrStalled = fault.Unavailablef("the report is not advancing").
	WithFix("see whether coordinators and workers are up with `rollcall status`")

// Wait says how to wait for reports.
type Wait struct {
	// Patience ends the wait when nothing has advanced, and nobody has been computing, for this long.
	// If it is zero, the wait ends at the context's deadline, or without one after the LongestStall.
	Patience time.Duration
	// Show, unless nil, is told of the progress several times a second.
	Show func(Progress)
	// Begun ends the wait as soon as a coordinator has taken the run up.
	Begun bool
}

// Await waits until the run has reached its target and every saved step has its report.
// It returns the last state that it saw, even with an error.
func Await(ctx context.Context, s Service, run journal.Run, wait Wait) (journal.Run, error) {
	if _, bounded := ctx.Deadline(); !bounded {
		wait.Patience = cmp.Or(wait.Patience, LongestStall)
	}
	last, furthest := Progress{Run: run}, 0.0
	advanced, looked := time.Now(), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var look chan bool // It is taken aside, since distant nodes are slow to answer.
	for last.Run.Computing() && (!wait.Begun || last.Run.Coordinator == "") {
		next, err := s.Watch(ctx, run.Name, last.Run.Version)
		if err == nil && next.Run.Replaces(run) {
			err = replaced(run)
		}
		if err != nil {
			return last.Run, err
		}
		if next.OtherModel {
			return next.Run, fault.Refusedf("run %s lacks reports of model %s, which no coordinator computes",
				run.Name, next.Run.Model).
				WithFix("judge it anew with `rollcall amend %s --new-model`", display.Argument(run.Name))
		}
		if next.Fraction == 0 && next.Run.Head == last.Run.Head { // No coordinator has answered in time.
			next.Fraction = last.Fraction
		}
		if wait.Show != nil {
			wait.Show(next)
		}
		if next.Run.Head != last.Run.Head || next.Fraction > furthest {
			advanced, looked = time.Now(), time.Now()
			furthest, look = next.Fraction, nil
		} else if look == nil && wait.Patience != 0 && time.Since(looked) > wait.Patience/looks {
			look = make(chan bool, 1)
			go func(found chan<- bool) { found <- s.Computing(ctx) }(look)
		}
		switch {
		case look == nil, len(look) == 0 && time.Since(advanced) <= wait.Patience:
		case <-look:
			advanced, looked = time.Now(), time.Now()
			look = nil
		case time.Since(advanced) > wait.Patience && standsStill(ctx, s, next.Run):
			return next.Run, ErrStalled
		default:
			looked, look = time.Now(), nil
		}
		last = next
	}
	return last.Run, last.Run.Stopped()
}

// standsStill reads a run once more, since nobody is computing one that has just been finished either.
func standsStill(ctx context.Context, s Service, run journal.Run) bool {
	now, err := s.Run(ctx, run.Name)
	return err != nil || now.Head == run.Head && now.Computing()
}

func replaced(run journal.Run) error {
	return fault.NotFoundf("run %s was deleted, and another run has its name now", run.Name).
		WithFix("see who deleted it with `rollcall runs --deleted`")
}

// stateOf fails if a run has been deleted. If it has not, all that was read under its name so far was its own.
func stateOf(ctx context.Context, s Service, run journal.Run) (journal.Run, error) {
	named, err := s.Run(ctx, run.Name)
	if err == nil && named.Replaces(run) {
		return named, replaced(run)
	}
	return named, err
}

// ForRun has a write act on this very run, and never on a later one with its name.
// The ledger refuses the write if the run is deleted after Since, and ForRun fails if it was before.
func (d *Delivery) ForRun(ctx context.Context, s Service, run journal.Run) error {
	err := d.Begin(ctx, s)
	if err == nil {
		_, err = stateOf(ctx, s, run)
	}
	return err
}

// ReportOf returns this very run's report, and never that of a later run with its name.
func ReportOf(ctx context.Context, s Service, run journal.Run) (report.Report, error) {
	result, _, err := ReportAndState(ctx, s, run)
	return result, err
}

// ReportAndState is ReportOf, and also returns the run's state from just afterwards.
// If that has the given head, the report is that of the given state.
func ReportAndState(ctx context.Context, s Service, run journal.Run) (report.Report, journal.Run, error) {
	result, err := s.Report(ctx, run.Name)
	if err == nil {
		run, err = stateOf(ctx, s, run)
	}
	if err != nil {
		return report.Report{}, journal.Run{}, err
	}
	return result, run, nil
}

// StepWhenReady saves a step. If the gate is closed, it waits for the report that is being
// computed and asks once more. If that report does not come, the gate's refusal stands.
//
// It never waits on the record of a real rollover: there the operator must read the report first.
func StepWhenReady(ctx context.Context, s Service, request StepRequest, wait Wait) (journal.Run, error) {
	if err := request.Begin(ctx, s); err != nil {
		return journal.Run{}, err
	}
	saved, refusal := s.Step(ctx, request)
	if fault.KindOf(refusal) != fault.Refused {
		return saved, refusal
	}
	run, err := s.Run(ctx, request.Run)
	phase, known := run.Find(request.Step)
	if err != nil || run.Created >= request.Since || !known || run.Actual || phase > run.Saved+1 {
		return saved, refusal
	}
	if _, err := Await(ctx, s, run, wait); errors.Is(err, ErrStalled) || ctx.Err() != nil {
		return saved, refusal
	}
	request.RequestID, request.Since = "", 0 // The first has been withdrawn.
	if err := request.ForRun(ctx, s, run); err != nil {
		return saved, refusal
	}
	return s.Step(ctx, request)
}
