package engine

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
)

// The automaton of a long plan is far larger than a processor's cache, so following it is mostly waiting for memory.
// Like resolvers take the same edges, and wait less when they are played together. No result depends on the order.

// longPlan is the number of phases from which that saves more than it costs to find out who is alike.
const longPlan = 16

// A kind is what most decides which edges a resolver takes.
type kind struct {
	profile *profile.Profile
	state   population.State
}

// lineUp returns the places of a shard's resolvers, in the order in which to play them.
func (s *shardRecords) lineUp(shard *population.Shard) []int {
	s.order = resized(s.order, shard.Len())
	for i := range s.order {
		s.order[i] = i
	}
	if s.job.Phases() < longPlan {
		return s.order
	}
	var kinds [][]int
	numbers := map[kind]int{}
	for i := range shard.Len() {
		k := s.kindOf(shard, i)
		number, known := numbers[k]
		if !known {
			number = len(kinds)
			numbers[k], kinds = number, append(kinds, nil)
		}
		kinds[number] = append(kinds[number], i)
	}
	return slices.Concat(kinds...)
}

// kindOf draws a resolver's settings, but none of its schedules.
func (s *shardRecords) kindOf(shard *population.Shard, i int) kind {
	shard.DrawIf(i, &s.drawn, func() bool { return false })
	if len(s.drawn.Behaviours) == 0 {
		return kind{}
	}
	return kind{s.behaviour(0).Profile, s.behaviour(0).State}
}
