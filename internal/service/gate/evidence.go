package gate

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
)

// Foreseen finds evidence that entered a real rollover before its own date, and that no amendment has taken back.
func (g Gate) Foreseen(ctx context.Context, run journal.Run) (*journal.Evidence, error) {
	arrivals, err := g.Arrivals(ctx, run.Name)
	// Evidence that still stands is no later than the run's latest.
	suspect := func(a journal.Arrival) bool { return !a.Horizon.IsZero() && run.LastObserved.After(a.Horizon) }
	if err != nil || !slices.ContainsFunc(arrivals, suspect) {
		return nil, err
	}
	for _, seed := range run.AllSeeds() {
		var later []*population.Roster
		for _, arrival := range slices.Backward(arrivals) {
			if !suspect(arrival) && !arrival.TakesBack {
				continue
			}
			arrival.Seed = seed
			p, roster, err := g.Roster(ctx, arrival.Inputs)
			var found *population.Evidence
			if err == nil && suspect(arrival) {
				found, err = roster.ObservedAfter(ctx, arrival.Horizon.Unix()-p.Start.Unix(), later)
			}
			switch {
			case err != nil:
				return nil, err
			case found != nil:
				return &journal.Evidence{ID: found.ID, Date: p.Time(found.At)}, nil
			case arrival.TakesBack:
				later = append(later, roster)
			}
		}
	}
	return nil, nil
}
