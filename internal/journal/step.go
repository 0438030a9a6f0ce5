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
	err := b.checkRecord(c)
	if err == nil && request.Dated != nil {
		err = b.checkKeeps(*request.Dated, b.Saved+1)
	}
	entry := Entry{Actor: c.Actor, Note: c.Note, PerformedAt: request.PerformedAt.UTC(), Reason: request.Reason}
	var forecast *runRecord
	if err == nil && b.next().Irreversible {
		forecast, entry.Approvers, err = l.admit(b, c)
	}
	if err != nil {
		return err
	}
	if request.Dated != nil {
		b.redate(c, forecast)
	}
	if c.Format >= formatSetbacks && b.Actual {
		b.rememberDecisions() // The step drops its phase's forecast.
	}
	stakes, irreversible := b.Stakes, b.next().Irreversible
	thin := cmp.Or(request.Thin, request.FoundOnDate.Thin)
	answered := thin != nil
	b.Amendments = b.withEasings(thin)
	b.saveStep(c.At, entry)
	if c.Format >= formatOneMargin && irreversible {
		b.setStakes(stakes.AfterIrreversible(answered))
	}
	if answered || len(request.Loosened)+len(request.FoundOnDate.Loosened) > 0 {
		b.TermsSince = len(b.Entries)
	}
	l.changed(b, c)
	return nil
}

// admit decides on an irreversible step. The forecast is nil if the step keeps its planned date.
func (l *Ledger) admit(b *runRecord, c Command) (forecast *runRecord, approvers []string, err error) {
	if !b.Complete() {
		if b.Actual && c.Format >= formatSetbacks && c.Format < formatWholeSeals {
			b.rememberDecisions() // Their refusal leaves this trace, which later entries may show.
		}
		return nil, nil, fault.Refusedf("the step %s is irreversible, and the report for %s is not complete",
			c.Step.ID, b.Phases[b.Saved].Step).
			WithFix("%s, and ask again", b.howToComplete())
	}
	if err := b.checkSeal(c); err != nil {
		return nil, nil, err
	}
	if dated := c.Step.Dated; dated != nil {
		forecast = l.run(c.Step.Forecast)
		if forecast == nil || forecast.Alarm != "" || forecast.Inputs != dated.Inputs ||
			forecast.FirstUnsealed() < len(forecast.Phases) ||
			forecast.AwaitsSeeds() || !slices.Equal(forecast.OtherSeeds(), b.OtherSeeds()) {
			return nil, nil, ErrNoForecast
		}
	}
	approvers, err = b.checkGate(c, forecast)
	return forecast, approvers, err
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
// all later ones, so an irreversible step must bring their reports with it.
func (b *runRecord) redate(c Command, forecast *runRecord) {
	request := *c.Step
	moved := Entry{Kind: KindDate, Step: request.ID, Actor: c.Actor, PerformedAt: request.PerformedAt.UTC()}
	if forecast == nil {
		b.leaveDates(c, *request.Dated)
		b.changeInputs(c, *request.Dated, moved)
		return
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
}
