package memory

import "unsafe"

// Fresh is make for a large list whose elements may be read before they are written. Reading a new page maps it to
// shared zeros, and the later write must then interrupt every other core of the process. Writing first avoids that.
func Fresh[T any](length int) []T {
	const page = 4096
	list := make([]T, length)
	var zero T
	for i := 0; i < length; i += max(page/int(max(unsafe.Sizeof(zero), 1)), 1) {
		list[i] = zero
	}
	return list
}
