package service

import (
	"context"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/journal/jobs"
	"halvard.example/rollcall/internal/population"
)

const promisedInstalls = "promised installs up to %s, which nobody has seen carried out"

// addMissedPromises marks the installs that were still to come when they entered a real rollover, since its last
// irreversible step. An earlier release may have saved them without the mark, or a wrong date made them look past.
func (l *Local) addMissedPromises(ctx context.Context, run journal.Run, latest draft, amend *journal.Amend) error {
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
		date, err := l.promiseOf(ctx, run, journal.Position{Inputs: before.Inputs, Saved: steps}, entry.Inputs, latest)
		if err != nil && !savesNothing(err) {
			return err
		}
		// What this release cannot read must not keep the run from being carried over.
		found.add(err != nil, "may have promised installs in entry %d, whose population cannot be compared", entry.Seq)
		found.add(date != "", promisedInstalls, date)
	}
	amend.Promises, amend.Loosens = amend.Promises || len(found) > 0, append(amend.Loosens, found...)
	return nil
}

// promiseOf returns the date of the last install that new inputs brought to a run, if that was still to come.
func (l *Local) promiseOf(
	ctx context.Context, run journal.Run, at journal.Position, next journal.Inputs, latest draft,
) (date string, err error) {
	c := change{latest: latest, steps: at.Saved}
	c.before, err = l.savedDraft(ctx, at.Inputs)
	if err == nil {
		c.after, err = l.savedDraft(ctx, next)
	}
	if err != nil {
		return "", err
	}
	difference, promised, err := l.compareOnSeeds(ctx, run, c)
	if err != nil || !promised {
		return "", err
	}
	return latest.plan.Date(difference.LastInstall), nil
}

// A change is an amendment that came after some steps. The latest draft shows which of its dates were wrong.
type change struct {
	before, after, latest draft
	steps                 int
}

// performed returns the date of the last of those steps, or zero.
func (c change) performed() int64 {
	if c.steps == 0 {
		return 0
	}
	return min(c.before.plan.Steps[c.steps-1].At, c.latest.plan.Steps[c.steps-1].At)
}

// compareOnSeeds returns a change's difference on a run's own seed. For a real rollover, its last install is that of
// any seed, and promised is set if one was still to come.
func (l *Local) compareOnSeeds(
	ctx context.Context, run journal.Run, c change,
) (own population.Difference, promised bool, err error) {
	own, promised, err = l.compareOn(ctx, c, run.Seed)
	if err != nil || !run.Actual || !own.MayInstall() {
		return own, promised, err
	}
	for _, seed := range run.OtherSeeds() {
		other, promises, err := l.compareOn(ctx, c, seed)
		if err != nil {
			return own, false, err
		}
		own.LastInstall, promised = max(own.LastInstall, other.LastInstall), promised || promises
	}
	return own, promised, nil
}

// compareOn does so for one seed. An install was past if a step, or evidence that still stands, was no earlier.
func (l *Local) compareOn(ctx context.Context, c change, seed uint64) (_ population.Difference, promised bool, _ error) {
	earlier, later, err := l.rostersOf(ctx, c, seed)
	latest := later
	if err == nil && c.latest.manifest != c.after.manifest {
		latest, err = c.latest.roster(l.chunks(ctx, c.latest), seed)
	}
	if err != nil {
		return population.Difference{}, false, err
	}
	difference, err := population.CompareInHindsight(ctx, earlier, later, latest)
	if err != nil || difference.LastInstall <= c.performed() {
		return difference, false, err
	}
	since, err := earlier.ObservedAfter(ctx, difference.LastInstall-1, []*population.Roster{latest})
	return difference, since == nil, err
}

func (l *Local) rostersOf(ctx context.Context, c change, seed uint64) (earlier, later *population.Roster, err error) {
	earlier, err = c.before.roster(l.chunks(ctx, c.before), seed)
	if err == nil {
		later, err = c.after.roster(l.chunks(ctx, c.after), seed)
	}
	return earlier, later, err
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := saved.roster(jobs.Chunks(ctx, l.store), inputs.Seed)
	return saved, roster, err
}
