package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// retimed returns the scene of a replay. The hours of the caches above the gambler are part of its luck.
func (g *gambler) retimed(t retry) *fastforward.Scene {
	j := g.job
	other := &fastforward.Scene{Root: j.root, Shares: g.scene.Shares, Until: g.scene.Until}
	other.Cache = func(index int) (*population.Resolver, error) {
		if index == g.Index {
			return new(g.in(t)), nil
		}
		r, err := j.roster.Cache(index)
		if err == nil && j.dependsOn(&g.drawn, index) {
			r = new(t.of(*r))
		}
		return r, err
	}
	return other
}

// A cache that never fails may still hand on a new key too late, or only just before it is cut off. So some made-up
// clients that follow RFC 5011, its pupils, are played below it. They only choose the hours that are looked into.
const pupils = 8

// pupilsFortune returns when any of a replay's pupils may fail, or else when all do.
func (g *gambler) pupilsFortune(s *shardRecords, replay int64, all bool) (f fortune, _ error) {
	p, _ := profile.Builtin("rfc5011")
	s.drawn = population.Resolver{Behaviours: []population.Behaviour{{
		Profile: p, Anchors: g.job.root.InitialSigners, Born: keyset.Always, ReadOnlyFrom: keyset.Always,
		EDNS: p.EDNS, TCP: true, Fragments: true, Upstreams: []int{g.Index}, Site: population.None,
	}}}
	for i := range int64(pupils) {
		s.drawn.Key = draw.Key(g.drawn.Key.For(purposePupils).At(replay*pupils + i))
		one, err := s.fortune()
		switch {
		case err != nil:
			return f, err
		case i == 0:
			f = one
		case all:
			f = fortune{keyset.Without(f.failing, keyset.Without(f.failing, one.failing)), f.stolen & one.stolen}
		default:
			f = fortune{keyset.Merge(append(f.failing, one.failing...)), f.stolen | one.stolen}
		}
	}
	return f, nil
}

// harmBelow returns what more a cache and all who depend on it suffer in a replay.
func (g *gambler) harmBelow(ctx context.Context, t retry, frame *judge.Frame) (*judge.Tally, error) {
	j, cache := g.job, g.Index
	other := g.retimed(t)
	parts := make([]judge.Tally, j.Shards())
	err := parallel.Each(ctx, len(parts), func(number int) error {
		shard, err := j.roster.Shard(number)
		was := shardRecords{job: j, player: newPlayer(ctx, g.scene)}
		is := shardRecords{job: j, player: newPlayer(ctx, other)}
		for i := 0; err == nil && i < shard.Len(); i++ {
			shard.Outline(i, &was.drawn)
			if shard.Index(i) != cache && !j.dependsOn(&was.drawn, cache) {
				continue
			}
			shard.Draw(i, &was.drawn)
			is.drawn = was.drawn
			if shard.Index(i) == cache {
				is.drawn = g.in(t)
			}
			var own, worse fortune
			own, err = was.fortune()
			if err == nil {
				worse, err = is.fortune()
			}
			worse.addBeyond(own, &parts[number], frame, was.drawn.Users)
		}
		return err
	})
	for i := 1; i < len(parts); i++ {
		parts[0].Merge(&parts[i])
	}
	return &parts[0], err
}

func (j *Job) dependsOn(r *population.Resolver, cache int) bool {
	return j.anyOnTheWay(r, func(b *population.Behaviour) bool { return slices.Contains(b.Upstreams, cache) })
}

// anyOnTheWay reports whether a behaviour of a resolver, or of a cache above it, passes a test. A cache that cannot be
// read does, so that playing the resolver gives the error.
func (j *Job) anyOnTheWay(r *population.Resolver, test func(*population.Behaviour) bool) bool {
	for k := range r.Behaviours {
		if test(&r.Behaviours[k]) {
			return true
		}
		for _, index := range r.Behaviours[k].Upstreams {
			if above, err := j.roster.Cache(index); err != nil || j.anyOnTheWay(above, test) {
				return true
			}
		}
	}
	return false
}
