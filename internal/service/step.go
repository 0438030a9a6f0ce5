package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/report"
)

// Step implements Service.
func (l *Local) Step(ctx context.Context, request StepRequest) (journal.Run, error) {
	request.PerformedAt = request.PerformedAt.Truncate(time.Second).UTC()
	w := wish{
		Delivery: request.Delivery, run: request.Run, requestID: request.RequestID,
		note: request.Note, reason: request.Reason,
		intent: []any{"step", request.Step, request.PerformedAt},
	}
	if request.Correct {
		w.intent[0] = "correct"
	}
	return l.attempt(ctx, w, func(ctx context.Context) (journal.Run, error) {
		return l.follow(ctx, request.Run, func(run journal.Run) (journal.Run, error) {
			return l.step(ctx, run, request, l.save)
		})
	})
}

// A decider puts a command to the ledger, in earnest or on trial. The draft is nil if the inputs stay as they are.
type decider func(context.Context, *draft, journal.Command) (journal.Run, error)

func (l *Local) save(ctx context.Context, d *draft, command journal.Command) (journal.Run, error) {
	if d == nil {
		return l.store.Write(ctx, command)
	}
	return l.write(ctx, *d, command)
}

func (l *Local) step(ctx context.Context, run journal.Run, request StepRequest, decide decider) (journal.Run, error) {
	command := journal.Command{Run: run.Name, Actor: actor(ctx), Note: request.Note, RequestID: request.RequestID,
		Step: &journal.Step{
			ID: request.Step, After: run.Position(), PerformedAt: request.PerformedAt, Reason: request.Reason,
			Approval: request.Approval, SealUnread: request.SealUnread,
		}}
	phase, _ := run.Find(request.Step)
	if phase <= run.Saved && !request.Correct {
		return decide(ctx, nil, command)
	}
	outdated := cmp.Or(checkInputs(run, request.Inputs), checkSeal(run, request))
	if request.Correct {
		return l.correct(ctx, run, command, outdated, decide)
	}
	if outdated != nil {
		return journal.Run{}, outdated
	}
	// No coordinator of this release would ever seal the step's report.
	if err := l.checkModel(ctx, run.Inputs); err != nil {
		return journal.Run{}, err
	}
	if phase == run.Saved+1 && run.Actual && run.Phases[phase].Irreversible {
		if err := l.lookForObstacles(ctx, run, command.Step); err != nil {
			return journal.Run{}, err
		}
	}
	switch {
	case run.Actual && phase == run.Saved+1 && !request.PerformedAt.IsZero():
		return l.stepAsPerformed(ctx, run, command, decide)
	case phase == run.Saved+1 && !request.PerformedAt.IsZero():
		if err := l.checkPlannedDate(ctx, run, request.PerformedAt); err != nil {
			return journal.Run{}, err
		}
	}
	return decide(ctx, nil, command)
}

// lookForObstacles gives a step what the gate needs to know of the populations, which the ledger does not read.
func (l *Local) lookForObstacles(ctx context.Context, run journal.Run, step *journal.Step) (err error) {
	if !run.Complete() {
		step.Approval = "" // The step must not pass on reports that arrive before it does.
		return nil
	}
	step.Found, err = l.found(ctx, run)
	return err
}

// checkPlannedDate refuses any other date for a rehearsal's next step than the one that its verdicts use.
func (l *Local) checkPlannedDate(ctx context.Context, run journal.Run, performed time.Time) error {
	p, err := jobs.Plan(ctx, l.store, run.Plan)
	if err != nil {
		return err
	}
	if step := p.Steps[run.Saved]; !p.Time(step.At).Equal(performed) {
		return fault.BadInputf("run %s is a rehearsal, so the step %s keeps its planned date, %s",
			run.Name, step.ID, p.Date(step.At)).
			WithFix("leave out --performed, or first move the step with `rollcall amend`; " +
				"the record of a real rollover begins with `rollcall rehearse --actual`")
	}
	return nil
}

