package engine

import (
	"math/bits"

	"halvard.example/rollcall/internal/model"
)

// queue orders waiting resolvers by their moment. Moments never go back, so it
// is a radix heap: an entry sits in the bucket of the highest bit in which its
// moment differs from the last one taken.
type queue struct {
	last    model.Moment
	buckets [65][]entry
	// filled has bit i-1 set if bucket i, from 1, has entries.
	filled uint64
}

func (q *queue) push(e entry) {
	i := bits.Len64(uint64(e.due ^ q.last))
	q.buckets[i] = append(q.buckets[i], e)
	q.filled |= 1 << i >> 1
}

// front returns the earliest entries, which share one moment.
func (q *queue) front() []entry {
	if len(q.buckets[0]) == 0 && q.filled != 0 {
		i := bits.TrailingZeros64(q.filled) + 1
		bucket := q.buckets[i]
		q.buckets[i], q.filled, q.last = bucket[:0], q.filled&(q.filled-1), model.Never
		for _, e := range bucket {
			q.last = min(q.last, e.due)
		}
		for _, e := range bucket {
			q.push(e)
		}
	}
	return q.buckets[0]
}

// take removes the front, and appends it to batch.
func (q *queue) take(batch []entry) []entry {
	batch = append(batch, q.front()...)
	q.buckets[0] = q.buckets[0][:0]
	return batch
}
