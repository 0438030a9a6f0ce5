// Package reference is the scheduler that anyone can read: one queue, every event in
// time order, nothing skipped. It defines the right answer, and the engine must
// give the same records.
package reference

import (
	"container/heap"
	"slices"

	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/verdict"
)

// Outcome is a whole rehearsal.
type Outcome struct {
	// Records is indexed by resolver, then by phase.
	Records [][]verdict.Record
	// Overloads lists each second in which a lane had more attempts than it could serve.
	Overloads []Overload
	Events    int64
}

// Overload is one such second.
type Overload struct {
	Lane             resolver.Lane
	Second, Attempts int64
}

// actor is one behaviour of one resolver.
type actor struct {
	resolver.Resolver
	surroundings resolver.Surroundings
	due          resolver.Moment
	order        int
	// addsLoad is set for a resolver's first behaviour only.
	addsLoad bool
}

type scheduler struct {
	world    *resolver.World
	queue    queue
	network  network
	pressure *pressure
	outcome  Outcome
}

// Rehearse simulates every resolver of the roster through the whole timeline.
func Rehearse(timeline *keyset.Timeline, roster *population.Roster) (*Outcome, error) {
	resolvers, err := drawAll(roster)
	if err != nil {
		return nil, err
	}
	s := scheduler{world: resolver.NewWorld(timeline), network: network{}}
	s.pressure = newPressure(s.world)
	accounts := s.start(resolvers)
	actors := slices.Clone(s.queue)

	for len(s.queue) > 0 && s.queue[0].due.Second() < timeline.End {
		s.serve(s.queue[0].due)
	}

	for _, a := range actors {
		a.Finish(timeline.End)
	}
	for _, behaviours := range accounts {
		records := make([]verdict.Record, len(timeline.Phases))
		resolver.Judge(records, behaviours)
		s.outcome.Records = append(s.outcome.Records, records)
	}
	return &s.outcome, nil
}

func drawAll(roster *population.Roster) ([]population.Resolver, error) {
	resolvers := make([]population.Resolver, roster.Len())
	for i := range roster.Shards() {
		shard, err := roster.Shard(i)
		if err != nil {
			return nil, err
		}
		for j := range shard.Len() {
			shard.Draw(j, &resolvers[shard.First+j])
		}
	}
	return resolvers, nil
}

// start queues an actor for each behaviour, and returns their accounts by resolver.
func (s *scheduler) start(resolvers []population.Resolver) [][]resolver.Account {
	accounts, actors := make([][]resolver.Account, len(resolvers)), make([][]actor, len(resolvers))
	for i, r := range resolvers {
		accounts[i], actors[i] = make([]resolver.Account, len(r.Behaviours)), make([]actor, len(r.Behaviours))
	}
	for i, r := range resolvers {
		for j := range r.Behaviours {
			a, b := &actors[i][j], &r.Behaviours[j]
			a.surroundings = resolver.Surroundings{World: s.world, Network: s.network, Pressure: s.pressure, Account: &accounts[i][j]}
			if b.Upstream != population.None {
				a.surroundings.Upstream = &actors[b.Upstream][0].Resolver
			}
			for above := b.Upstream; above != population.None; above = resolvers[above].Behaviours[0].Upstream {
				a.surroundings.Depth++
			}
			if j == 0 {
				a.surroundings.Meter = s.pressure
			}
			a.Start(&a.surroundings, r.Key, b)
			a.due, a.order, a.addsLoad = a.Next(), len(s.queue), j == 0
			heap.Push(&s.queue, a)
		}
	}
	return accounts
}

// serve handles every event of one moment.
func (s *scheduler) serve(moment resolver.Moment) {
	var due []*actor
	var attempts []resolver.Attempt
	for len(s.queue) > 0 && s.queue[0].due == moment {
		a, _ := heap.Pop(&s.queue).(*actor)
		due = append(due, a)
		if a.addsLoad {
			attempts = a.Attempts(attempts)
		}
	}
	s.ration(attempts, moment.Second())
	for _, a := range due {
		for ; a.due == moment; a.due = a.Next() {
			a.Step()
			s.outcome.Events++
		}
		heap.Push(&s.queue, a)
	}
}

// ration lets each lane serve the attempts with the lowest draws, up to its capacity.
func (s *scheduler) ration(attempts []resolver.Attempt, second int64) {
	clear(s.network)
	for lane := range resolver.Lane(s.world.Lanes()) {
		capacity := s.world.Capacity(lane)
		if int64(len(attempts)) <= capacity || capacity == 0 {
			continue
		}
		var draws []uint32
		for _, attempt := range attempts {
			if attempt.Lane == lane {
				draws = append(draws, attempt.Draw)
			}
		}
		if int64(len(draws)) > capacity {
			slices.Sort(draws)
			s.network[lane] = draws[capacity]
			s.outcome.Overloads = append(s.outcome.Overloads, Overload{lane, second, int64(len(draws))})
		}
	}
}

// network holds the lowest draw that each overloaded lane drops in the current moment.
type network map[resolver.Lane]uint32

func (n network) Admit(lane resolver.Lane, now int64, draw uint32) (resolver.Admission, int64) {
	if cutoff, overloaded := n[lane]; overloaded && draw >= cutoff {
		return resolver.Dropped, now
	}
	return resolver.Served, now
}