// correct makes an amendment of a step's command, which moves that saved step to another date.
// Only one that would change the run is refused as outdated: a saved one has itself changed the inputs and the seal.
func (l *Local) correct(
	ctx context.Context, run journal.Run, command journal.Command, outdated error, decide decider,
) (journal.Run, error) {
	step := command.Step
	correction := journal.Correction{Step: step.ID, PerformedAt: step.PerformedAt}
	phase, err := findPhase(run.Phases, step.ID)
	err = cmp.Or(err, run.CheckCorrection(correction, step.Reason))
	if err != nil {
		return journal.Run{}, err
	}
	d, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return journal.Run{}, err
	}
	before, was := d, d.plan.Steps[phase-1].At
	d.plan = withDates(d.plan, map[string]time.Time{step.ID: step.PerformedAt})
	if err := checkDate(d.plan, phase-1); err != nil {
		return journal.Run{}, err
	}
	amend := journal.Amend{After: run.Position(), Reason: step.Reason, Corrects: &correction, Routine: true}
	amend.Loosens = []string{
		fmt.Sprintf("corrected the date of %s from %s to %s", step.ID,
			d.plan.Date(was), d.plan.Date(d.plan.Steps[phase-1].At)),
	}
	amend.Outline, err = l.outline(ctx, d.forRun(run), run.Seed)
	if err == nil {
		err = l.keepModel(ctx, run, &amend)
	}
	if err == nil {
		c := change{before: before, after: d, from: run.Inputs, to: amend.Inputs, steps: run.Saved}
		err = l.gate().MarkPromises(ctx, run, l.forGate(ctx, c), population.Difference{}, &amend)
	}
	if err != nil {
		return journal.Run{}, err
	}
	if outdated != nil {
		history, err := l.Journal(ctx, run.Name)
		if err != nil || amend.Inputs != run.Inputs || !history.HasWords(command.Note, step.Reason) {
			return journal.Run{}, cmp.Or(err, outdated)
		}
	}
	if run.GuardsCorrections() && amend.Inputs != run.Inputs {
		correction.Worsens, err = l.worsens(ctx, run, d, amend.Outline, phase)
		if err != nil {
			return journal.Run{}, err
		}
	}
	command.Step, command.Amend = nil, &amend
	return decide(ctx, &d, command)
}

// worsens reports whether another date for the step that begins a phase gives any phase a worse decision.
func (l *Local) worsens(ctx context.Context, run journal.Run, d draft, dated journal.Outline, phase int) (bool, error) {
	forecast, err := l.forecastForGate(ctx, run, d, dated, phase)
	for i := 0; err == nil && i < len(run.Phases); i++ {
		was := cmp.Or(run.DecisionOf(i), report.Go)
		if was.Worse(forecast.DecisionOf(i)) != was {
			return true, nil
		}
	}
	return false, err
}

// checkInputs refuses a request that names other inputs than the run has.
func checkInputs(run journal.Run, named *journal.Inputs) error {
	if named != nil && !named.Names(run.Inputs) {
		return fault.Refusedf("run %s no longer has the inputs that the request names", run.Name).
			WithFix("read its report again")
	}
	return nil
}

// checkSeal refuses a reversible step or a correction that names a seal which the run does not have.
// That of an irreversible step is for the gate to check.
func checkSeal(run journal.Run, request StepRequest) error {
	phase, _ := run.Find(request.Step)
	ungated := request.Correct || phase == run.Saved+1 && !run.Phases[phase].Irreversible
	if ungated && request.Approval != "" && request.Approval != run.Approval {
		return fault.Refusedf("run %s does not have the seal that the request names", run.Name).
			WithFix("read its report again; only the one before an irreversible step has a seal")
	}
	return nil
}

