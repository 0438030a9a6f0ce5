package service

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// A change is an amendment of a run's population.
type change struct {
	before, after draft
	from, to      journal.Inputs
	// steps counts those that were saved before it.
	steps int
}

// stakesOf returns what a real rollover's amendments have left to be judged. Those of log format 4 and earlier saved
// nothing of that, so they are compared once more. Unread lists the entries of those that this release cannot compare.
func (l *Local) stakesOf(ctx context.Context, run journal.Run) (stakes *journal.Stakes, unread []int, _ error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return nil, nil, err
	}
	stakes, err = ledger.Stakes(run.Name)
	if stakes != nil || err != nil {
		return stakes, nil, err
	}
	history, err := ledger.History(run.Name)
	stakes, steps := new(journal.Stakes), 0
	for i, entry := range history.Entries {
		switch {
		case entry.Kind == journal.KindStep && steps < run.Saved:
			steps++
			if run.Phases[steps].Irreversible {
				stakes, unread = stakes.AfterIrreversible(entry.Reason), nil
			}
		case i > 0 && entry.Population != history.Entries[i-1].Population:
			c := change{from: history.Entries[i-1].Inputs, to: entry.Inputs, steps: steps}
			if err := l.recallChange(ctx, run, c, stakes); savesNothing(err) {
				unread = append(unread, entry.Seq)
			} else if err != nil {
				return nil, nil, err
			}
		}
	}
	return stakes, unread, err
}

func (l *Local) recallChange(ctx context.Context, run journal.Run, c change, stakes *journal.Stakes) (err error) {
	c.before, err = l.savedDraft(ctx, c.from)
	if err != nil {
		return err
	}
	c.after, err = l.savedDraft(ctx, c.to)
	if err != nil {
		return err
	}
	own, err := l.compare(ctx, c, run.Seed)
	if err == nil {
		_, err = l.addStakes(ctx, run, c, own, stakes)
	}
	return err
}

// addStakes adds those of a change on all of a run's seeds, given the difference on its own.
// It returns the last new install that its resolver's own evidence does not follow.
func (l *Local) addStakes(
	ctx context.Context, run journal.Run, c change, own population.Difference, stakes *journal.Stakes,
) (lastInstall int64, err error) {
	for _, seed := range run.AllSeeds() {
		d := own
		if seed != run.Seed && own.MayDifferBySeed() {
			d, err = l.compare(ctx, c, seed)
		}
		if err == nil {
			err = l.addFalls(ctx, stakes, d.Falls, seed)
		}
		if err != nil {
			return 0, err
		}
		c.from.Seed, c.to.Seed = seed, seed
		addInstall(stakes, journal.PastInstall{At: d.LastInstall, Steps: c.steps, Inputs: c.from})
		addInstall(stakes, journal.PastInstall{At: d.LastSeenInstall, Steps: c.steps, Inputs: c.to})
		lastInstall = max(lastInstall, d.LastInstall)
	}
	return lastInstall, nil
}

// addInstall leaves out an install that is past whenever an earlier amendment's is.
func addInstall(stakes *journal.Stakes, install journal.PastInstall) {
	covers := func(p journal.PastInstall) bool { return p.Inputs.Seed == install.Inputs.Seed && p.At >= install.At }
	if install.At > 0 && !slices.ContainsFunc(stakes.Installs, covers) {
		stakes.Installs = append(stakes.Installs, install)
	}
}

func (l *Local) compare(ctx context.Context, c change, seed uint64) (none population.Difference, _ error) {
	if c.from.Population == c.to.Population {
		return none, nil
	}
	before, err := l.roster(ctx, c.before, seed)
	if err != nil {
		return none, err
	}
	after, err := l.roster(ctx, c.after, seed)
	if err != nil {
		return none, err
	}
	return population.Compare(ctx, before, after)
}

func (l *Local) savedRoster(ctx context.Context, inputs journal.Inputs) (draft, *population.Roster, error) {
	saved, err := l.savedDraft(ctx, inputs)
	if err != nil {
		return saved, nil, err
	}
	roster, err := l.roster(ctx, saved, inputs.Seed)
	return saved, roster, err
}
