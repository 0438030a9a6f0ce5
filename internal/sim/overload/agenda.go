package overload

import (
	"container/heap"

	"halvard.example/rollcall/keyset"
)

// agenda holds things by the second in which they are due. Those of one second come in the order in which they were added.
type agenda[T any] struct {
	seconds seconds
	due     map[int64][]T
}

func (a *agenda[T]) add(second int64, thing T) {
	if a.due == nil {
		a.due = map[int64][]T{}
	}
	things := a.due[second]
	if a.due[second] = append(things, thing); things == nil {
		heap.Push(&a.seconds, second)
	}
}

// next returns the first second in which anything is due, or keyset.Never.
func (a *agenda[T]) next() int64 {
	if len(a.seconds) == 0 {
		return keyset.Never
	}
	return a.seconds[0]
}

// take removes the things of the first second.
func (a *agenda[T]) take() []T {
	second, _ := heap.Pop(&a.seconds).(int64)
	things := a.due[second]
	delete(a.due, second)
	return things
}

type seconds []int64

func (s seconds) Len() int           { return len(s) }
func (s seconds) Less(i, j int) bool { return s[i] < s[j] }
func (s seconds) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *seconds) Push(second any)   { *s = append(*s, second.(int64)) }

func (s *seconds) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
