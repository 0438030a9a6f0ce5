package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/judge"
)

// harmBelow returns what more a cache and all who depend on it suffer, if the cache has other luck.
func (g *gambler) harmBelow(ctx context.Context, cache int, t retry, frame *judge.Frame) (*judge.Tally, error) {
	j := g.job
	other := &fastforward.Scene{Root: j.root, Shares: g.scene.Shares, Until: g.scene.Until}
	other.Cache = func(index int) (*population.Resolver, error) {
		r, err := j.roster.Cache(index)
		if err == nil && index == cache {
			r = new(t.of(*r))
		}
		return r, err
	}
	parts := make([]judge.Tally, j.Shards())
	err := parallel.Each(ctx, len(parts), func(number int) error {
		shard, err := j.roster.Shard(number)
		was := shardRecords{job: j, player: newPlayer(ctx, g.scene)}
		is := shardRecords{job: j, player: newPlayer(ctx, other)}
		for i := 0; err == nil && i < shard.Len(); i++ {
			shard.DrawIf(i, &was.drawn, func() bool { return false })
			if shard.Index(i) != cache && !j.dependsOn(&was.drawn, cache) {
				continue
			}
			shard.Draw(i, &was.drawn)
			is.drawn = was.drawn
			if shard.Index(i) == cache {
				is.drawn = t.of(was.drawn)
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

// dependsOn takes a cache that cannot be read for the one in question, so that playing the resolver gives the error.
func (j *Job) dependsOn(r *population.Resolver, cache int) bool {
	for k := range r.Behaviours {
		for _, index := range r.Behaviours[k].Upstreams {
			if above, err := j.roster.Cache(index); index == cache || err != nil || j.dependsOn(above, cache) {
				return true
			}
		}
	}
	return false
}
