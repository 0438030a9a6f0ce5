package journal

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// amend takes effect only at the position against which it was checked, so
// an amendment and a step that race never both build on the same state.
func (l *Ledger) amend(b *runRecord, c Command) error {
	request := *c.Amend
	if request.After != b.Position() {
		return ErrStale
	}
	approvers, unapproved := b.correctors(c)
	err := cmp.Or(b.checkKeeps(request.Outline, b.Saved), b.checkLoss(c), checkUngated(c), b.checkCorrection(request),
		unapproved)
	if err != nil {
		return err
	}
	if request.Inputs != b.Inputs {
		l.recallSetbacks(b, c)
		b.noteShown(c)
		b.amend(c, approvers)
	} else if c.Format >= formatKeptWords && b.Actual && !b.hasWords(c.Note, request.Reason) {
		b.append(c.At, c.wordedAmendment())
	}
	// Even an amendment that changed nothing is remembered: a late repeat of it could.
	l.changed(b, c)
	return nil
}

// wordedAmendment is the entry of an amendment that brings only its words.
func (c Command) wordedAmendment() Entry {
	return Entry{Kind: KindAmend, Actor: c.Actor, Note: c.Note, Reason: c.Amend.Reason}
}

func (b *runRecord) amend(c Command, approvers []string) {
	request := *c.Amend
	entry := c.wordedAmendment()
	entry.Loosens, entry.Changes = request.Loosens, request.Changes
	if c.Format >= formatRoutine && b.Actual {
		entry.Routine, entry.NotRoutine = request.Routine, request.NotRoutine
	}
	if request.Model != b.Model {
		entry.Kind = KindModelChange
		b.recallTerms(c)
	}
	if corrects := request.Corrects; corrects != nil {
		entry.Kind, entry.Step = KindCorrection, corrects.Step
		entry.PerformedAt, entry.Approvers = corrects.PerformedAt.UTC(), approvers
	}
	b.PromisedInstalls = b.PromisedInstalls || request.Promises
	b.Unassumed = b.Unassumed || request.Unassumes
	b.countLosses(c)
	b.setStakes(request.Stakes)
	// Such a go turns no phase by losing those in doubt, but it is no surer for that.
	if request.Left.Resolvers > 0 && (b.Promised || b.Guessed) {
		b.DroppedInDoubt = true
	}
	if c.Format >= formatSetbacks {
		b.rememberDecisions()
	}
	if c.Format >= formatLagByKey {
		b.Signals = standingOf(b.findings()) // An earlier format may have dropped a lag.
	}
	open := unsettled{AtStake: b.atStake(request.Outline, c.Format), Direct: c.Format >= formatRoutine}
	if setbacks := b.setbacksFor(c); len(setbacks) > 0 {
		open.Setbacks = withPhases(open.AtStake, setbacks)[len(open.AtStake):]
		open.Dates = b.datesBefore(request.Outline)
	}
	b.leaveDates(c, request.Outline)
	if c.Format >= formatOneMargin && request.Stakes != nil {
		b.reviseUnsettled(func(u *unsettled) { u.UsersBefore = nil }) // The stakes have taken them over.
	} else if c.Format < formatOneMargin && b.Actual && request.Users > b.Users {
		open.UsersBefore = new(b.Users)
	}
	b.changeInputs(c, request.Outline, entry)
	b.noteTimely(c)
	b.noteRoot(request)
	b.Forecasts = b.Actual && c.Format >= formatForecasts

	entry = b.Entries[len(b.Entries)-1]
	shown := report.Amendment{
		At: entry.SavedAt, Actor: c.Actor, Changes: slices.Concat(request.Loosens, request.Changes),
		Reason: request.Reason,
	}
	if c.Format >= formatTurns {
		shown.Entry = entry.Hash
		if !request.Exempt && open.matters() {
			open.Amendment = shown
			b.leaveUnsettled(c, open)
		}
	}
	if len(request.Loosens) > 0 {
		b.Amendments = append(slices.Clip(b.Amendments), shown)
	}
	if c.Format >= formatRoutine && b.Actual && (!entry.Routine || entry.Kind == KindModelChange) {
		b.listNotRoutine()
	}
	b.advance(c.At, c.Actor)
}

// recallTerms finds the TermsSince of a run whose steps did not yet set it: the last that gave a reason for a turn.
func (b *runRecord) recallTerms(c Command) {
	if c.Format < formatWholeSeals || !b.Actual || b.modelNumber() >= modelWholeResults {
		return
	}
	var turned bool
	for _, entry := range b.Entries {
		turned = turned || entry.Kind == KindTurn
		if phase, kept := b.Find(entry.Step); turned && entry.Kind == KindStep && kept && b.Phases[phase].Irreversible {
			b.TermsSince, turned = entry.Seq, false
		}
	}
}

func (b *runRecord) hasWords(note, reason string) bool {
	return History{Entries: b.Entries}.HasWords(note, reason)
}

// HasWords reports whether some entry has this note and this reason. Either may be empty.
func (h History) HasWords(note, reason string) bool {
	return slices.ContainsFunc(h.Entries, func(e Entry) bool {
		return (note == "" || e.Note == note) && (reason == "" || e.Reason == reason)
	})
}

// changeInputs adopts an outline, and saves the entry that says so.
func (b *runRecord) changeInputs(c Command, outline Outline, entry Entry) {
	before := b.state()
	if c.endsAlarmOf(b) {
		b.Alarm = ""
	}
	b.adopt(c.At, outline)
	b.noteFormerKeys(c, before.Phases)
	b.Origin.Past = min(b.Origin.Past, b.Saved) // The steps after those may no longer be the ones that were performed.
	b.Target, entry.Supersedes = b.carriedTarget(before), b.superseded(before, c.Format)
	b.appendEvidence(c, entry)
	b.revise(c)
}

// owesReason reports whether the amendment gives no reason, although it could.
func (a Amend) owesReason(format int) bool {
	return format >= formatReasons && strings.TrimSpace(a.Reason) == ""
}

// checkUngated demands a reason for taking an irreversible action out of the plan, and so out of the gate's sight.
func checkUngated(c Command) error {
	if len(c.Amend.Ungates) == 0 || !c.Amend.owesReason(c.Format) {
		return nil
	}
	return fault.Refusedf("the plan would no longer %s, and so the gate would not be asked about that",
		strings.Join(c.Amend.Ungates, " or ")).WithFix("to drop an irreversible action, write down why (--reason)")
}

// checkKeeps refuses an outline that rewrites any of the run's first steps.
func (b *runRecord) checkKeeps(outline Outline, steps int) error {
	same := func(a, b Phase) bool { return a.Step == b.Step && a.Irreversible == b.Irreversible }
	if steps < 0 || len(outline.Phases) <= steps ||
		!slices.EqualFunc(outline.Phases[:steps+1], b.Phases[:steps+1], same) {
		return fault.Refusedf("the plan changes steps that run %s has saved", b.Name).
			WithFix("branch from the first step that differs")
	}
	return nil
}

// carriedTarget finds the old target in the new plan. A rehearsal that was
// on its way to the end still is. One that had arrived stays where it is.
func (b *runRecord) carriedTarget(before Run) int {
	switch before.Target {
	case before.Saved:
		return b.Saved
	case len(before.Phases) - 1:
		return len(b.Phases) - 1
	}
	target, _ := b.Find(before.Phases[before.Target].Step)
	return max(target, b.Saved)
}
