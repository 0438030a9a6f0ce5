package fastforward

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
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

// A Lineup finds the order in which to play the resolvers of a shard, or their behaviours.
type Lineup struct {
	// ranks holds each one's place, with the number of its kind and its server above that.
	ranks []int
	kinds map[kind]int
}

const placeBits, kindBits, serverBits = 20, 12, 30

// Add gives the next place to a resolver, whose settings are enough. Under overload its server counts most.
func (l *Lineup) Add(root *Root, r *population.Resolver, overloaded bool) {
	k, server := kindOf(root, r)
	number, known := l.kinds[k]
	if !known {
		if l.kinds == nil {
			l.kinds = map[kind]int{}
		}
		number = len(l.kinds)
		l.kinds[k] = number
	}
	switch {
	case overloaded:
		number |= server << kindBits
	case k.upstreams > 0:
		number = number<<serverBits | server
	default:
		number <<= serverBits
	}
	l.ranks = append(l.ranks, number<<placeBits|len(l.ranks))
}

// Take empties it, and returns the places in order. They hold until the next Add.
func (l *Lineup) Take() []int {
	places := l.ranks
	slices.Sort(places)
	for i := range places {
		places[i] &= 1<<placeBits - 1
	}
	l.ranks = l.ranks[:0]
	clear(l.kinds)
	return places
}

// kindOf also numbers the site or cache that a resolver asks first.
func kindOf(root *Root, r *population.Resolver) (k kind, server int) {
	if len(r.Behaviours) == 0 {
		return kind{}, 0
	}
	b := &r.Behaviours[0]
	k = kind{
		profile: b.Profile, state: b.State, validation: b.Validation,
		upstreams: int8(len(b.Upstreams)), skew: int8(cmp.Compare(b.ClockOffset/input.Hour, 0)),
		tcp: b.TCP, losesFragments: b.LosesFragments(), forwardFirst: b.ForwardFirst,
		repaired: b.RepairAfter > 0, refreshed: b.AnchorRefresh.AtStart,
	}
	switch {
	case len(b.Upstreams) > 0:
		return k, len(root.Sites) + b.Upstreams[0]
	case b.Site != population.None:
		return k, b.Site
	}
	return k, root.HomeOf(r.Key)
}
