package remedy

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/internal/study/sweep"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// gains estimates what each owner's mending is worth, from the records of a run in which nobody
// mends and one in which all do.
type gains struct {
	*search
	before, after *trial
	pairs         *memo.Memo[seedPhase, phasePair]
	// coarse is set where rehearsals are dear and owners many. Other seeds would undo a fine choice among those anyway.
	coarse bool
}

type seedPhase struct {
	seed  uint64
	phase int
}

// A phasePair is one phase's records before and after.
type phasePair struct {
	run           *records.Run
	before, after *records.Phase
}

func (s *search) newGains(before, after *trial) *gains {
	return &gains{search: s, before: before, after: after, pairs: memo.New[seedPhase, phasePair](math.MaxInt32)}
}

func (g *gains) fetch(ctx context.Context, key seedPhase) (pair phasePair, err error) {
	var both errgroup.Group
	both.Go(func() (err error) {
		_, pair.after, err = g.fetchOf(ctx, g.after, key)
		return err
	})
	both.Go(func() (err error) {
		pair.run, pair.before, err = g.fetchOf(ctx, g.before, key)
		return err
	})
	err = both.Wait()
	return pair, err
}

func (g *gains) fetchOf(ctx context.Context, t *trial, key seedPhase) (*records.Run, *records.Phase, error) {
	r, err := g.screened(ctx, sweep.Manner{Keep: true}, t, key.seed)
	if err != nil {
		return nil, nil, err
	}
	run, err := records.OpenNamed(ctx, g.scratch.Service, r.Run)
	if err != nil {
		return nil, nil, err
	}
	phases, err := run.Fetch(ctx, []int{key.phase})
	return run, phases[0], err
}

// decisiveMoment returns the worst known minute of the time on which a phase was decided, or else
// the middle of that time.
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
func (g *gains) at(ctx context.Context, seed uint64, number int, at time.Time) (*userDemand, error) {
	key := seedPhase{seed, number}
	pair, err := g.pairs.Get(key, func() (phasePair, error) { return g.fetch(ctx, key) })
	if err != nil {
		return nil, err
	}
	timeline, roster := pair.run.Job.Timeline(), pair.run.Job.Roster()
	m := moment{timeline, timeline.Phases[number].To, at.Unix() - timeline.Start.Unix()}
	d, byCache := &userDemand{seed: seed, phase: number, gains: map[string]int64{}}, map[int]int64{}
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
	if err != nil {
		return nil, err
	}
	for _, cache := range slices.Sorted(maps.Keys(byCache)) {
		shard, err := roster.Shard(roster.ShardOf(cache))
		if err != nil {
			return nil, err
		}
		d.gains[shard.Contact(cache-shard.First)] += byCache[cache]
	}
	maps.DeleteFunc(d.gains, func(owner string, _ int64) bool { return len(g.after.tasks[owner]) == 0 })
	return d, nil
}

func addTo[K comparable](sums, terms map[K]int64) {
	for key, n := range terms {
		sums[key] += n
	}
}

// inShard returns the gains by owner or, for resolvers whose shared cache fails them, by the cache at fault.
func (g *gains) inShard(shard *population.Shard, pair phasePair, m moment) (map[string]int64, map[int]int64, error) {
	before, err := pair.before.Records(shard)
	if err != nil {
		return nil, nil, err
	}
	after, err := pair.after.Records(shard)
	if err != nil {
		return nil, nil, err
	}
	owners, caches := map[string]int64{}, map[int]int64{}
	for i, record := range before {
		gain := m.chanceOfTrouble(record) - m.chanceOfTrouble(after[i])
		if gain <= 0 || slices.Contains(g.plan.Limits.Except, record.Cause.String()) {
			continue
		}
		culprit, err := pair.before.Culprit(shard, i, record.MainCause())
		if err != nil {
			return nil, nil, err
		}
		users := int64(gain * float64(shard.Users(i)))
		if culprit == shard.First+i {
			owners[shard.Contact(i)] += users
		} else {
			caches[culprit] += users
		}
	}
	return owners, caches, nil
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
	case r.Cause == verdict.LoadNotPlayed:
		return 0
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
