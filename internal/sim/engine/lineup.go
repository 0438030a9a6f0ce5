package engine

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/profile"
)

// A lineup holds the drawn resolvers of a shard, with like ones together. They take the same edges of the automaton,
// which is far larger than a processor's cache. No result depends on the order in which resolvers are played.
type lineup struct {
	// drawn is by place in the shard.
	drawn []population.Resolver
	// kinds holds those that have been met, and members the places of each one's resolvers.
	kinds   []kind
	members [][]int
}

// A kind is what most decides which edges a resolver takes.
type kind struct {
	profile *profile.Profile
	state   population.State
}

// mostKinds bounds the search for one. Any further kinds stand with the last.
const mostKinds = 32

// draw lines up those of a shard's resolvers that are wanted.
func (l *lineup) draw(shard *population.Shard, wanted func(*population.Resolver) bool) {
	l.drawn, l.kinds = resized(l.drawn, shard.Len()), l.kinds[:0]
	l.members = resized(l.members, mostKinds)
	for i := range l.members {
		l.members[i] = l.members[i][:0]
	}
	for i := range l.drawn {
		r := &l.drawn[i]
		if wanted == nil {
			shard.Draw(i, r)
		} else if !shard.DrawIf(i, r, func() bool { return wanted(r) }) {
			continue
		}
		number := l.number(r)
		l.members[number] = append(l.members[number], i)
	}
}

func (l *lineup) number(r *population.Resolver) int {
	var k kind
	if len(r.Behaviours) > 0 {
		k = kind{r.Behaviours[0].Profile, r.Behaviours[0].State}
	}
	if number := slices.Index(l.kinds, k); number >= 0 {
		return number
	}
	if len(l.kinds) < mostKinds {
		l.kinds = append(l.kinds, k)
	}
	return len(l.kinds) - 1
}

// all yields each resolver with its place in the shard.
func (l *lineup) all(yield func(int, *population.Resolver) bool) {
	for _, places := range l.members {
		for _, i := range places {
			if !yield(i, &l.drawn[i]) {
				return
			}
		}
	}
}
