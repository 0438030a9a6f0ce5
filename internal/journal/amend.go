package journal

import (
	"slices"

	"halvard.example/rollcall/internal/base/fault"
)

// amend takes effect only at the position against which it was checked, so
// an amendment and a step that race never both build on the same state.
func (l *Ledger) amend(b *book, c Command) error {
	request := *c.Amend
	if request.After != b.Position() {
		return ErrStale
	}
	if err := b.checkKeeps(request.Outline, b.Saved); err != nil {
		return err
	}
	if request.Inputs != b.Inputs {
		b.amend(c, request.Outline)
	}
	// Even an amendment that changed nothing is remembered: a late repeat of it could.
	l.changed(b, c)
	return nil
}

func (b *book) amend(c Command, outline Outline) {
	before := b.state()
	b.adopt(outline)
	b.Target = b.carriedTarget(before)
	kind := KindAmend
	if b.Model != before.Model {
		kind = KindModelChange
	}
	b.append(c.At, Entry{Kind: kind, Actor: c.Actor, Note: c.Note, Supersedes: b.superseded(before)})
	b.advance(c.At, c.Actor)
}

// checkKeeps refuses an outline that rewrites any of the run's first steps.
func (b *book) checkKeeps(outline Outline, steps int) error {
	same := func(a, b Phase) bool { return a.Step == b.Step && a.Irreversible == b.Irreversible }
	if steps < 0 || len(outline.Phases) <= steps || !slices.EqualFunc(outline.Phases[:steps+1], b.Phases[:steps+1], same) {
		return fault.Refusedf("the plan changes steps that run %s has saved", b.Name).
			WithFix("branch from the first step that differs")
	}
	return nil
}

// carriedTarget finds the old target in the new plan. A rehearsal that was
// on its way to the end still is. One that had arrived stays where it is.
func (b *book) carriedTarget(before Run) int {
	switch before.Target {
	case before.Saved:
		return b.Saved
	case len(before.Phases) - 1:
		return len(b.Phases) - 1
	}
	target, _ := b.Find(before.Phases[before.Target].Step)
	return max(target, b.Saved)
}

// superseded lists the entries that the change from before has made obsolete.
// A safe point whose step was taken is history, and stays in force.
func (b *book) superseded(before Run) []int {
	var entries []int
	for i, phase := range before.Phases[:b.Saved+1] {
		if phase.Seal != nil && b.Phases[i].Seal == nil {
			entries = append(entries, b.latest(KindReport, phase.Step).Seq)
		}
	}
	if b.Saved+1 < len(before.Phases) && before.Complete() {
		guarded := before.Phases[b.Saved+1]
		stands := b.Complete() && b.next().Irreversible && b.next().Step == guarded.Step
		if guarded.Irreversible && !stands {
			entries = append(entries, b.latest(KindSafePoint, guarded.Step).Seq)
		}
	}
	slices.Sort(entries)
	return entries
}
