package analysis

import (
	"cmp"
	"context"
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
	count    func(lane int, item *T)
	waiting  []*consignment[T]
	counting parallel.Group
	spare    sync.Pool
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

// inOrder is parallel.InOrder for work that calls prepare. It returns once all has been counted.
func (s *sorter[T]) inOrder(ctx context.Context, shards int, work func(number int) (parallel.Commit, error)) error {
	const mostInHand = 64
	s.counting = parallel.NewGroup()
	return cmp.Or(parallel.InOrderUpTo(ctx, shards, mostInHand, work), s.send(), s.counting.Wait())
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
	return func() error { return s.add(c) }, nil
}

func (s *sorter[T]) add(c *consignment[T]) error {
	const most, bytesEach = 48, 2 << 20 // As many again are being counted.
	s.waiting = append(s.waiting, c)
	if len(s.waiting) >= parallel.Affordable(bytesEach, most) {
		return s.send()
	}
	return nil
}

// send has the lanes count all that is waiting. It does not wait for that, or no further shards would be begun.
func (s *sorter[T]) send() error {
	if err := s.counting.Wait(); err != nil {
		return err
	}
	batch := s.waiting
	s.waiting, s.counting = nil, parallel.NewGroup()
	s.counting.Go(func() error { s.countAll(batch); return nil })
	return nil
}

func (s *sorter[T]) countAll(batch []*consignment[T]) {
	parallel.For(lanes, func(lane int) {
		for _, c := range batch {
			for i := c.starts[lane]; i < c.starts[lane+1]; i++ {
				s.count(lane, &c.items[i])
			}
		}
	})
	for _, c := range batch {
		s.spare.Put(c)
	}
}
