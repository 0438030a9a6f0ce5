package overload

import (
	"container/heap"

	"halvard.example/rollcall/keyset"
)

// agenda holds things by the second in which they are due. Those of one second come in the order in
// which they were added.
type agenda[T any] struct {
	entries entries[T]
	added   int64
}

func (a *agenda[T]) add(second int64, thing T) {
	a.entries = append(a.entries, entry[T]{second, a.added, thing})
	a.added++
	heap.Fix(&a.entries, len(a.entries)-1)
}

// next returns the first second in which anything is due, or keyset.Never.
func (a *agenda[T]) next() int64 {
	if len(a.entries) == 0 {
		return keyset.Never
	}
	return a.entries[0].second
}

// take removes the first thing.
func (a *agenda[T]) take() T {
	thing := a.entries[0].thing
	heap.Pop(&a.entries)
	return thing
}

type entry[T any] struct {
	second, order int64
	thing         T
}

// entries is a heap.Interface whose Push and Pop pass nothing, which spares an allocation.
type entries[T any] []entry[T]

func (e entries[T]) Len() int      { return len(e) }
func (e entries[T]) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *entries[T]) Push(any)     {}

func (e entries[T]) Less(i, j int) bool {
	return e[i].second < e[j].second || e[i].second == e[j].second && e[i].order < e[j].order
}

func (e *entries[T]) Pop() any {
	*e = (*e)[:len(*e)-1]
	return nil
}
