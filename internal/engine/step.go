package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/load"
	"halvard.example/rollcall/internal/model"
	"halvard.example/rollcall/internal/root"
)

// stepOrders asks every waiter to go on to one moment, and to look ahead from there.
type stepOrders struct {
	Open model.Moment
	// Settled holds every cut-off in the watched spans before Open.
	Settled []byte
	// Window is how far to look, and OneIn there how closely.
	Window window
	// Forecast asks only when the resolvers that overload has moved come next.
	Forecast bool
}

type stepFindings struct {
	// Until is where the window had to end.
	Until int64
	// Served and Dropped count, by cell, the attempts that have a sure fate and are in no tree.
	Served, Dropped []int64
	Trees           forest
	// Expected answers a forecast, with one element for each attempt.
	Expected []visit
}

// visit is a lane in one second.
type visit struct {
	Second int32
	Lane   model.Lane
}

func (f *stepFindings) add(other *stepFindings) {
	f.Until = min(f.Until, other.Until)
	for cell := range other.Served {
		f.Served[cell] += other.Served[cell]
		f.Dropped[cell] += other.Dropped[cell]
	}
	f.Trees, f.Expected = append(f.Trees, other.Trees...), append(f.Expected, other.Expected...)
}

// troupe is one shard's waiters between two steps.
type troupe struct {
	network *watch
	members []member
}

// member holds what a step needs to know of a waiter without waking it.
type member struct {
	*sleeper
	due model.Moment
	// ticket decides in which samples it is.
	ticket uint32
	// lane is where it waits. moved is set once the settlement has dropped one of its attempts.
	lane          model.Lane
	moved, hasTCP bool
}

func (j *Job) step(ctx context.Context, o *orders, memo *memo, positions Range, options Options) (findings, error) {
	settled, err := load.DecodeCutoffs(j.world.Lanes(), o.Step.Settled)
	if err != nil {
		return findings{}, err
	}
	gate, w := load.NewGate(settled), &o.Step.Window
	return share(ctx, positions, options, func() thread {
		s := &stepper{memo: memo, orders: o, settled: gate, found: stepFindings{Until: w.To}}
		if !o.Step.Forecast {
			s.found.Served, s.found.Dropped = make([]int64, w.cells()), make([]int64, w.cells())
		}
		s.scout = scout{window: w, found: &s.found}
		return s
	})
}

type stepper struct {
	memo    *memo
	orders  *orders
	settled *load.Gate
	scout   scout
	// awake is the one waiter that is not a sleeper, and saved is room for its state.
	awake waiter
	saved []byte
	found stepFindings
}

func (s *stepper) findings() findings { return findings{Step: &s.found} }

func (s *stepper) take(position int) error {
	index, step := s.memo.scene.job.shardAt(position), s.orders.Step
	kept := s.memo.lock(index)
	defer kept.Unlock()
	if t := kept.troupe; t == nil || t.network.open > step.Open || !slices.EqualFunc(t.network.spans, s.orders.Watched, slices.Equal) {
		if err := s.enlist(index, kept); err != nil {
			return err
		}
	}
	t := kept.troupe
	t.network.open, t.network.settled = step.Open, s.settled
	for i := range t.members {
		m := &t.members[i]
		woken := m.due < step.Open
		if woken {
			s.wake(t.network, m)
			m.due = t.network.resume(&s.awake)
			s.rest(t.network, m, &s.awake)
		}
		if m.due.Second() < step.Window.To {
			s.lookAhead(t.network, m, woken)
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
	err := t.network.enlist(s.memo.scene, s.orders, index, involved, func(_ int, e entry) bool {
		m := member{sleeper: &sleeper{behaviour: e.behaviour, key: e.key}, due: e.due, ticket: uint32(e.key), hasTCP: e.behaviour.TCP}
		s.rest(t.network, &m, e.waiter)
		t.members = append(t.members, m)
		return false
	})
	if err == nil {
		kept.troupe = t
	}
	return err
}

func (s *stepper) wake(network *watch, m *member) {
	x := &s.awake
	x.env = s.memo.scene.surround(&m.behaviour)
	x.env.Network = network
	x.Restore(&x.env, m.key, &m.behaviour, m.state)
}

// rest notes what became of a waiter that has just been resumed.
func (s *stepper) rest(network *watch, m *member, x *waiter) {
	m.lane, m.moved = network.stoppedAt, m.moved || network.dropped
	if m.due == model.Never {
		m.sleeper = nil
		return
	}
	s.saved = x.Save(s.saved[:0])
	m.state = append(m.state[:0], s.saved...)
}

func (s *stepper) lookAhead(network *watch, m *member, woken bool) {
	step := s.orders.Step
	sampled := uint64(m.ticket)*uint64(step.Window.OneIn) < 1<<32
	switch {
	case step.Forecast && sampled && m.moved:
		second := int32(m.due.Second())
		s.found.Expected = append(s.found.Expected, visit{second, m.lane})
		if tcp := model.LaneOf(m.lane.Site(), root.TCP); m.hasTCP && m.lane != tcp {
			s.found.Expected = append(s.found.Expected, visit{second, tcp})
		}
	case !step.Forecast && (sampled || step.Window.Bands != nil):
		if !woken {
			s.wake(network, m)
		}
		network.ahead = &s.scout
		s.scout.explore(&s.awake.Resolver, sampled)
		network.ahead = nil
	}
}
