package reference

import (
	"container/heap"

	"halvard.example/rollcall/keyset"
)

// queue is a heap of actors, the one whose event comes first on top.
type queue []queued

// queued keeps an actor's place in time beside it, so that comparing two reads neither.
type queued struct {
	*actor
	at    int64
	order int
}

func (q *queue) add(a *actor) {
	a.position = len(*q)
	heap.Push(q, queued{a, a.Next(), a.rank})
}

// move puts an actor in its place, after its next event may have changed.
func (q *queue) move(a *actor) {
	(*q)[a.position].at = a.Next()
	heap.Fix(q, a.position)
}

// next returns the second of the first event.
func (q *queue) next() int64 {
	if len(*q) == 0 {
		return keyset.Never
	}
	return (*q)[0].at
}

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool {
	a, b := &(*q)[i], &(*q)[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (q *queue) Swap(i, j int) {
	a, b := &(*q)[i], &(*q)[j]
	*a, *b = *b, *a
	a.position, b.position = i, j
}

func (q *queue) Push(a any) { *q = append(*q, a.(queued)) }

// Pop is never called, since an actor stays to the end.
func (q *queue) Pop() any { return nil }

// seconds is a heap, the earliest on top.
type seconds []int64

func (s *seconds) Len() int           { return len(*s) }
func (s *seconds) Less(i, j int) bool { return (*s)[i] < (*s)[j] }
func (s *seconds) Swap(i, j int)      { (*s)[i], (*s)[j] = (*s)[j], (*s)[i] }
func (s *seconds) Push(second any)    { *s = append(*s, second.(int64)) }

func (s *seconds) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
