package reference

// queue is a heap of actors, the one whose event comes first on top.
type queue []*actor

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	a, b := q[i].Next(), q[j].Next()
	return a < b || a == b && q[i].rank < q[j].rank
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].position, q[j].position = i, j
}

func (q *queue) Push(a any) {
	pushed := a.(*actor)
	pushed.position, *q = len(*q), append(*q, pushed)
}

// Pop is never called, since an actor stays to the end.
func (q *queue) Pop() any { return nil }
