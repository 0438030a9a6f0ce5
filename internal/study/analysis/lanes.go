package analysis

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/parallel"
)

// Adding up by owner is mostly waiting for the owners' memory, and one core would take a second over it where most
// resolvers are in trouble. So the owners are shared out among lanes, each with sums of its own that fit in a core's
// cache. A lane still sees its resolvers in the population's order, and no sum depends on timing.
const lanes = 64

// A nameHash stands for an owner's name, which lies elsewhere in memory.
type nameHash xxh3.Uint128

func hashName(name string) nameHash { return nameHash(xxh3.HashString128(name)) }

func (h nameHash) lane() int { return int(h.Lo % lanes) }

// A sorter takes items to their lanes, once they are enough to be worth waking other cores for.
type sorter[T any] struct {
	laneOf func(*T) int
	// count must not keep the pointer.
	count   func(lane int, item *T)
	waiting []*consignment[T]
	spare   sync.Pool
}

// A consignment is one shard's items, in the order of their lanes.
type consignment[T any] struct {
	items  []T
	starts [lanes + 1]int32
}

func (s *sorter[T]) empty() *consignment[T] {
	if c, ok := s.spare.Get().(*consignment[T]); ok {
		*c = consignment[T]{items: c.items[:0]}
		return c
	}
	return new(consignment[T])
}

// prepare sorts the items that find appends. It is safe for concurrent use, but the commits are not.
func (s *sorter[T]) prepare(find func(room []T) ([]T, error)) (_ parallel.Commit, err error) {
	found := s.empty()
	defer s.spare.Put(found)
	found.items, err = find(found.items)
	if err != nil || len(found.items) == 0 {
		return func() error { return nil }, err
	}
	c := s.empty()
	c.items = slices.Grow(c.items, len(found.items))[:len(found.items)]
	for i := range found.items {
		c.starts[s.laneOf(&found.items[i])+1]++
	}
	for lane := range lanes {
		c.starts[lane+1] += c.starts[lane]
	}
	next := c.starts
	for i := range found.items {
		lane := s.laneOf(&found.items[i])
		c.items[next[lane]] = found.items[i]
		next[lane]++
	}
	return func() error { s.add(c); return nil }, nil
}

func (s *sorter[T]) add(c *consignment[T]) {
	const most, bytesEach = 96, 1 << 20
	s.waiting = append(s.waiting, c)
	if len(s.waiting) >= parallel.Affordable(bytesEach, most) {
		s.flush()
	}
}

// flush counts all that is waiting.
func (s *sorter[T]) flush() {
	parallel.For(lanes, func(lane int) {
		for _, c := range s.waiting {
			for i := c.starts[lane]; i < c.starts[lane+1]; i++ {
				s.count(lane, &c.items[i])
			}
		}
	})
	for _, c := range s.waiting {
		s.spare.Put(c)
	}
	s.waiting = nil
}
