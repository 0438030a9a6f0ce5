package overload

import (
	"reflect"

	"halvard.example/rollcall/internal/base/memory"
)

// Ration has the count's long lists grow only with an allocator's leave, until EndRation.
func (c *Count) Ration(allocator memory.Allocator) { c.allocator = allocator }

// EndRation fails if the allocator has, and the count is then of no use.
func (c *Count) EndRation() error {
	const many, copies = 1 << 18, 2 // Sorting many changes takes much memory too.
	if c.allocator != nil && c.failure == nil && len(c.pending) > many {
		c.failure = c.allocator(copies*int64(len(c.pending))*int64(reflect.TypeFor[sourceChange]().Size()), c.settle)
	}
	c.allocator = nil
	return c.failure
}

// makeRoom reports whether a list of a count can take one more. It doubles, where append would grow by only a quarter.
func makeRoom[T any](c *Count, list *[]T) bool {
	if c.failure == nil && len(*list) == cap(*list) {
		c.failure = memory.Reserve(c.allocator, list, 2*len(*list)+1)
	}
	return c.failure == nil
}
