package journal

import (
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/report"
)

func (l *Ledger) step(b *book, c Command) error {
	request := *c.Step
	phase, known := b.Find(request.ID)
	switch next := b.next(); {
	case known && phase > 0 && phase <= b.Saved:
		return nil
	case request.After != b.Position():
		return ErrStale
	case phase != b.Saved+1:
		return b.notNext(request.ID, next.Step, known)
	}
	if err := b.checkRecord(request, c.Note); err != nil {
		return err
	}
	if !b.saveStep(c.At, Entry{Actor: c.Actor, Note: c.Note, PerformedAt: request.PerformedAt.UTC(), Reason: request.Reason}) {
		return fault.Refusedf("the step %s is irreversible, and the report for %s is not complete",
			request.ID, b.Phases[b.Saved].Step).
			WithFix("wait until `rollcall report` shows it complete, and ask again")
	}
	l.changed(b, c)
	return nil
}

func (b *book) notNext(asked, next string, known bool) error {
	err := fault.Refusedf("%s is not the next step of run %s", input.Quote(asked), b.Name)
	if !known {
		err = fault.Refusedf("the plan of run %s has no step %s", b.Name, input.Quote(asked))
	}
	if next == "" {
		return err.WithFix("all its steps are saved")
	}
	return err.WithFix("the next step is %s", next)
}

// checkRecord asks of a step what the record of an actual rollover must hold.
func (b *book) checkRecord(request Step, note string) error {
	if !b.Actual {
		return nil
	}
	if request.PerformedAt.IsZero() || strings.TrimSpace(note) == "" {
		return fault.BadInputf("run %s is the record of an actual rollover", b.Name).
			WithFix("say when the step was performed and add a note (--performed and --note)")
	}
	current := b.Phases[b.Saved]
	needsReason := b.next().Irreversible && b.Complete() && current.Seal.Decision != report.Go
	if needsReason && strings.TrimSpace(request.Reason) == "" {
		return fault.Refusedf("the step %s is irreversible, and the decision for %s is %s",
			request.ID, current.Step, current.Seal.Decision).
			WithFix("to go on all the same, write down why (--reason)")
	}
	return nil
}
