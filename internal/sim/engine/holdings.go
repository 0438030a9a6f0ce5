package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// A Holding is the keys that a resolver trusts, from one second until that of the next Holding.
type Holding struct {
	From    int64
	Trusts  keyset.Keys
	Running bool
	// Open is set if its evidence leaves open whether it has other keys too.
	Open bool
}

func (h Holding) differs(other Holding) bool {
	h.From = other.From
	return h != other
}

// A HoldingsVisitor is given a shard's i-th resolver, and the holdings of each of its behaviours.
// It must not keep them.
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
	return parallel.Try(j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		if err != nil {
			return err
		}
		var drawn population.Resolver
		var holdings [population.MaxCandidates][]Holding
		player, visit := newPlayer(ctx, scene), visitor(shard)
		for i := 0; i < shard.Len() && ctx.Err() == nil; i++ {
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				holdings[k] = holdings[k][:0]
				watch := noteHoldings(&holdings[k])
				if err := player.PlayWindow(drawn.Key, &drawn.Behaviours[k], window, watch); err != nil {
					return err
				}
			}
			visit(i, &drawn, holdings[:len(drawn.Behaviours)])
		}
		return ctx.Err()
	})
}

// noteHoldings returns a watch that appends a Holding for what it first sees, and for each change.
func noteHoldings(holdings *[]Holding) func(int64, *resolver.Resolver) {
	return func(now int64, r *resolver.Resolver) {
		seen, last := r.Snapshot(now), len(*holdings)-1
		held := Holding{now, seen.Anchors.Trusted, seen.On, seen.MayHoldOthers}
		if last < 0 || held.differs((*holdings)[last]) {
			*holdings = append(*holdings, held)
		}
	}
}
