package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/plan"
)

const promisedInstalls = "promised installs up to %s, which nobody has seen carried out"

// addMissedPromises marks the installs that were still to come when they entered a real rollover, since its last
// irreversible step. An earlier release may have saved them without the mark, or a wrong date made them look past.
func (l *Local) addMissedPromises(ctx context.Context, run journal.Run, p *plan.Plan, amend *journal.Amend) error {
	if run.PromisedInstalls {
		return nil
	}
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return err
	}
	var found phrases
	since := run.Saved
	for since > 0 && !run.Phases[since].Irreversible {
		since--
	}
	steps := 0
	for i, entry := range history.Entries[1:] {
		before := history.Entries[i]
		if entry.Kind == journal.KindStep {
			steps++
		}
		if steps < since || entry.Population == before.Population {
			continue
		}
		last, then, err := l.installsOf(ctx, run, journal.Position{Inputs: before.Inputs, Saved: steps}, entry.Inputs)
		if err != nil && !savesNothing(err) {
			return err
		}
		// What this release cannot read must not keep the run from being carried over.
		found.add(err != nil, "may have promised installs in entry %d, whose population cannot be compared", entry.Seq)
		found.add(err == nil && then.asCorrected(p, amend.Outline).precedes(last), promisedInstalls, p.Date(last))
	}
	amend.Promises, amend.Loosens = amend.Promises || len(found) > 0, append(amend.Loosens, found...)
	return nil
}

// installsOf returns the last install that new inputs brought to a run, and how far the run had come by then.
func (l *Local) installsOf(
	ctx context.Context, run journal.Run, at journal.Position, next journal.Inputs,
) (last int64, then progress, _ error) {
	before, earlier, err := l.savedRoster(ctx, at.Inputs)
	if err != nil {
		return 0, then, err
	}
	after, later, err := l.savedRoster(ctx, next)
	if err != nil {
		return 0, then, err
	}
	difference, err := population.Compare(ctx, earlier, later)
	if err == nil {
		last, err = l.lastInstall(ctx, run, before, after, difference)
	}
	if err == nil {
		then, err = progressOf(before.plan, earlier, at.Saved)
	}
	return last, then, err
}

// lastInstall returns the LastInstall between two drafts on any of a run's seeds, given their difference on its own.
func (l *Local) lastInstall(
	ctx context.Context, run journal.Run, before, after draft, own population.Difference,
) (int64, error) {
	last := own.LastInstall
	if !own.MayInstall() {
		return last, nil
	}
	for _, seed := range run.OtherSeeds() {
		earlier, err := before.roster(l.chunks(ctx, before), seed)
		if err != nil {
			return 0, err
		}
		later, err := after.roster(l.chunks(ctx, after), seed)
		if err != nil {
			return 0, err
		}
		difference, err := population.Compare(ctx, earlier, later)
		if err != nil {
			return 0, err
		}
		last = max(last, difference.LastInstall)
	}
	return last, nil
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := saved.roster(jobs.Chunks(ctx, l.store), inputs.Seed)
	return saved, roster, err
}

// progress is how far a real rollover has come: its saved steps, the date of the last, and that of its latest evidence.
type progress struct {
	steps               int
	performed, observed int64
}

func progressOf(p *plan.Plan, roster *population.Roster, steps int) (progress, error) {
	observed, err := roster.LastObserved()
	return progress{steps, performedBy(p, steps), observed}, err
}

func performedBy(p *plan.Plan, steps int) int64 {
	if steps == 0 {
		return 0
	}
	return p.Steps[steps-1].At
}

func (then progress) present() int64 {
	if then.steps == 0 {
		return then.observed
	}
	return max(then.observed, then.performed)
}

// precedes reports whether an install is still to come.
func (then progress) precedes(install int64) bool { return install > max(then.present(), 0) }

// asCorrected lowers the dates that later inputs have taken back.
func (then progress) asCorrected(p *plan.Plan, outline journal.Outline) progress {
	observed := outline.LastObserved.Unix() - p.Start.Unix()
	return progress{then.steps, min(then.performed, performedBy(p, then.steps)), min(then.observed, observed)}
}
