package resolver

import "iter"

// Times is a batch of seconds. It is passed by value, so that a resolver needs no memory for it.
type Times struct {
	// Each listed second stands for Count of them, Gap apart.
	Count, Gap int64
	length     int32
	at         [35]int32
}

// Listed returns the listed seconds.
func (t *Times) Listed() []int32 { return t.at[:t.length] }

// All yields every second.
func (t *Times) All() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, first := range t.Listed() {
			for i := range t.Count {
				if !yield(int64(first) + i*t.Gap) {
					return
				}
			}
		}
	}
}

// Add lists a second, and reports whether the batch is now full.
func (t *Times) Add(second int64) (full bool) {
	t.at[t.length] = int32(second)
	t.length++
	return int(t.length) == len(t.at)
}

// after returns the times that come so many seconds later.
func (t *Times) after(seconds int64) Times {
	later := *t
	if seconds != 0 {
		for i := range later.Listed() {
			later.at[i] += int32(seconds)
		}
	}
	return later
}
