package reference

// wheel holds items by the second in which they are due. Every second must be taken, in order.
type wheel[T any] struct {
	slots [wheelSlots][]dated[T]
	taken []T
}

const wheelSlots, keptRoom = 4096, 64

type dated[T any] struct {
	at   int64
	item T
}

func (w *wheel[T]) add(at int64, item T) {
	slot := &w.slots[at%wheelSlots]
	*slot = append(*slot, dated[T]{at, item})
}

// empty reports whether a second is sure to have no items, and so need not be taken.
func (w *wheel[T]) empty(now int64) bool { return len(w.slots[now%wheelSlots]) == 0 }

// take removes the items of a second. The list lasts until the next call.
func (w *wheel[T]) take(now int64) []T {
	slot := &w.slots[now%wheelSlots]
	later := (*slot)[:0]
	w.taken = w.taken[:0]
	for _, d := range *slot {
		if d.at == now {
			w.taken = append(w.taken, d.item)
		} else {
			later = append(later, d)
		}
	}
	if cap(later) > 4*len(later)+keptRoom { // Or each slot would keep room for the largest burst.
		later = append([]dated[T](nil), later...)
	}
	*slot = later
	return w.taken
}
