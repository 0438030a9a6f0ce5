package engine

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/fastforward"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Holding is what a resolver holds from one second until that of the next Holding.
type Holding struct {
	From int64
	resolver.Holding
}

// A HoldingsVisitor is given a shard's i-th resolver, and the holdings of each of its behaviours.
// They come in any order, and it must not keep them.
type HoldingsVisitor func(i int, drawn *population.Resolver, holdings [][]Holding)

// Holdings replays every resolver through the part of a window that lies within the phases whose
// shares are given. It asks for a visitor for each shard, and works on several at once.
func (j *Job) Holdings(
	ctx context.Context, shares []Shares, window keyset.Span, visitor func(*population.Shard) HoldingsVisitor,
) error {
	scene, err := j.scene(ctx, shares)
	if err != nil {
		return err
	}
	window.To = min(window.To, scene.Until)
	window.From = min(max(window.From, 0), window.To)
	// The caches need not be played any further either.
	scene = &fastforward.Scene{Root: scene.Root, Shares: scene.Shares, Until: window.To, Cache: scene.Cache}
	players := sync.Pool{New: func() any { return &shardRecords{job: j, player: newPlayer(ctx, scene)} }}
	return parallel.Try(j.Shards(), func(number int) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		shard, err := j.roster.Shard(number)
		if err != nil {
			return err
		}
		s, visit := players.Get().(*shardRecords), visitor(shard)
		defer players.Put(s)
		var drawn population.Resolver
		var holdings [population.MaxBehaviours][]Holding
		var list *[]Holding
		note := func(from int64, held resolver.Holding) {
			if len(*list) == 0 || (*list)[len(*list)-1].Holding != held {
				*list = append(*list, Holding{from, held})
			}
		}
		for _, i := range s.lineUp(shard) {
			if ctx.Err() != nil {
				break
			}
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				list, holdings[k] = &holdings[k], holdings[k][:0]
				if err := s.player.PlayWindow(drawn.Key, &drawn.Behaviours[k], window, note); err != nil {
					return err
				}
			}
			visit(i, &drawn, holdings[:len(drawn.Behaviours)])
		}
		return ctx.Err()
	})
}
