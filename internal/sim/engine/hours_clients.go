package engine

import (
	"context"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
)

// sceneWith returns one like another, with changed caches.
func (j *Job) sceneWith(
	like *fastforward.Scene, change func(index int, cache *population.Resolver) *population.Resolver,
) *fastforward.Scene {
	var changed sync.Map // A cache is asked for with each of its behaviours.
	cache := func(index int) (*population.Resolver, error) {
		r, err := j.roster.Cache(index)
		if err != nil {
			return nil, err
		} else if len(r.Behaviours) == 1 {
			return change(index, r), nil
		}
		known, ok := changed.Load(index)
		if !ok {
			known, _ = changed.LoadOrStore(index, change(index, r))
		}
		return known.(*population.Resolver), nil
	}
	return &fastforward.Scene{Root: j.root, Shares: like.Shares, Until: like.Until, Cache: cache}
}

// sceneIn returns one like another, with every cache as it is in a replay.
func (j *Job) sceneIn(t retry, like *fastforward.Scene) *fastforward.Scene {
	return j.sceneWith(like, func(_ int, r *population.Resolver) *population.Resolver { return new(t.of(*r)) })
}

// retimed returns the scene of a replay. The hours of the caches above the resolver are part of its luck.
func (rp *replayer) retimed(t retry, self population.Resolver) *fastforward.Scene {
	return rp.job.sceneWith(rp.scene, func(index int, r *population.Resolver) *population.Resolver {
		if _, isAbove := slices.BinarySearch(rp.above, index); isAbove {
			return new(t.of(*r))
		} else if index == rp.Index {
			return &self
		}
		return r
	})
}

// harmBelow returns what more a cache and all who depend on it suffer in a replay, in each phase.
func (rp *replayer) harmBelow(ctx context.Context, t retry) ([]judge.Tally, error) {
	j, cache := rp.job, rp.Index
	other := rp.retimed(t, rp.in(t))
	var mu sync.Mutex
	harm := make([]judge.Tally, j.Phases())
	return harm, parallel.Each(ctx, j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		was := shardRecords{job: j, player: newPlayer(ctx, rp.scene)}
		is := shardRecords{job: j, player: newPlayer(ctx, other)}
		for i := 0; err == nil && i < shard.Len(); i++ {
			shard.Outline(i, &was.drawn)
			if shard.Index(i) != cache && !j.dependsOn(&was.drawn, cache) {
				continue
			}
			shard.Draw(i, &was.drawn)
			is.drawn = was.drawn
			if shard.Index(i) == cache {
				is.drawn = rp.in(t)
			}
			var own, worse fortune
			worse, err = is.fortune()
			if err != nil || len(worse.failing) == 0 && worse.stolen == 0 {
				continue
			}
			own, err = was.fortune()
			mu.Lock()
			for phase := range harm {
				worse.beyond(own).add(&harm[phase], j.frames[phase], was.drawn.Users)
			}
			mu.Unlock()
		}
		return err
	})
}

func (j *Job) dependsOn(r *population.Resolver, cache int) bool {
	return j.anyOnTheWay(r, func(b *population.Behaviour) bool { return slices.Contains(b.Upstreams, cache) })
}

// anyOnTheWay reports whether a behaviour of a resolver, or of a cache above it, passes a test. A cache that cannot be
// read does, so that playing the resolver gives the error.
func (j *Job) anyOnTheWay(r *population.Resolver, test func(*population.Behaviour) bool) bool {
	return j.anyUnseen(r, test, map[int]bool{})
}

// anyUnseen visits each cache once, since far more paths than caches may lead to the root.
func (j *Job) anyUnseen(r *population.Resolver, test func(*population.Behaviour) bool, seen map[int]bool) bool {
	for k := range r.Behaviours {
		if test(&r.Behaviours[k]) {
			return true
		}
		for _, index := range r.Behaviours[k].Upstreams {
			if seen[index] {
				continue
			}
			seen[index] = true
			if above, err := j.roster.Cache(index); err != nil || j.anyUnseen(above, test, seen) {
				return true
			}
		}
	}
	return false
}
