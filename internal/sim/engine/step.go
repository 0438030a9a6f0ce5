package engine

import (
	"context"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// stepOrders asks every waiter to go on to one moment, and to look ahead from there.
type stepOrders struct {
	Open resolver.Moment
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
	Lane   resolver.Lane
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
	// It is kept as a sleeper at first, and whole once it has been moved on often enough to be worth the room.
	sleeper *sleeper
	whole   *waiter
	due     resolver.Moment
	// ticket decides in which samples it is.
	ticket uint32
	// lane is where it waits. moved is set once the settlement has dropped one of its attempts.
	lane          resolver.Lane
	moved, hasTCP bool
	rests         uint8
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
	// spare is where a sleeper wakes, and saved is room for its state.
	spare waiter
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
		var x *waiter
		if m.due < step.Open {
			x = s.wake(t.network, m)
			m.due = t.network.resume(x)
			s.rest(t.network, m, x)
		}
		switch sampled := uint64(m.ticket)*uint64(step.Window.OneIn) < 1<<32; {
		case m.due.Second() >= step.Window.To:
		case step.Forecast && sampled && m.moved:
			s.forecast(m)
		case !step.Forecast && (sampled || step.Window.Bands != nil):
			if x == nil {
				x = s.wake(t.network, m)
			}
			t.network.ahead = &s.scout
			s.scout.explore(x, sampled)
			t.network.ahead = nil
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

func (s *stepper) wake(network *watch, m *member) *waiter {
	const restsAsSleeper = 3
	if m.whole != nil {
		return m.whole
	}
	x, asleep := &s.spare, m.sleeper
	behaviour := &asleep.behaviour
	if m.rests >= restsAsSleeper {
		x = &waiter{behaviour: *behaviour}
		m.whole, m.sleeper, behaviour = x, nil, &x.behaviour
	}
	x.env = s.memo.scene.surround(behaviour)
	x.env.Network = network
	x.Restore(&x.env, asleep.key, behaviour, asleep.state)
	return x
}

// rest notes what became of a waiter that has just been resumed.
func (s *stepper) rest(network *watch, m *member, x *waiter) {
	m.lane, m.moved = network.stoppedAt, m.moved || network.dropped
	if m.due == resolver.Never {
		m.sleeper, m.whole = nil, nil
	} else if m.sleeper != nil {
		s.saved = x.Save(s.saved[:0])
		m.sleeper.state = append(m.sleeper.state[:0], s.saved...)
		m.rests++
	}
}

// forecast adds a waiter's next attempt, and the one over TCP that may follow it.
func (s *stepper) forecast(m *member) {
	second := int32(m.due.Second())
	s.found.Expected = append(s.found.Expected, visit{second, m.lane})
	if tcp := resolver.LaneOf(m.lane.Site(), keyset.TCP); m.hasTCP && m.lane != tcp {
		s.found.Expected = append(s.found.Expected, visit{second, tcp})
	}
}
