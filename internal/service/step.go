package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
)

// Step implements Service.
func (l *Local) Step(ctx context.Context, request StepRequest) (journal.Run, error) {
	request.PerformedAt = request.PerformedAt.Truncate(time.Second).UTC()
	w := wish{
		run: request.Run, requestID: request.RequestID, note: request.Note, reason: request.Reason,
		intent: []any{"step", request.Step, request.PerformedAt},
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		return l.follow(ctx, request.Run, func(run journal.Run) (journal.Run, error) { return l.step(ctx, run, request) })
	})
}

func (l *Local) step(ctx context.Context, run journal.Run, request StepRequest) (journal.Run, error) {
	command := journal.Command{Run: run.Name, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID, Step: &journal.Step{
		ID: request.Step, After: run.Position(), PerformedAt: request.PerformedAt, Reason: request.Reason, Seal: request.Seal,
	}}
	phase, _ := run.Find(request.Step)
	if phase <= run.Saved {
		return l.store.Write(ctx, command)
	}
	if err := checkInputs(run, request.Inputs); err != nil {
		return journal.Run{}, err
	}
	// No coordinator of this release would ever seal the step's report.
	if err := jobs.CheckModel(run.Inputs); err != nil {
		return journal.Run{}, err
	}
	if run.Actual && phase == run.Saved+1 && !request.PerformedAt.IsZero() {
		return l.stepAsPerformed(ctx, run, command)
	}
	return l.store.Write(ctx, command)
}

// checkInputs refuses a request that names other inputs than the run has.
func checkInputs(run journal.Run, named *journal.Inputs) error {
	if named != nil && *named != run.Inputs {
		return fault.Refusedf("run %s no longer has the inputs that the request names", run.Name).WithFix("read its report again")
	}
	return nil
}

// stepAsPerformed saves a real rollover's next step, and moves it to the date on which it was performed.
func (l *Local) stepAsPerformed(ctx context.Context, run journal.Run, command journal.Command) (journal.Run, error) {
	step := command.Step
	d, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return journal.Run{}, err
	}
	planned := d.plan
	d.plan = withDates(planned, map[string]time.Time{step.ID: step.PerformedAt})
	if d.plan.Steps[run.Saved].At == planned.Steps[run.Saved].At {
		return l.store.Write(ctx, command)
	}
	if err := checkDate(d.plan, run.Saved); err != nil {
		return journal.Run{}, err
	}
	dated, err := l.outline(ctx, d, run.Seed)
	if err != nil {
		return journal.Run{}, err
	}
	step.Dated = &dated
	if saved, err := l.write(ctx, d, command); !errors.Is(err, journal.ErrNoForecast) {
		return saved, err
	}
	if step.Forecast, err = l.forecast(ctx, run, d, step); err != nil {
		return journal.Run{}, err
	}
	return l.write(ctx, d, command)
}

// forecast rehearses a real rollover to its end with its next step on another date, and names the branch that does.
// The record itself stays as it is, since the gate may yet refuse the step.
func (l *Local) forecast(ctx context.Context, run journal.Run, d draft, step *journal.Step) (string, error) {
	name := fmt.Sprintf("%.40s-forecast-%.8s", run.Name, journal.Hash(fmt.Append(nil, run.Name, run.Saved, step.Dated.Inputs)))
	branch, err := l.write(aside(ctx), d, journal.Command{
		Run: name, Note: step.ID + " on " + display.Time(step.PerformedAt),
		Branch: &journal.Branch{
			Register: journal.Register{Outline: *step.Dated, Target: len(step.Dated.Phases) - 1},
			Parent:   run.Name, ParentInputs: run.Inputs, Shared: run.Saved,
		},
	})
	if err == nil {
		_, err = Await(ctx, l, branch, Wait{Patience: Patience})
	}
	if errors.Is(err, ErrStalled) {
		return "", fault.Refusedf("the step %s is irreversible, and the forecast for the date on which it was performed is not complete", step.ID).
			WithFix("wait until `rollcall report %s` shows it complete, and ask again", display.Argument(name))
	}
	return name, err
}
