package engine

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// rollCall finds the resolvers that have an attempt in the watched spans.
func (j *Job) rollCall(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	return share(ctx, positions, options, func() thread {
		return &caller{memo: memo, orders: o, watch: newWatch(memo.scene, o.Watched), involved: map[int]load.Members{}}
	})
}

type caller struct {
	memo     *memo
	orders   *orders
	watch    *watch
	involved map[int]load.Members
}

func (c *caller) findings() findings { return findings{Involved: c.involved} }

func (c *caller) take(position int) (err error) {
	index := c.memo.scene.job.shardAt(position)
	kept := c.memo.lock(index)
	defer kept.Unlock()
	var involved load.Members
	if kept.log != nil {
		involved = kept.log.Involved(c.watch.spans)
	} else {
		err = c.watch.enlist(c.memo.scene, c.orders, index, nil, func(i int, _ entry) bool { involved.Add(i); return false })
	}
	if involved.Len() > 0 {
		c.involved[index] = involved
	}
	return err
}

// gatherOrders asks for the watched spans to be settled in one place.
type gatherOrders struct {
	// Involved is by shard.
	Involved []load.Members
}

func (j *Job) gather(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	if positions.From == positions.To {
		return findings{}, nil
	}
	g := newGathering(memo.scene, o.Watched, options.Threads)
	shards := make([][]entry, len(o.Gather.Involved))
	var group errgroup.Group
	group.SetLimit(max(options.Threads, 1))
	for index, involved := range o.Gather.Involved {
		group.Go(func() error {
			if err := options.pause(ctx); err != nil {
				return err
			}
			return newWatch(memo.scene, o.Watched).enlist(memo.scene, o, index, &involved, func(_ int, e entry) bool {
				shards[index] = append(shards[index], e)
				return true
			})
		})
	}
	if err := group.Wait(); err != nil {
		return findings{}, err
	}
	g.invite(slices.Concat(shards...))
	err := g.settle(func() error { return options.pause(ctx) })
	return findings{Settled: g.cutoffs.Encode(keyset.Span{To: keyset.Never})}, err
}
