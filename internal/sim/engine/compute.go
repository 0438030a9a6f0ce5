package engine

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/sim/load"
)

// Options says how a worker computes. None of it changes what is found for a position.
type Options struct {
	Threads int
	// Keep receives each verdict block once it is final, from any goroutine. It may be nil.
	Keep func(key Key, shard int, block []byte)
	// Yield is called between pieces of work, and may block. It may be nil.
	Yield func()
	// Begin is asked before each position, and may refuse all from some point on, once it has
	// granted the first. The result then covers only those before. It may be nil.
	Begin func(position int) bool
}

func (o Options) grants(position int) bool { return o.Begin == nil || o.Begin(position) }

// granted returns the positions without those that are refused.
func (o Options) granted(positions Range) Range {
	for positions.To > positions.From && !o.grants(positions.To-1) {
		positions.To--
	}
	return positions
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
	if o.Keep {
		j.memos.end(o.Cutoffs, options.Keep)
		return &Result{findings{Covered: []Range{options.granted(positions)}}}, nil
	}
	memo, err := j.memos.of(j, o.Cutoffs)
	if err != nil {
		return nil, err
	}
	var found findings
	switch {
	case o.Pass != nil:
		found, err = j.pass(ctx, o, memo, positions, options)
	case o.RollCall:
		found, err = j.rollCall(ctx, o, memo, positions, options)
	case o.Gather != nil:
		found, err = j.gather(ctx, o, memo, positions, options)
	default:
		found, err = j.step(ctx, o, memo, positions, options)
	}
	positions = options.granted(positions)
	j.layoutOf(o.Pass).Allow(found.Reading, float64(positions.To-positions.From)/float64(o.Units))
	found.Covered = []Range{positions}
	return &Result{found}, err
}

// layoutOf returns the layout by which a round's reading will be read.
func (j *Job) layoutOf(pass *passOrders) *load.Layout {
	if pass != nil && pass.Sample {
		return j.layout.Sampled(j.sampleOneIn())
	}
	return j.layout
}

// thread is one goroutine's part in a task.
type thread interface {
	take(position int) error
	findings() findings
}

// share gives out positions to threads as they become free, and sums what they find.
func share(ctx context.Context, positions Range, options Options, start func() thread) (findings, error) {
	group, ctx := errgroup.WithContext(ctx)
	parts := make([]findings, max(min(options.Threads, positions.To-positions.From), 1))
	var taken atomic.Int64
	for i := range parts {
		group.Go(func() error {
			t := start()
			for {
				position := positions.From + int(taken.Add(1)) - 1
				if position >= positions.To || !options.grants(position) {
					parts[i] = t.findings()
					return nil
				}
				if err := options.pause(ctx); err != nil {
					return err
				}
				if err := t.take(position); err != nil {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return findings{}, err
	}
	for i := range parts[1:] {
		parts[0].add(&parts[1+i])
	}
	return parts[0], nil
}
