package journal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

func (l *Ledger) step(b *runRecord, c Command) error {
	request := *c.Step
	phase, known := b.Find(request.ID)
	switch next := b.next(); {
	case known && phase > 0 && phase <= b.Saved:
		return b.checkRepeat(c)
	case request.After != b.Position():
		return ErrStale
	case phase != b.Saved+1:
		return b.notNext(request.ID, next.Step, known)
	}
	if err := cmp.Or(b.checkRecord(c), b.checkGate(c)); err != nil {
		return err
	}
	entry := Entry{
		Actor: c.Actor, Note: c.Note, PerformedAt: request.PerformedAt.UTC(), Reason: request.Reason,
		Approvers: b.approversOf(c), // Another date is about to void the approvals.
	}
	if request.Dated != nil {
		if err := l.redate(b, c); err != nil {
			return err
		}
	} else if err := b.checkApprovals(c); err != nil {
		return err
	}
	if c.Format >= formatSetbacks && b.Actual {
		b.LastDecided = b.lastDecided() // The step drops its phase's forecast.
	}
	if !b.saveStep(c.At, entry) {
		return fault.Refusedf("the step %s is irreversible, and the report for %s is not complete",
			request.ID, b.Phases[b.Saved].Step).
			WithFix("%s, and ask again", b.howToComplete())
	}
	l.changed(b, c)
	return nil
}

// howToComplete says what brings the missing reports. A refused step does not wake a halted run.
func (b *runRecord) howToComplete() string {
	switch {
	case b.Halted == "":
		return "wait until `rollcall report` shows it complete"
	case b.Saved == 0:
		return fmt.Sprintf("the run has stopped (%s), so resume it with the `rollcall rehearse` that began it",
			b.Halted)
	}
	return fmt.Sprintf("the run has stopped (%s), so resume it with `rollcall step %s %s`",
		b.Halted, display.Argument(b.Name), display.Argument(b.Phases[b.Saved].Step))
}

func (b *runRecord) notNext(asked, next string, known bool) error {
	err := fault.Refusedf("%s is not the next step of run %s", input.Quote(asked), b.Name)
	if !known {
		err = fault.Refusedf("the plan of run %s has no step %s", b.Name, input.Quote(asked))
	}
	if next == "" {
		return err.WithFix("all its steps are saved")
	}
	return err.WithFix("the next step is %s", next)
}

// checkRepeat refuses a saved step that comes again with other particulars, since
// its operator would believe them corrected. In a rehearsal, a note is only a remark.
func (b *runRecord) checkRepeat(c Command) error {
	var differs string
	saved := b.savedStep(c.Step.ID)
	switch {
	case !c.Step.PerformedAt.IsZero() && !c.Step.PerformedAt.Equal(saved.PerformedAt):
		differs = "date"
	case b.Actual && c.Note != "" && c.Note != saved.Note:
		differs = "note"
	case b.Actual && c.Step.Reason != "" && c.Step.Reason != saved.Reason:
		differs = "reason"
	default:
		return nil
	}
	fix := fmt.Sprintf("see entry %d of `rollcall journal`", saved.Seq)
	if b.Actual && differs == "date" {
		fix += "; if that date is wrong, add --correct and --reason"
	}
	return fault.Refusedf("the step %s was saved on %s with another %s, and history is never rewritten",
		saved.Step, display.Time(saved.SavedAt), differs).WithFix("%s", fix)
}

// checkRecord asks of a step what the record of an actual rollover must hold.
func (b *runRecord) checkRecord(c Command) error {
	if b.Actual && (c.Step.PerformedAt.IsZero() || strings.TrimSpace(c.Note) == "") {
		return fault.BadInputf("run %s is the record of an actual rollover", b.Name).
			WithFix("say when the step was performed and add a note (--performed and --note)")
	}
	return nil
}

// ErrNoForecast refuses an irreversible step on another date than planned, whose Step names no Forecast.
var ErrNoForecast = fault.Refusedf(
	"the step is irreversible, and nothing has been forecast for the date on which it was performed")

// redate moves the next step to the date on which it was performed. That changes the current phase and
// all later ones, so an irreversible step must bring their reports with it, and pass the gate on those too.
func (l *Ledger) redate(b *runRecord, c Command) error {
	request := *c.Step
	if err := b.checkKeeps(*request.Dated, b.Saved+1); err != nil {
		return err
	}
	moved := Entry{Kind: KindDate, Step: request.ID, Actor: c.Actor, PerformedAt: request.PerformedAt.UTC()}
	if !b.next().Irreversible {
		b.leaveDates(c, *request.Dated)
		b.changeInputs(c, *request.Dated, moved)
		return nil
	}
	if !b.Complete() {
		return nil // saveStep refuses it.
	}
	forecast := l.run(request.Forecast)
	if forecast == nil || forecast.Alarm != "" || forecast.Inputs != request.Dated.Inputs ||
		forecast.FirstUnsealed() < len(forecast.Phases) {
		return ErrNoForecast
	}
	if forecast.AwaitsSeeds() || !slices.Equal(forecast.OtherSeeds(), b.OtherSeeds()) {
		return ErrNoForecast
	}
	if err := cmp.Or(demandReason(request, b.obstacleOnDate(forecast.Run)), b.checkApprovals(c)); err != nil {
		return err
	}
	b.changeInputs(c, *request.Dated, moved)
	for i, phase := range forecast.Phases {
		if b.Awaits(i) {
			sealed := forecast.latest(KindReport, phase.Step)
			sealed.Parent = forecast.Name
			b.sealPhase(c.At, i, sealed)
		}
	}
	for i, s := range forecast.Seeds {
		b.enterSeed(c, i, s.Phases)
	}
	if c.Format >= formatSetbacks {
		b.settle(c.At) // The step answers for what has turned on its date.
	}
	return nil
}
