package remedy

import (
	"cmp"
	"context"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/service/analysis"
	"halvard.example/rollcall/internal/service/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// gains estimates what each owner's mending is worth, from the records of a run in which nobody mends and one in which all do.
type gains struct {
	before, after *records.Run
	// mendable holds the causes that the fixes are for.
	mendable [verdict.Causes]bool
	phases   map[int][2]*records.Phase
}

func (s *search) newGains(ctx context.Context, before, after *trial) (g *gains, err error) {
	g = &gains{phases: map[int][2]*records.Phase{}}
	g.mendable[verdict.UpstreamFailing] = true
	for _, f := range after.fixes {
		for _, cause := range f.causes {
			g.mendable[verdict.CauseNamed(cause)] = true
		}
	}
	for _, cause := range s.plan.Limits.Except {
		g.mendable[verdict.CauseNamed(cause)] = false
	}
	if g.before, err = s.open(ctx, before); err != nil {
		return nil, err
	}
	g.after, err = s.open(ctx, after)
	return g, err
}

func (g *gains) fetch(ctx context.Context, number int) (pair [2]*records.Phase, err error) {
	if pair, known := g.phases[number]; known {
		return pair, nil
	}
	for i, run := range []*records.Run{g.before, g.after} {
		phases, err := run.Fetch(ctx, []int{number})
		if err != nil {
			return pair, err
		}
		pair[i] = phases[0]
	}
	g.phases[number] = pair
	return pair, nil
}

// decisiveMoment returns the worst known minute of the time on which a phase was decided, or else the middle of that time.
func decisiveMoment(phase report.Phase) time.Time {
	from, length := phase.Limit.At, time.Duration(phase.Limit.Seconds)*time.Second
	worst := report.Point{At: from.Add(length / 2)}
	for _, point := range phase.Curve {
		if since := point.At.Sub(from); since >= 0 && since < length && point.Users > worst.Users {
			worst = point
		}
	}
	return worst.At
}

// at returns each owner's gain at one moment of a phase.
func (g *gains) at(ctx context.Context, number int, at time.Time) (*demand, error) {
	pair, err := g.fetch(ctx, number)
	if err != nil {
		return nil, err
	}
	timeline, roster := g.before.Job.Timeline(), g.before.Job.Roster()
	m := moment{timeline, timeline.Phases[number].To, at.Unix() - timeline.Start.Unix()}
	d, byCache := &demand{phase: number, gains: map[string]int64{}}, map[int]int64{}
	err = parallel.InOrder(ctx, roster.Shards(), func(i int) (parallel.Commit, error) {
		shard, err := roster.Shard(i)
		if err != nil {
			return nil, err
		}
		owners, caches, err := g.inShard(shard, pair, m)
		return func() error {
			addTo(d.gains, owners)
			addTo(byCache, caches)
			return nil
		}, err
	})
	for cache, users := range byCache {
		owner, blameErr := culprit(roster, pair[0], cache)
		d.gains[owner], err = d.gains[owner]+users, cmp.Or(err, blameErr)
	}
	return d, err
}

func addTo[K comparable](sums, terms map[K]int64) {
	for key, n := range terms {
		sums[key] += n
	}
}

// inShard returns the gains by owner or, for resolvers whose shared cache fails them, by that cache.
func (g *gains) inShard(shard *population.Shard, pair [2]*records.Phase, m moment) (map[string]int64, map[int]int64, error) {
	before, err := pair[0].Records(shard)
	if err != nil {
		return nil, nil, err
	}
	after, err := pair[1].Records(shard)
	if err != nil {
		return nil, nil, err
	}
	owners, caches := map[string]int64{}, map[int]int64{}
	for i, record := range before {
		if !g.mendable[record.Cause] {
			continue
		}
		gain := m.chanceOfTrouble(record) - m.chanceOfTrouble(after[i])
		if gain <= 0 {
			continue
		}
		users := int64(gain * float64(shard.Users(i)))
		if cache, ok := failingUpstream(shard, i, record); ok {
			caches[cache] += users
		} else {
			owners[shard.Contact(i)] += users
		}
	}
	return owners, caches, nil
}

func failingUpstream(shard *population.Shard, i int, record verdict.Record) (cache int, ok bool) {
	if record.Cause != verdict.UpstreamFailing {
		return 0, false
	}
	var r population.Resolver
	if shard.Draw(i, &r); len(r.Behaviours) == 0 || len(r.Behaviours[0].Upstreams) == 0 {
		return 0, false
	}
	return r.Behaviours[0].Upstreams[0], true
}

// culprit returns the owner of the first cache, from the given one upwards, that fails on its own account.
func culprit(roster *population.Roster, phase *records.Phase, cache int) (string, error) {
	shard, err := roster.Shard(roster.ShardOf(cache))
	if err != nil {
		return "", err
	}
	all, err := phase.Records(shard)
	if err != nil {
		return "", err
	}
	if above, ok := failingUpstream(shard, cache-shard.First, all[cache-shard.First]); ok {
		return culprit(roster, phase, above)
	}
	return shard.Contact(cache - shard.First), nil
}

// A moment is a second of a phase that ends at end.
type moment struct {
	timeline *keyset.Timeline
	end, at  int64
}

// chanceOfTrouble guesses whether a resolver is failing or unknown at the moment.
// A record says only when it first failed, for how long in all, and whether it still does.
func (m moment) chanceOfTrouble(r verdict.Record) float64 {
	size := func(at int64) int { return m.timeline.Sets[m.timeline.SetAt(at)].Bytes }
	switch {
	case r.Verdict == verdict.Unknown:
		return 1
	case r.Verdict == verdict.Validates || m.at < r.FirstFailure:
		return 0
	case m.at < r.FirstFailure+r.SecondsFailing:
		return 1
	case r.Cause == verdict.ResponseTooLarge || r.Cause == verdict.FragmentsLost:
		if size(m.at) >= size(r.FirstFailure) {
			return 1
		}
		return 0
	case r.FailingAtEnd:
		return float64(r.SecondsFailing) / float64(m.end-r.FirstFailure)
	}
	return 0
}

// tallyOwners counts each owner's resolvers that have a wanted record in one of some phases.
func tallyOwners(ctx context.Context, run *records.Run, numbers []int, wanted func(verdict.Record) bool) (map[string]analysis.Tally, error) {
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
				if !counted[i] && wanted(record) {
					counted[i], found = true, append(found, Owner{shard.Contact(i), analysis.Tally{Resolvers: 1, Users: shard.Users(i)}})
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
func (s *search) ownersWith(ctx context.Context, t *trial, wanted func(verdict.Record) bool) (map[string]analysis.Tally, error) {
	run, err := s.open(ctx, t)
	if err != nil {
		return nil, err
	}
	var blocked []int
	for number, phase := range t.Phases {
		if phase.Decision != report.Go {
			blocked = append(blocked, number)
		}
	}
	return tallyOwners(ctx, run, blocked, wanted)
}

// listOwners counts the wanted records of some owners, and puts those with the most users first.
func (s *search) listOwners(ctx context.Context, t *trial, names []string, wanted func(verdict.Record) bool) ([]Owner, error) {
	if len(names) == 0 {
		return nil, nil
	}
	tallies, err := s.ownersWith(ctx, t, wanted)
	owners := make([]Owner, len(names))
	for i, name := range names {
		owners[i] = Owner{name, tallies[name]}
	}
	slices.SortFunc(owners, func(a, b Owner) int { return cmp.Or(cmp.Compare(b.Users, a.Users), cmp.Compare(a.Name, b.Name)) })
	return owners, err
}
