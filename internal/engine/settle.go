package engine

import (
	"context"
	"sync"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/root"
)

// settleOrders asks one worker to find the cut-offs in the watched spans.
//
// It runs each resolver until its first attempt in a watched span, and there
// the resolver waits. The waiting ones then go on in order of time, as under the
// plain scheduler. Outside the spans, the task's cut-offs are taken on trust.
type settleOrders struct{ Watched load.Spans }

// waiter is a resolver with all that it needs to go on later.
type waiter struct {
	model.Resolver
	env   model.Surroundings
	drawn population.Resolver
}

// watch is the network of a settlement.
type watch struct {
	gate    *load.Gate
	spans   load.Spans
	decided model.Moment
	// lowestDropped is each lane's cut-off at the decided moment, or noCutoff.
	lowestDropped []uint64
}

const noCutoff = 1 << 32

func (w *watch) Admit(lane model.Lane, now int64, draw uint32) (model.Admission, int64) {
	watched, until := root.Within(w.spans[lane], now)
	switch {
	case !watched:
		admission, openUntil := w.gate.Admit(lane, now, draw)
		return admission, min(openUntil, until)
	case lane.Moment(now) > w.decided:
		return model.Undecided, now
	case uint64(draw) >= w.lowestDropped[lane]:
		return model.Dropped, now
	}
	return model.Served, now
}

func (j *Job) settle(ctx context.Context, o *settleOrders, cutoffs load.Cutoffs, options Options) (findings, error) {
	end := o.Watched.Hull().To
	scene := j.newScene(cutoffs, end)
	network := &watch{gate: scene.gate, spans: o.Watched, decided: -1, lowestDropped: make([]uint64, j.world.Lanes())}
	waiting, err := j.gather(ctx, scene, network, options)
	if err != nil {
		return findings{}, err
	}

	settled, draws := make(load.Cutoffs, j.world.Lanes()), make([][]uint32, j.world.Lanes())
	var batch []entry
	var attempts []model.Attempt
	for turn := 0; len(waiting.front()) > 0; turn++ {
		if turn%4096 == 0 {
			if err := options.pause(ctx); err != nil {
				return findings{}, err
			}
		}
		batch, attempts = waiting.take(batch[:0]), attempts[:0]
		for _, e := range batch {
			attempts = e.Attempts(attempts)
		}
		for _, attempt := range attempts {
			draws[attempt.Lane] = append(draws[attempt.Lane], attempt.Draw)
		}
		network.decided = batch[0].due
		for _, attempt := range attempts {
			lane, second := attempt.Lane, network.decided.Second()
			if len(draws[lane]) == 0 {
				continue
			}
			network.lowestDropped[lane] = noCutoff
			watched, _ := root.Within(o.Watched[lane], second)
			if cutoff, overloaded := load.CutoffOf(draws[lane], j.world.Capacity(lane)); overloaded && watched {
				network.lowestDropped[lane] = uint64(cutoff)
				settled[lane] = append(settled[lane], load.Cutoff{Second: int32(second), Draw: cutoff})
			}
			draws[lane] = draws[lane][:0]
		}
		for _, e := range batch {
			if !e.Run(end) {
				waiting.push(entry{e.Next(), e.waiter})
			}
		}
	}
	return findings{Settled: settled.Encode(root.Span{To: end})}, scene.failure()
}

// gather queues every resolver that has an attempt in a watched span.
func (j *Job) gather(ctx context.Context, scene *scene, network *watch, options Options) (*queue, error) {
	var waiting queue
	var mutex sync.Mutex
	err := j.eachShard(ctx, Range{To: j.Shards()}, options, func() (func(int, *population.Shard), func()) {
		var found []entry
		next := new(waiter)
		take := func(_ int, shard *population.Shard) {
			for i := range shard.Len() {
				if shard.Draw(i, &next.drawn); !addsLoad(&next.drawn) {
					continue
				}
				next.env = scene.surround(&next.drawn.Behaviours[0])
				next.env.Network = network
				next.Start(&next.env, next.drawn.Key, &next.drawn.Behaviours[0])
				if !next.Run(scene.end) {
					found, next = append(found, entry{next.Next(), next}), new(waiter)
				}
			}
		}
		return take, func() {
			mutex.Lock()
			defer mutex.Unlock()
			for _, e := range found {
				waiting.push(e)
			}
		}
	})
	return &waiting, err
}
