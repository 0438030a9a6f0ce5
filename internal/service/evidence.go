package service

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
)

// foreseen finds evidence that entered a real rollover before its own date, and that no amendment has taken back.
func (l *Local) foreseen(ctx context.Context, run journal.Run) (*journal.Evidence, error) {
	ledger, err := l.store.Read(ctx)
	if err != nil {
		return nil, err
	}
	arrivals, err := ledger.Arrivals(run.Name)
	// Evidence that still stands is no later than the run's latest.
	suspect := func(a journal.Arrival) bool { return !a.Horizon.IsZero() && run.LastObserved.After(a.Horizon) }
	if err != nil || !slices.ContainsFunc(arrivals, suspect) {
		return nil, err
	}
	drafts := make([]draft, len(arrivals))
	for i, arrival := range arrivals {
		drafts[i], err = l.savedDraft(ctx, arrival.Inputs)
		if err != nil {
			return nil, err
		}
	}
	p := drafts[0].plan // All that a run has had begin at the same time.
	for _, seed := range run.AllSeeds() {
		rosters, err := l.rostersOf(ctx, drafts, seed)
		if err != nil {
			return nil, err
		}
		for i, arrival := range arrivals {
			if !suspect(arrival) {
				continue
			}
			found, err := rosters[i].ObservedAfter(ctx, arrival.Horizon.Unix()-p.Start.Unix(), rosters[i+1:])
			if err != nil {
				return nil, err
			}
			if found != nil {
				return &journal.Evidence{ID: found.ID, Date: p.Time(found.At)}, nil
			}
		}
	}
	return nil, nil
}
