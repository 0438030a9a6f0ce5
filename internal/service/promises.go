package service

import (
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// markPromises gives an amendment of a real rollover its stakes, and marks it if some install was still to come when
// it entered the record. That may be one of its own, or one that looked past by a date which it corrects.
func (l *Local) markPromises(
	ctx context.Context, run journal.Run, c change, own population.Difference, amend *journal.Amend,
) error {
	stakes, unread, err := l.stakesOf(ctx, run)
	if err != nil {
		return err
	}
	lastInstall, err := l.addStakes(ctx, run, c, own, stakes)
	if err != nil {
		return err
	}
	promised, err := l.outrunsSteps(ctx, run, c, lastInstall)
	r := review{
		Local: l, change: c, takesBack: own.TakenBack, lastObserved: amend.LastObserved,
		rosters: map[uint64]*population.Roster{},
	}
	for i := range slices.Backward(stakes.Installs) {
		if promised || err != nil {
			break
		}
		lastInstall = stakes.Installs[i].At
		promised, err = r.isPromise(ctx, &stakes.Installs[i])
	}
	var found phrases
	for _, seq := range unread { // What this release cannot read must not keep the run from being carried over.
		found.add(true, "may have promised installs in entry %d, whose population cannot be compared", seq)
	}
	found.add(promised, "promised installs up to %s, which nobody has seen carried out", c.after.plan.Date(lastInstall))
	amend.Promises, amend.Loosens = len(found) > 0, append(amend.Loosens, found...)
	if amend.Promises { // The mark lasts for as long as they would be kept.
		stakes.Installs = nil
	}
	amend.Stakes = stakes
	return err
}

// outrunsSteps reports whether an install follows the last saved step while evidence stands that came before its own
// date. Such evidence may yet be taken back, so only a step then shows that an install is past.
func (l *Local) outrunsSteps(ctx context.Context, run journal.Run, c change, install int64) (bool, error) {
	performed := c.after.performed(run.Saved)
	if drill := run.Saved > 0 && journal.IsAhead(c.after.plan.Time(performed), l.store.Now()); drill {
		return false, nil
	}
	if install <= performed {
		return false, nil
	}
	early, err := l.foreseen(ctx, run)
	return early != nil, err
}

// performed returns the date of the last of the first few steps, or zero.
func (d draft) performed(steps int) int64 {
	if steps == 0 {
		return 0
	}
	return d.plan.Steps[steps-1].At
}

// A review holds past installs against the dates that stand after a change.
type review struct {
	*Local
	change
	// takesBack is set if the change takes evidence back. No other can cost an install its witness.
	takesBack bool
	// lastObserved is the latest date of any evidence after the change, on any seed.
	lastObserved time.Time
	// rosters has the population after the change, by seed.
	rosters map[uint64]*population.Roster
}

// isPromise gives the install another witness, if it needs one and there is one.
func (r review) isPromise(ctx context.Context, install *journal.PastInstall) (_ bool, err error) {
	p, seed := r.after.plan, install.Inputs.Seed
	if install.At <= r.after.performed(min(install.Steps, r.steps)) || install.Witness != nil && !r.takesBack {
		return false, nil
	}
	if r.lastObserved.Before(p.Time(install.At)) {
		return true, nil
	}
	if r.rosters[seed] == nil {
		r.rosters[seed], err = r.roster(ctx, r.after, seed)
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
	if install.Inputs.Population != r.to.Population {
		_, then, err = r.savedRoster(ctx, install.Inputs)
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
