package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// Many small clients that share a date, such as that of an install, also share their cache's luck: they all get the new
// key in time or none does. So a sample of those whose lives are not quiet, its witnesses, is played below it too.
// Like pupils, they only choose the hours that are looked into.

const (
	mostWitnesses = 8
	witnessShards = 32
	// witnessHours is the replays for each retiming.
	witnessHours = 32
)

type witness struct {
	drawn population.Resolver
	rank  uint64
	own   fortune
}

// brokenByWitnesses returns those of some bets that a cache loses at an hour which fails a witness.
func (g *gambler) brokenByWitnesses(ctx context.Context, bets []bet) (_ []score, err error) {
	var open []score
	for _, b := range bets {
		if root := g.job.root; root.HasTakeoverBefore(root.Phases[b.Phase].To) {
			open = append(open, score{Phase: b.Phase, tally: b.Tally})
		}
	}
	if len(open) == 0 || !g.Shared || g.drawn.Opaque {
		return nil, nil
	}
	g.witnesses, err = g.callWitnesses(ctx)
	if len(g.witnesses) == 0 {
		return nil, err
	}
	g.byPupils, g.replays = true, witnessHours
	return g.brokenTooOften(ctx, open)
}

// callWitnesses draws them by their users, from evenly spread shards.
func (g *gambler) callWitnesses(ctx context.Context) (all []witness, _ error) {
	j := g.job
	eventful := func(b population.Behaviour) bool { return !isQuiet(&b, keyset.Never) }
	s := shardRecords{job: j, player: newPlayer(ctx, g.scene)}
	for number := 0; number < j.Shards(); number += 1 + (j.Shards()-1)/witnessShards {
		shard, err := j.roster.Shard(number)
		if err != nil {
			return nil, err
		}
		for i := range shard.Len() {
			shard.Outline(i, &s.drawn)
			if s.drawn.Users == 0 || !j.dependsOn(&s.drawn, g.Index) {
				continue
			}
			w := witness{rank: s.drawn.Key.For(purposePupils).At(0) / uint64(s.drawn.Users)}
			if len(all) == mostWitnesses && w.rank > all[mostWitnesses-1].rank {
				continue
			}
			shard.Draw(i, &w.drawn)
			if slices.ContainsFunc(w.drawn.Behaviours, eventful) {
				all = append(all, w)
				slices.SortFunc(all, func(a, b witness) int { return cmp.Compare(a.rank, b.rank) })
				all = all[:min(len(all), mostWitnesses)]
			}
		}
	}
	for i := range all {
		var err error
		s.drawn = all[i].drawn
		all[i].own, err = s.fortune()
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// witnessesFortune returns when any of them may fail in a replay, but not at its cache's own hour.
func (g *gambler) witnessesFortune(s *shardRecords) (f fortune, _ error) {
	for _, w := range g.witnesses {
		s.drawn = w.drawn
		one, err := s.fortune()
		if err != nil {
			return f, err
		}
		f.failing = append(f.failing, keyset.Without(one.failing, w.own.failing)...)
		f.stolen |= one.stolen &^ w.own.stolen
	}
	return fortune{keyset.Merge(f.failing), f.stolen}, nil
}
