package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
	"halvard.example/rollcall/keyset"
)

var errOtherLoad = errors.New("the sample sends other queries")

// Upholds reports whether all that was solved for the earlier job holds for the later one. It does if no site was
// anywhere near short, and those of the changed rows that a census counts send just what they did.
func (r *Revision) Upholds(ctx context.Context, earlier Checkpoint) bool {
	s := earlier.solved
	if s == nil || s.Census.Close != 0 || slices.Min(s.Census.ShortFrom) != keyset.Never ||
		slices.Contains(s.Census.ShortOfMost, true) {
		return false
	}
	task := &Task{kind: forLoad}
	was, err := r.earlier.sceneOf(ctx, task)
	is, laterErr := r.later.sceneOf(ctx, task)
	if cmp.Or(err, laterErr) != nil {
		return false
	}
	takers := sync.Pool{New: func() any {
		return &[2]*census.Taker{
			r.earlier.newThread(ctx, task, was, Options{}).taker, r.later.newThread(ctx, task, is, Options{}).taker,
		}
	}}
	return r.delta.Each(ctx, r.mostRows, func(before, after *population.Shard) error {
		pair := takers.Get().(*[2]*census.Taker)
		defer takers.Put(pair)
		if alike, err := census.Alike(pair[0], before, pair[1], after); err != nil || !alike {
			return cmp.Or(err, errOtherLoad)
		}
		return nil
	}) == nil
}
