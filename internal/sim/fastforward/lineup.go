package fastforward

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
)

// The automaton, the shares of an overloaded site and the histories of caches are each larger than a processor's cache,
// so following them is mostly waiting for memory. Like resolvers read the same parts and take the same branches, so
// they are quicker when they are played together. No result depends on the order.

// A Lineup finds the order in which to play some resolvers, or their behaviours.
type Lineup struct {
	// ranks holds each one's place, with its kind and its server above that.
	ranks []int
}

const placeBits, kindBits, serverBits = 20, 17, 25

// Add gives the next place to a resolver, whose Outline is enough. Under overload its server counts most.
func (l *Lineup) Add(root *Root, r *population.Resolver, overloaded bool) {
	rank := 0
	if len(r.Behaviours) > 0 {
		b := &r.Behaviours[0]
		rank = kindOf(b)
		switch {
		case overloaded:
			rank |= serverOf(root, r.Key, b) << kindBits
		case len(b.Upstreams) > 0:
			rank = rank<<serverBits | serverOf(root, r.Key, b)
		default:
			rank <<= serverBits
		}
	}
	l.ranks = append(l.ranks, rank<<placeBits|len(l.ranks))
}

// Take empties it, and returns the places in order. They hold until the next Add.
func (l *Lineup) Take() []int {
	places := l.ranks
	slices.Sort(places)
	for i := range places {
		places[i] &= 1<<placeBits - 1
	}
	l.ranks = l.ranks[:0]
	return places
}

// kindOf hashes what most decides what a behaviour reads.
func kindOf(b *population.Behaviour) int {
	p := b.Profile
	kind, skew := int(p.MaxTTL)+p.MaxReply, cmp.Compare(b.ClockOffset/input.Hour, 0)
	for _, term := range [...]int{len(p.Name), p.Tries, int(b.State), int(b.Validation), len(b.Upstreams), skew} {
		kind = kind*31 + term
	}
	repaired := b.RepairAfter > 0
	for _, has := range [...]bool{b.TCP, b.LosesFragments(), b.ForwardFirst, repaired, b.AnchorRefresh.AtStart} {
		kind *= 2
		if has {
			kind++
		}
	}
	return kind & (1<<kindBits - 1)
}

// serverOf numbers the site or cache that a behaviour asks first.
func serverOf(root *Root, key draw.Key, b *population.Behaviour) int {
	switch {
	case len(b.Upstreams) > 0:
		return (len(root.Sites) + b.Upstreams[0]) & (1<<serverBits - 1)
	case b.Site != population.None:
		return b.Site
	}
	return root.HomeOf(key)
}
