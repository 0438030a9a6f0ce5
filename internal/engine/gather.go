package engine

import (
	"context"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// rollCall finds the resolvers that have an attempt in the watched spans.
func (j *Job) rollCall(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	return share(ctx, positions, options, func() thread {
		return &caller{memo: memo, watch: newWatch(memo.scene, o.Watched), involved: map[int]load.Members{}}
	})
}

type caller struct {
	memo     *memo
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
		err = c.watch.enlist(c.memo.scene, index, nil, func(i int, _ entry) bool { involved.Add(i); return false })
	}
	if involved.Len() > 0 {
		c.involved[index] = involved
	}
	return err
}

// gatherOrders asks for each segment of time to be settled in one place, by one thread.
//
// A segment starts from the state that the task's cut-offs lead to. That is right
// for the first, and for the others if overload leaves no lasting mark, as when
// another site takes in the dropped. Where it does, the next test finds out.
type gatherOrders struct {
	// Involved is by shard.
	Involved []load.Members
	Segments []root.Span
}

// runUp is how long before its segment a gathering starts, so that fetches under way are in their right state.
const runUp = 3600

func (j *Job) gather(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	return share(ctx, positions, options, func() thread {
		return &gatherer{scene: memo.scene, orders: o, settled: map[int][]byte{}, pause: func() error { return options.pause(ctx) }}
	})
}

type gatherer struct {
	scene   *scene
	orders  *orders
	pause   func() error
	settled map[int][]byte
}

func (g *gatherer) findings() findings { return findings{Settled: g.settled} }

func (g *gatherer) take(position int) error {
	segment := g.orders.Gather.Segments[position]
	network := newWatch(g.scene, g.orders.Watched.Clip(root.Span{From: segment.From - runUp, To: segment.To}))
	var waiting queue
	for index, involved := range g.orders.Gather.Involved {
		err := network.enlist(g.scene, index, &involved, func(_ int, e entry) bool { waiting.push(e); return true })
		if err == nil {
			err = g.pause()
		}
		if err != nil {
			return err
		}
	}

	r := newRationer(g.scene.job.world, network.spans)
	network.settled = r
	var batch []entry
	for turn := 1; len(waiting.front()) > 0; turn++ {
		batch = waiting.take(batch[:0])
		r.ration(batch)
		network.open = batch[0].due + 1
		for _, e := range batch {
			if e.due = network.resume(e.waiter); e.due != model.Never {
				waiting.push(e)
			}
		}
		if turn%4096 == 0 {
			if err := g.pause(); err != nil {
				return err
			}
		}
	}
	g.settled[position] = r.cutoffs.Encode(segment)
	return nil
}

// rationer finds cut-offs in order of time, and is the network of the latest.
type rationer struct {
	world    *model.World
	watched  load.Spans
	cutoffs  load.Cutoffs
	attempts []model.Attempt
	draws    [][]uint32
}

func newRationer(w *model.World, watched load.Spans) *rationer {
	return &rationer{world: w, watched: watched, cutoffs: make(load.Cutoffs, w.Lanes()), draws: make([][]uint32, w.Lanes())}
}

// ration decides the moment at which a batch waits.
func (r *rationer) ration(batch []entry) {
	r.attempts = r.attempts[:0]
	for _, e := range batch {
		r.attempts = e.Attempts(r.attempts)
	}
	if len(r.attempts) == 1 {
		return // a capacity that needs settling is at least one
	}
	for _, attempt := range r.attempts {
		r.draws[attempt.Lane] = append(r.draws[attempt.Lane], attempt.Draw)
	}
	for _, attempt := range r.attempts {
		if draws := r.draws[attempt.Lane]; len(draws) > 0 {
			r.decide(attempt.Lane, batch[0].due.Second(), draws)
			r.draws[attempt.Lane] = draws[:0]
		}
	}
}

// decide adds a cut-off if a watched lane has more draws than it can serve, and reports whether it did.
func (r *rationer) decide(lane model.Lane, second int64, draws []uint32) bool {
	cutoff, overloaded := load.CutoffOf(draws, r.world.Capacity(lane))
	if overloaded {
		overloaded, _ = root.Within(r.watched[lane], second)
	}
	if overloaded {
		r.cutoffs[lane] = append(r.cutoffs[lane], load.Cutoff{Second: int32(second), Draw: cutoff})
	}
	return overloaded
}

func (r *rationer) Admit(lane model.Lane, now int64, draw uint32) (model.Admission, int64) {
	cutoffs := r.cutoffs[lane]
	if last := len(cutoffs) - 1; last >= 0 && int64(cutoffs[last].Second) == now && draw >= cutoffs[last].Draw {
		return model.Dropped, now
	}
	return model.Served, now
}
