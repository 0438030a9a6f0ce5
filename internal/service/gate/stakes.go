package gate

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// StakesOf returns what a real rollover's amendments have left to be judged. Those of log format 4 and earlier saved
// nothing of that, so they are compared once more. Unread lists the entries of those that this release cannot compare.
func (g Gate) StakesOf(ctx context.Context, run journal.Run) (stakes *journal.Stakes, unread []int, _ error) {
	stakes, err := g.Stakes(ctx, run.Name)
	if stakes != nil || err != nil {
		return stakes, nil, err
	}
	history, err := g.Journal(ctx, run.Name)
	stakes, steps := new(journal.Stakes), 0
	for i, entry := range history.Entries {
		switch {
		case entry.Kind == journal.KindStep && steps < run.Saved:
			steps++
			if run.Phases[steps].Irreversible {
				stakes, unread = stakes.AfterIrreversible(entry.Reason != ""), nil
			}
		case i > 0 && entry.Population != history.Entries[i-1].Population:
			c := Change{From: history.Entries[i-1].Inputs, To: entry.Inputs, Steps: steps}
			if err := g.recallChange(ctx, run, c, stakes); fault.IsFinal(err) {
				unread = append(unread, entry.Seq)
			} else if err != nil {
				return nil, nil, err
			}
		}
	}
	return stakes, unread, err
}

func (g Gate) recallChange(ctx context.Context, run journal.Run, c Change, stakes *journal.Stakes) error {
	saved := func(inputs journal.Inputs) func(uint64) (*population.Roster, error) {
		return func(seed uint64) (*population.Roster, error) {
			inputs.Seed = seed
			_, roster, err := g.Roster(ctx, inputs)
			return roster, err
		}
	}
	c.Before, c.After = saved(c.From), saved(c.To)
	own, err := c.Compare(ctx, run.Seed)
	if err == nil {
		_, err = g.addStakes(ctx, run, c, own, stakes)
	}
	return err
}

// addStakes adds those of a change on all of a run's seeds, given the difference on its own.
// It returns the last new install that its resolver's own evidence does not follow.
func (g Gate) addStakes(
	ctx context.Context, run journal.Run, c Change, own population.Difference, stakes *journal.Stakes,
) (lastInstall int64, err error) {
	for _, seed := range run.AllSeeds() {
		d := own
		if seed != run.Seed && own.MayDifferBySeed() {
			d, err = c.Compare(ctx, seed)
		}
		if err == nil {
			err = g.addFalls(ctx, stakes, d.Falls, seed)
		}
		if err != nil {
			return 0, err
		}
		stakes.Add(seed, d.Gained())
		c.From.Seed, c.To.Seed = seed, seed
		addInstall(stakes, journal.PastInstall{At: d.LastInstall, Steps: c.Steps, Inputs: c.From})
		addInstall(stakes, journal.PastInstall{At: d.LastSeenInstall, Steps: c.Steps, Inputs: c.To})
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
