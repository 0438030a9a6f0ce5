package engine

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/population"
)

// Options says how a worker computes. None of it changes a result.
type Options struct {
	Threads int
	// Keep receives each verdict block once it is final, from any goroutine. It may be nil.
	Keep func(key Key, shard int, block []byte)
	// Yield is called between pieces of work, and may block. It may be nil.
	Yield func()
}

func (o Options) pause(ctx context.Context) error {
	if o.Yield != nil {
		o.Yield()
	}
	return ctx.Err()
}

// Compute does a task for a range of its positions.
func (j *Job) Compute(ctx context.Context, task *Task, positions Range, options Options) (*Result, error) {
	o := &task.orders
	if positions.From < 0 || positions.From > positions.To || positions.To > o.Units {
		return nil, fmt.Errorf("positions %v are not among the task's %d", positions, o.Units)
	}
	cutoffs, err := load.DecodeCutoffs(j.world.Lanes(), o.Cutoffs)
	if err != nil {
		return nil, err
	}
	var found findings
	switch {
	case o.Pass != nil:
		found, err = j.pass(ctx, o, cutoffs, positions, options)
	case o.Settle != nil:
		found, err = j.settle(ctx, o.Settle, cutoffs, options)
	default:
		j.provisional.release(o.Cutoffs, options.Keep)
	}
	found.Covered = []Range{positions}
	return &Result{found}, err
}

// eachShard shares the shards of some positions among threads. Each thread
// calls start once, for the function that takes its shards and one to call at the end.
func (j *Job) eachShard(ctx context.Context, positions Range, options Options, start func() (take func(int, *population.Shard), finish func())) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range max(min(options.Threads, positions.To-positions.From), 1) {
		group.Go(func() error {
			take, finish := start()
			for {
				position := positions.From + int(taken.Add(1)) - 1
				if position >= positions.To {
					finish()
					return nil
				}
				if err := options.pause(ctx); err != nil {
					return err
				}
				index := j.shardAt(position)
				shard, err := j.roster.Shard(index)
				if err != nil {
					return err
				}
				take(index, shard)
			}
		})
	}
	return group.Wait()
}
