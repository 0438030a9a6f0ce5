package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
)

// stepOrders asks every waiter to go on to one moment, and for the draws there.
type stepOrders struct {
	Open model.Moment
	// Settled holds every cut-off in the watched spans before Open.
	Settled []byte
	// Forecast asks when the resolvers that overload has moved come next.
	Forecast bool
}

type stepFindings struct {
	// Draws holds each lane's attempts at the open moment. The sure losers may be left out.
	Draws [][]uint32
	// Stirring counts the shaken resolvers with an attempt there, and NextShaken is the first later one, or zero.
	Stirring   int64
	NextShaken model.Moment
	Forecast   map[model.Moment]int64
}

func (f *stepFindings) add(other *stepFindings) {
	for lane, draws := range other.Draws {
		f.Draws[lane] = append(f.Draws[lane], draws...)
	}
	f.Stirring += other.Stirring
	f.noteShaken(other.NextShaken)
	for moment, n := range other.Forecast {
		f.expect(moment, n)
	}
}

func (f *stepFindings) noteShaken(due model.Moment) {
	if due != 0 && (f.NextShaken == 0 || due < f.NextShaken) {
		f.NextShaken = due
	}
}

func (f *stepFindings) expect(moment model.Moment, attempts int64) {
	if f.Forecast == nil {
		f.Forecast = map[model.Moment]int64{}
	}
	f.Forecast[moment] += attempts
}

// troupe is one shard's waiters between two steps.
type troupe struct {
	network *watch
	members []member
	// earliest is the first member's moment, and nextShaken the first shaken one's. Until then a step passes the troupe by.
	earliest, nextShaken model.Moment
}

type member struct {
	entry
	// shaken is set while overload has it off its course, and moved if that ever happened.
	shaken, moved bool
	hasTCP        bool
	// only is its attempt at that moment, if alone is set. It saves touching the waiter.
	alone bool
	only  model.Attempt
}

func (j *Job) step(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	settled, err := load.DecodeCutoffs(j.world.Lanes(), o.Step.Settled)
	if err != nil {
		return findings{}, err
	}
	gate := load.NewGate(settled)
	found, err := share(ctx, positions, options, func() thread {
		return &stepper{memo: memo, orders: o, settled: gate, found: stepFindings{Draws: make([][]uint32, j.world.Lanes())}}
	})
	for lane, draws := range found.Step.Draws {
		if cutoff, overloaded := load.CutoffOf(draws, j.world.Capacity(model.Lane(lane))); overloaded {
			found.Step.Draws[lane] = slices.DeleteFunc(draws, func(draw uint32) bool { return draw > cutoff })
		}
	}
	return found, err
}

type stepper struct {
	memo     *memo
	orders   *orders
	settled  *load.Gate
	attempts []model.Attempt
	found    stepFindings
}

func (s *stepper) findings() findings { return findings{Step: s.found} }

func (s *stepper) take(position int) error {
	index, open := s.memo.scene.job.shardAt(position), s.orders.Step.Open
	kept := s.memo.lock(index)
	defer kept.Unlock()
	if t := kept.troupe; t == nil || t.network.open > open || !slices.EqualFunc(t.network.spans, s.orders.Watched, slices.Equal) {
		if err := s.enlist(index, kept); err != nil {
			return err
		}
	}
	t := kept.troupe
	t.network.open, t.network.settled = open, s.settled
	if t.earliest > open && !s.orders.Step.Forecast {
		if t.nextShaken != model.Never {
			s.found.noteShaken(t.nextShaken)
		}
		return nil
	}
	t.earliest, t.nextShaken = model.Never, model.Never
	for i := range t.members {
		m := &t.members[i]
		if m.due < open {
			m.due, m.shaken = t.network.resume(m.waiter), m.Shaken()
			m.moved = m.moved || m.shaken
			s.attempts = m.Attempts(s.attempts[:0])
			if m.alone = len(s.attempts) == 1; m.alone {
				m.only = s.attempts[0]
			}
		}
		if t.earliest = min(t.earliest, m.due); m.shaken {
			t.nextShaken = min(t.nextShaken, m.due)
		}
		if m.due == open || m.moved && m.due != model.Never {
			s.report(m)
		}
	}
	return nil
}

func (s *stepper) enlist(index int, kept *shardMemo) error {
	var involved *load.Members
	if kept.log != nil {
		members := kept.log.Involved(s.orders.Watched)
		involved = &members
	}
	kept.log, kept.blocks, kept.troupe = nil, nil, nil // new cut-offs are coming, and the waiters need the room
	t := &troupe{network: newWatch(s.memo.scene, s.orders.Watched)}
	t.network.open, t.network.settled = s.orders.Step.Open, s.settled
	err := t.network.enlist(s.memo.scene, index, involved, func(_ int, e entry) bool {
		t.members = append(t.members, member{entry: e, shaken: e.Shaken(), moved: e.Shaken(), hasTCP: e.drawn.Behaviours[0].TCP})
		return true
	})
	if err == nil {
		kept.troupe = t
	}
	return err
}

func (s *stepper) report(m *member) {
	switch {
	case m.due == s.orders.Step.Open:
		if s.attempts = append(s.attempts[:0], m.only); !m.alone {
			s.attempts = m.Attempts(s.attempts[:0])
		}
		for _, attempt := range s.attempts {
			s.found.Draws[attempt.Lane] = append(s.found.Draws[attempt.Lane], attempt.Draw)
		}
		if m.shaken {
			s.found.Stirring++
		}
	case m.shaken:
		s.found.noteShaken(m.due)
	case s.orders.Step.Forecast:
		s.found.expect(m.due, 1)
		if m.due.Stage() == model.StageUDP && m.hasTCP {
			s.found.expect(model.At(m.due.Second(), model.StageTCP), 1)
		}
	}
}
