package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/census"
)

// IsFirstCensus reports whether the task is the one with which every rehearsal begins.
func (t *Task) IsFirstCensus() bool {
	return t.kind == forLoad && t.shares == nil && t.look.Views == nil && !t.look.Whole
}

// Census returns a result for the later job's first census, given the earlier job's.
func (r *Revision) Census(ctx context.Context, earlier *Result) (*Result, error) {
	if len(earlier.sheets) != r.earlier.Shards() {
		return nil, errDamaged
	}
	if err := r.count(ctx); err != nil {
		return nil, err
	}
	sheets, err := r.change.Apply(slices.Collect(maps.Values(earlier.sheets)), r.later.Shards())
	if err != nil {
		return nil, err
	}
	return &Result{covered: []Range{{To: len(sheets)}}, sheets: maps.Collect(slices.All(sheets))}, nil
}

// count finds the change to the first census, once.
func (r *Revision) count(ctx context.Context) error {
	if r.change != nil {
		return r.uncounted
	}
	task := &Task{kind: forLoad}
	was, err := r.earlier.sceneOf(ctx, task)
	is, laterErr := r.later.sceneOf(ctx, task)
	if err := cmp.Or(err, laterErr); err != nil {
		return err
	}
	takers := sync.Pool{New: func() any {
		return &[2]*census.Taker{
			r.earlier.newThread(ctx, task, was, Options{}).taker, r.later.newThread(ctx, task, is, Options{}).taker,
		}
	}}
	r.change = census.NewChange(len(r.later.root.Sites))
	r.uncounted = r.delta.Each(ctx, r.mostRows, func(before, after *population.Shard) error {
		pair := takers.Get().(*[2]*census.Taker)
		defer takers.Put(pair)
		return r.change.Replace(pair[0], before, pair[1], after)
	})
	return r.uncounted
}
