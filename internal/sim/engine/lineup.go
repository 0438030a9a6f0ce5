package engine

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// The automaton, the shares of an overloaded site and the histories of caches are each larger than a processor's cache,
// so following them is mostly waiting for memory. Like resolvers read the same parts and take the same branches, so
// they are quicker when they are played together. No result depends on the order.

// A kind is what most decides what a resolver reads.
type kind struct {
	profile *profile.Profile
	state   population.State
	// upstreams is their number, and skew the sign of its clock's error, if that is large.
	upstreams, skew                                        int8
	validation                                             population.Validation
	tcp, losesFragments, forwardFirst, repaired, refreshed bool
}

// lineUp returns the places of a shard's resolvers, in the order in which to play them.
func (s *shardRecords) lineUp(shard *population.Shard) []int {
	s.order = resized(s.order, shard.Len())
	for i := range s.order {
		s.order[i] = i
	}
	overloaded := s.player.Scene.Shares.NextDropAnywhere(keyset.Always) != keyset.Never
	// Each place is sorted with the number of its kind and its server above it. Under overload the server comes first.
	const placeBits, serverBits = 16, 32
	numbers := map[kind]int{}
	for i := range s.order {
		k, server := s.kindOf(shard, i)
		number, known := numbers[k]
		if !known {
			number = len(numbers)
			numbers[k] = number
		}
		switch {
		case overloaded:
			number |= server << placeBits
		case k.upstreams > 0:
			number = number<<serverBits | server
		default:
			number <<= serverBits
		}
		s.order[i] |= number << placeBits
	}
	slices.Sort(s.order)
	for i := range s.order {
		s.order[i] %= 1 << placeBits
	}
	return s.order
}

// kindOf draws a resolver's settings, but none of its schedules. It also numbers the site or cache that it asks first.
func (s *shardRecords) kindOf(shard *population.Shard, i int) (k kind, server int) {
	shard.DrawIf(i, &s.drawn, func() bool { return false })
	if len(s.drawn.Behaviours) == 0 {
		return kind{}, 0
	}
	b := &s.drawn.Behaviours[0]
	k = kind{
		profile: b.Profile, state: b.State, validation: b.Validation,
		upstreams: int8(len(b.Upstreams)), skew: int8(cmp.Compare(b.ClockOffset/input.Hour, 0)),
		tcp: b.TCP, losesFragments: b.LosesFragments(), forwardFirst: b.ForwardFirst,
		repaired: b.RepairAfter > 0, refreshed: b.AnchorRefresh.AtStart,
	}
	switch {
	case len(b.Upstreams) > 0:
		return k, len(s.job.root.Sites) + b.Upstreams[0]
	case b.Site != population.None:
		return k, b.Site
	}
	return k, s.job.root.HomeOf(s.drawn.Key)
}
