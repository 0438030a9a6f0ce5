package remedy

import (
	"context"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// spreads are the times, in seconds, over which an owner may be asked to spread a fleet's restarts.
var spreads = []int64{60, 120, 300, 600, 1800, input.Hour, 2 * input.Hour, 6 * input.Hour}

// shortestSpread finds the fewest owners who must spread their restarts, and then the shortest time for that.
func (s *search) shortestSpread(ctx context.Context, from *trial) (best *trial, err error) {
	if from.isGo() || !s.onlyOverload {
		return nil, nil
	}
	owners, err := s.overloadedOwners(ctx, from)
	if err != nil || len(owners) == 0 {
		return nil, err
	}
	suffices := func(count int, over int64) (bool, error) {
		c := change{from.plan, owners[:count], map[string][]task{}}
		for _, owner := range c.owners {
			// Caches stay in step for long after a restart, so it is due as soon as can be.
			c.tasks[owner] = []task{{fix: spreadRestarts, over: over}}
		}
		t, err := s.try(ctx, c)
		if t.isGo() {
			best = t
		}
		return t.isGo(), err
	}
	longest := spreads[len(spreads)-1]
	if ok, err := suffices(len(owners), longest); !ok {
		return nil, err
	}
	// It is mostly one fleet, so the count doubles from one before the gap is halved.
	for tooFew := 0; tooFew+1 < len(best.owners); {
		count := min(2*tooFew+1, (tooFew+len(best.owners))/2)
		if ok, err := suffices(count, longest); err != nil {
			return nil, err
		} else if !ok {
			tooFew = count
		}
	}
	// From the longest down, since the shortest have the most overload to play.
	const probes = 3
	_, err = sweep.Earliest(len(spreads), probes, func(i int) (bool, error) {
		ok, err := suffices(len(best.owners), spreads[len(spreads)-1-i])
		return !ok, err
	})
	return best, err
}

// overloadedOwners ranks the owners by their resolvers that overload fails. A fleet in step is its own first victim.
func (s *search) overloadedOwners(ctx context.Context, t *trial) ([]string, error) {
	tallies, err := s.ownersWith(ctx, t, func(shard *population.Shard, i int, r verdict.Record) bool {
		return (r.Cause == verdict.Overload || r.MainCause() == verdict.Overload) && !shard.Ownerless(i)
	})
	resolvers := map[string]int64{}
	for owner, tally := range tallies {
		resolvers[owner] = tally.Resolvers
	}
	return report.Ranked(resolvers), err
}
