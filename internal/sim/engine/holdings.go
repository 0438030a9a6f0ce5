package engine

import (
	"context"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/sim/story"
	"halvard.example/rollcall/population"
)

// Holding is the keys that a resolver trusts from one second on.
type Holding = story.Holding

// A HoldingsVisitor is given a shard's i-th resolver, and the holdings of each of its behaviours. It must not keep them.
type HoldingsVisitor func(i int, drawn *population.Resolver, holdings [][]Holding)

// Holdings replays every resolver up to a second, which lies within the phases whose
// final cut-offs are given. It asks for a visitor for each shard, and works on several at once.
func (j *Job) Holdings(ctx context.Context, cutoffs []Cutoffs, until int64, visitor func(*population.Shard) HoldingsVisitor) error {
	scene, err := j.replay.scene(j, cutoffs)
	if err != nil {
		return err
	}
	setting := story.Setting{World: j.world, Roster: j.roster, Phases: len(cutoffs), Surround: scene.surround}
	err = parallel.Try(j.Shards(), func(number int) error {
		shard, err := j.roster.Shard(number)
		if err != nil {
			return err
		}
		var drawn population.Resolver
		visit, holdings := visitor(shard), make([][]Holding, population.MaxCandidates)
		for i := 0; i < shard.Len() && ctx.Err() == nil; i++ {
			shard.Draw(i, &drawn)
			for k := range drawn.Behaviours {
				holdings[k] = setting.AppendHoldings(holdings[k][:0], drawn.Key, &drawn.Behaviours[k], until)
			}
			visit(i, &drawn, holdings[:len(drawn.Behaviours)])
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return scene.failure()
}
