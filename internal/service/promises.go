package service

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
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
	// The amendments are taken from the last to the first, so that those which follow each are at hand.
	var found phrases
	c := change{[]draft{latest}, run.Saved}
	for i, entry := range slices.Backward(history.Entries) {
		if entry.Kind == journal.KindStep {
			c.steps--
		}
		if i == 0 || c.steps < run.LastIrreversible() {
			break
		}
		before := history.Entries[i-1]
		if entry.Population == before.Population {
			continue
		}
		date, err := l.promiseOf(ctx, run, &c, before.Inputs, entry.Inputs)
		if err != nil && !savesNothing(err) {
			return err
		}
		// What this release cannot read must not keep the run from being carried over.
		found.add(err != nil, "may have promised installs in entry %d, whose population cannot be compared", entry.Seq)
		found.add(date != "", promisedInstalls, date)
	}
	slices.Reverse(found)
	amend.Promises, amend.Loosens = amend.Promises || len(found) > 0, append(amend.Loosens, found...)
	return nil
}

// promiseOf returns the date of the last install that an amendment brought, if that was still to come.
// The change has the drafts that followed, and gains the amendment's own.
func (l *Local) promiseOf(
	ctx context.Context, run journal.Run, later *change, from, to journal.Inputs,
) (date string, _ error) {
	before, err := l.savedDraft(ctx, from)
	if err != nil {
		return "", err
	}
	after, err := l.savedDraft(ctx, to)
	if err != nil {
		return "", err
	}
	c := change{slices.Concat([]draft{before, after}, later.drafts), later.steps}
	difference, promised, err := l.compareOnSeeds(ctx, run, c)
	if err != nil {
		return "", err
	}
	later.drafts = c.drafts[1:]
	if promised {
		date = before.plan.Date(difference.LastInstall)
	}
	return date, nil
}

// A change is an amendment that came after some steps. Its drafts are the one before it, its own, and those that have
// followed, which show which of its dates were wrong.
type change struct {
	drafts []draft
	steps  int
}

// performed returns the date of the last of those steps, or zero.
func (c change) performed() int64 {
	if c.steps == 0 {
		return 0
	}
	return min(c.drafts[0].plan.Steps[c.steps-1].At, c.drafts[len(c.drafts)-1].plan.Steps[c.steps-1].At)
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
func (l *Local) compareOn(ctx context.Context, c change, seed uint64) (population.Difference, bool, error) {
	rosters, err := l.rostersOf(ctx, c.drafts, seed)
	if err != nil {
		return population.Difference{}, false, err
	}
	difference, err := population.Compare(ctx, rosters[0], rosters[1], rosters[2:]...)
	if err != nil || difference.LastInstall <= c.performed() {
		return difference, false, err
	}
	past, err := rosters[0].ObservedSince(ctx, difference.LastInstall, rosters[1:])
	return difference, !past, err
}

func (l *Local) rostersOf(ctx context.Context, drafts []draft, seed uint64) (rosters []*population.Roster, _ error) {
	for _, d := range drafts {
		roster, err := l.roster(ctx, d, seed)
		if err != nil {
			return nil, err
		}
		rosters = append(rosters, roster)
	}
	return rosters, nil
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := l.roster(ctx, saved, inputs.Seed)
	return saved, roster, err
}
