package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
)

const promisedInstalls = "promised installs up to %s, which nobody has seen carried out"

// missedPromises words the installs that were still to come when they entered a real rollover, since its
// last irreversible step. An earlier release may have saved them without the mark.
func (l *Local) missedPromises(ctx context.Context, run journal.Run) (found phrases, _ error) {
	history, err := l.Journal(ctx, run.Name)
	if err != nil {
		return nil, err
	}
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
		date, err := l.lastPromise(ctx, journal.Position{Inputs: before.Inputs, Saved: steps}, entry.Inputs)
		if err != nil && !savesNothing(err) {
			return nil, err
		}
		// What this release cannot read must not keep the run from being carried over.
		found.add(err != nil, "may have promised installs in entry %d, whose population cannot be compared", entry.Seq)
		found.add(date != "", promisedInstalls, date)
	}
	return found, nil
}

// lastPromise returns the date of the last install that new inputs brought, if that was still to come.
func (l *Local) lastPromise(ctx context.Context, at journal.Position, next journal.Inputs) (date string, _ error) {
	before, earlier, err := l.savedRoster(ctx, at.Inputs)
	if err != nil {
		return "", err
	}
	_, later, err := l.savedRoster(ctx, next)
	if err != nil {
		return "", err
	}
	difference, err := population.Compare(ctx, earlier, later)
	if err != nil {
		return "", err
	}
	present, _, err := presentOf(before, earlier, at.Saved)
	if err != nil || difference.LastInstall <= max(present, 0) {
		return "", err
	}
	return before.plan.Date(difference.LastInstall), nil
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := saved.roster(jobs.Chunks(ctx, l.store), inputs.Seed)
	return saved, roster, err
}

// presentOf returns a real rollover's latest date performed or observed, and that of its last saved step.
func presentOf(saved draft, roster *population.Roster, steps int) (present, performed int64, err error) {
	present, err = roster.LastObserved()
	if steps > 0 {
		performed = saved.plan.Steps[steps-1].At
		present = max(present, performed)
	}
	return present, performed, err
}
