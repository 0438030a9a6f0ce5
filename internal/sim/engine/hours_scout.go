package engine

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/population"
)

// The bound on work goes by how a summons divides everybody among its few positions. So where more threads are idle,
// they first find the shards in which it could call anybody, and it passes over the others.

// A scout is the canvass for that.
type scout struct {
	// Grain is the least of the claims, and Caches as in the summons.
	Grain  int64
	Caches map[int]int64
}

func (*scout) String() string { return "scouting" }

// scoutFor returns which shards a summons can pass over, or nil.
func (r *Rehearsal) scoutFor(ctx context.Context, s *summons) ([]bool, error) {
	if !r.hasIdle(2) {
		return nil, nil
	}
	grain := slices.MinFunc(s.Claims, func(a, b claim) int { return cmp.Compare(a.Room, b.Room) }).grain()
	parts, err := askAll[[]int](ctx, r, &Task{kind: forDecisions}, &scout{grain, s.Caches})
	empty := slices.Repeat([]bool{true}, r.Job.Shards())
	for _, number := range slices.Concat(parts...) {
		empty[number] = false
	}
	return empty, err
}

func (s *scout) do(ctx context.Context, t *thread, position int) (any, error) {
	return nil, t.canvass(ctx, s, position)
}

func (s *scout) begin(_ context.Context, t *thread) (any, func(*population.Shard) error, error) {
	found, r := new([]int), &t.drawn
	isAtStake := func(cache int) bool { return s.Caches[cache] > 0 }
	return found, func(shard *population.Shard) error {
		for i := range shard.Len() {
			shard.Outline(i, r)
			if r.Users >= s.Grain || isAtStake(shard.Index(i)) ||
				len(s.Caches) > 0 && isWitness(r, s.Grain) && slices.ContainsFunc(t.job.cachesAbove(r), isAtStake) {
				*found = append(*found, t.job.roster.ShardOf(shard.Index(i)))
				break
			}
		}
		return nil
	}, nil
}