// stepAsPerformed saves a real rollover's next step, and moves it to the date on which it was performed.
func (l *Local) stepAsPerformed(
	ctx context.Context, run journal.Run, command journal.Command, decide decider,
) (journal.Run, error) {
	step := command.Step
	d, err := l.savedDraft(ctx, run.Inputs)
	if err != nil {
		return journal.Run{}, err
	}
	planned := d.plan
	d.plan = withDates(planned, map[string]time.Time{step.ID: step.PerformedAt})
	if d.plan.Steps[run.Saved].At == planned.Steps[run.Saved].At {
		return decide(ctx, nil, command)
	}
	if err := checkDate(d.plan, run.Saved); err != nil {
		return journal.Run{}, err
	}
	dated, err := l.outline(ctx, d.forRun(run), run.Seed)
	if err != nil {
		return journal.Run{}, err
	}
	step.Dated = &dated
	if saved, err := decide(ctx, &d, command); !errors.Is(err, journal.ErrNoForecast) {
		return saved, err
	}
	forecast, err := l.forecastForGate(ctx, run, d, dated, run.Saved+1)
	if err == nil {
		step.FoundOnDate, err = orUnchecked(l.foundIn(ctx, run, forecast))
	}
	if err != nil {
		return journal.Run{}, err
	}
	step.Forecast = forecast.Name
	return decide(ctx, &d, command)
}

// forecastForGate is forecast for an irreversible step, which is refused if that stalls.
func (l *Local) forecastForGate(
	ctx context.Context, run journal.Run, d draft, outline journal.Outline, phase int,
) (journal.Run, error) {
	forecast, err := l.forecast(ctx, run, d, outline, phase)
	if errors.Is(err, ErrStalled) {
		err = fault.Refusedf("the step %s is irreversible, and the forecast for the date on which it was performed "+
			"is not complete", run.Phases[phase].Step).
			WithFix("wait until `rollcall report %s` shows it complete, and ask again", display.Argument(forecast.Name))
	}
	return forecast, err
}

// forecast is rehearseAside for the sake of the step that begins a phase, which the gate may yet refuse.
func (l *Local) forecast(
	ctx context.Context, run journal.Run, d draft, outline journal.Outline, phase int,
) (journal.Run, error) {
	step := d.plan.Steps[phase-1]
	return l.rehearseAside(ctx, run, d, outline, phase-1, step.ID+" on "+display.Time(d.plan.Time(step.At)))
}

// rehearseAside takes a draft to its end, in a branch that shares a run's first steps. The run stays as it is.
func (l *Local) rehearseAside(
	ctx context.Context, run journal.Run, d draft, outline journal.Outline, shared int, note string,
) (journal.Run, error) {
	if err := l.checkNoUpgrade(ctx); err != nil {
		return run, err
	}
	name := l.forecastName(ctx, run, shared, outline.Inputs)
	branch, err := l.write(aside(ctx), d, journal.Command{
		Run: name, Note: note,
		Branch: &journal.Branch{
			// A rehearsal's is a background run, so that they are deleted together.
			Register: journal.Register{Outline: outline, Target: len(outline.Phases) - 1, Background: !run.Actual},
			Parent:   run.Name, ParentInputs: run.Inputs, Shared: shared,
		},
	})
	if err != nil {
		return branch, err
	}
	branch, err = Await(ctx, l, branch, Wait{Patience: Patience})
	if err == nil && branch.Inputs != outline.Inputs {
		err = fault.Refusedf("run %s, which is the forecast, has just been amended", name).WithFix("ask again")
	}
	return branch, err
}

// forecastName is the same for the same forecast, but passes over a branch that somebody has amended.
func (l *Local) forecastName(ctx context.Context, run journal.Run, shared int, inputs journal.Inputs) string {
	for key := fmt.Append(nil, run.Name, shared, inputs); ; key = append(key, '+') {
		name := fmt.Sprintf("%.40s-forecast-%.8s", run.Name, journal.Hash(key))
		if branch, err := l.store.Run(ctx, name); err != nil || branch.Inputs == inputs {
			return name
		}
	}
}
