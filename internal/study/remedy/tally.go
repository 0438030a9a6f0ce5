package remedy

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/analysis"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/verdict"
)

// A filter picks records. Each is that of a shard's i-th resolver.
type filter func(shard *population.Shard, i int, r verdict.Record) bool

func inTrouble(_ *population.Shard, _ int, r verdict.Record) bool {
	return r.Verdict == verdict.Fails || r.Cause == verdict.Opaque || r.Cause == verdict.Timing
}

// tallyOwners counts each owner's resolvers that have a wanted record in one of some phases.
func tallyOwners(
	ctx context.Context, run *records.Run, numbers []int, wanted filter,
) (map[string]analysis.Tally, error) {
	phases, err := run.Fetch(ctx, numbers)
	if err != nil {
		return nil, err
	}
	tallies := map[string]analysis.Tally{}
	return tallies, parallel.InOrder(ctx, run.Job.Shards(), func(number int) (parallel.Commit, error) {
		shard, err := run.Job.Roster().Shard(number)
		if err != nil {
			return nil, err
		}
		counted, found := make([]bool, shard.Len()), []Owner{}
		for _, phase := range phases {
			all, err := phase.Records(shard)
			if err != nil {
				return nil, err
			}
			for i, record := range all {
				if !counted[i] && wanted(shard, i, record) {
					counted[i] = true
					found = append(found, Owner{shard.Contact(i), analysis.Tally{Resolvers: 1, Users: shard.Users(i)}})
				}
			}
		}
		return func() error {
			for _, owner := range found {
				sum := tallies[owner.Name]
				tallies[owner.Name] = analysis.Tally{Resolvers: sum.Resolvers + 1, Users: sum.Users + owner.Users}
			}
			return nil
		}, nil
	})
}

// ownersWith is tallyOwners for the phases of a trial that are not a go.
func (s *search) ownersWith(ctx context.Context, t *trial, wanted filter) (map[string]analysis.Tally, error) {
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	return tallyOwners(ctx, run, sweep.AtFault(t.Report), wanted)
}

// ownersInTrouble is counted once for each rehearsal, and is then there even if the search has been stopped.
func (s *search) ownersInTrouble(ctx context.Context, t *trial) (map[string]analysis.Tally, error) {
	return s.tallies.Get(t.Run, func() (map[string]analysis.Tally, error) { return s.ownersWith(ctx, t, inTrouble) })
}

// listOwners has some owners' records counted, and puts those with the most users first.
func (s *search) listOwners(
	ctx context.Context, t *trial, names []string, count func(*trial) (map[string]analysis.Tally, error),
) ([]Owner, error) {
	if len(names) == 0 {
		return nil, nil
	}
	owners := make([]Owner, len(names))
	err := s.eachSeed(ctx, t, func(t *trial) (more bool, err error) {
		tallies, err := count(t)
		for i, name := range names {
			owners[i] = Owner{name, cmp.Or(owners[i].Tally, tallies[name])}
			more = more || owners[i].Resolvers == 0
		}
		return more, err
	})
	slices.SortFunc(owners, func(a, b Owner) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), cmp.Compare(a.Name, b.Name))
	})
	return owners, err
}
