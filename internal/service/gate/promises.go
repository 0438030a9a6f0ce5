package gate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// MarkPromises gives an amendment of a real rollover its stakes, and marks it if some install was still to come when
// it entered the record. That may be one of its own, or one that looked past by a date which it corrects.
func (g Gate) MarkPromises(
	ctx context.Context, run journal.Run, c Change, own population.Difference, amend *journal.Amend,
) error {
	stakes, unread, err := g.StakesOf(ctx, run)
	if err != nil {
		return err
	}
	lastInstall, err := g.addStakes(ctx, run, c, own, stakes)
	if err != nil {
		return err
	}
	promised, err := g.outrunsSteps(ctx, run, c, lastInstall)
	r := review{
		Gate: g, Change: c, takesBack: own.TakenBack, lastObserved: amend.LastObserved,
		rosters: map[uint64]*population.Roster{},
	}
	for i := range slices.Backward(stakes.Installs) {
		if promised || err != nil {
			break
		}
		lastInstall = stakes.Installs[i].At
		promised, err = r.isPromise(ctx, &stakes.Installs[i])
	}
	var found []string
	for _, seq := range unread { // What this release cannot read must not keep the run from being carried over.
		const words = "may have promised installs in entry %d, whose population cannot be compared"
		found = append(found, fmt.Sprintf(words, seq))
	}
	if promised {
		found = append(found, "promised installs up to "+c.Plan.Date(lastInstall)+", which nobody has seen carried out")
	}
	amend.Promises, amend.Loosens = len(found) > 0, append(amend.Loosens, found...)
	if amend.Promises { // The mark lasts for as long as they would be kept.
		stakes.Installs = nil
	}
	amend.Stakes, stakes.MeanUsers = stakes, max(stakes.MeanUsers, run.MeanUsers())
	return err
}

// outrunsSteps reports whether an install follows the last saved step while evidence stands that came before its own
// date. Such evidence may yet be taken back, so only a step then shows that an install is past.
func (g Gate) outrunsSteps(ctx context.Context, run journal.Run, c Change, install int64) (bool, error) {
	performed := c.performed(run.Saved)
	if install <= performed {
		return false, nil
	}
	history, err := g.Journal(ctx, run.Name)
	drill := run.Saved > 0 && journal.IsAhead(c.Plan.Time(performed), history.Present(g.Now()))
	if drill || err != nil {
		return false, err
	}
	early, err := g.Foreseen(ctx, run)
	return early != nil, err
}

// A review holds past installs against the dates that stand after a change.
type review struct {
	Gate
	Change
	// takesBack is set if the change takes evidence back. No other can cost an install its witness.
	takesBack bool
	// lastObserved is the latest date of any evidence after the change, on any seed.
	lastObserved time.Time
	// rosters has the population after the change, by seed.
	rosters map[uint64]*population.Roster
}

// isPromise gives the install another witness, if it needs one and there is one.
func (r review) isPromise(ctx context.Context, install *journal.PastInstall) (_ bool, err error) {
	p, seed := r.Plan, install.Inputs.Seed
	if install.At <= r.performed(min(install.Steps, r.Steps)) || install.Witness != nil && !r.takesBack {
		return false, nil
	}
	if r.lastObserved.Before(p.Time(install.At)) {
		return true, nil
	}
	if r.rosters[seed] == nil {
		r.rosters[seed], err = r.After(seed)
		if err != nil {
			return false, err
		}
	}
	now := r.rosters[seed]
	if w := install.Witness; w != nil {
		stands, err := now.Upholds(population.Evidence{ID: w.ID, At: w.Date.Unix() - p.Start.Unix()}, install.At)
		if stands || err != nil {
			return false, err
		}
	}
	then := now
	if install.Inputs.Population != r.To.Population {
		_, then, err = r.Roster(ctx, install.Inputs)
		if err != nil {
			return false, err
		}
	}
	found, err := then.ObservedSince(ctx, install.At, now)
	if found != nil {
		install.Witness = &journal.Evidence{ID: found.ID, Date: p.Time(found.At)}
	}
	return found == nil, err
}
