package reference

// wheel holds items by the second in which they are due, and gives those of a second back in the order in which they
// were added. Every second must be taken, in order, unless it is empty.
type wheel[T any] struct {
	// slots holds the items of the present turn, and later those of the others, by turn.
	turn  int64
	slots [wheelSlots][]T
	later map[int64]*[]dated[T]
	// spare holds lists that have been taken. The last of them is the likeliest to be in the processor's cache.
	spare [][]T
	taken []T
}

const wheelSlots, keptRoom = 4096, 64

type dated[T any] struct {
	at   int64
	item T
}

func (w *wheel[T]) add(at int64, item T) {
	if turn := at / wheelSlots; turn != w.turn {
		list := w.later[turn]
		if list == nil {
			if w.later == nil {
				w.later = map[int64]*[]dated[T]{}
			}
			list = new([]dated[T])
			w.later[turn] = list
		}
		*list = append(*list, dated[T]{at, item})
		return
	}
	slot := &w.slots[at%wheelSlots]
	if last := len(w.spare) - 1; *slot == nil && last >= 0 {
		*slot, w.spare = w.spare[last], w.spare[:last]
	}
	*slot = append(*slot, item)
}

// turnTo must precede the first use of a second in each turn.
func (w *wheel[T]) turnTo(now int64) {
	w.turn = now / wheelSlots
	if list := w.later[w.turn]; list != nil {
		delete(w.later, w.turn)
		for _, d := range *list {
			w.add(d.at, d.item)
		}
	}
}

// due returns the items of a second of the present turn, and leaves them there.
func (w *wheel[T]) due(now int64) []T { return w.slots[now%wheelSlots] }

// take removes the items of a second. The list lasts until the next call.
func (w *wheel[T]) take(now int64) []T {
	// Unless those that have too much room were dropped, each would come to have room for the largest burst.
	if w.taken != nil && cap(w.taken) <= 4*len(w.taken)+keptRoom {
		w.spare = append(w.spare, w.taken[:0])
	}
	slot := &w.slots[now%wheelSlots]
	w.taken, *slot = *slot, nil
	return w.taken
}
