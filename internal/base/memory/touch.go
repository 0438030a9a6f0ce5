package memory

import "unsafe"

// Touch reads a byte of each cache line of a value, and returns their sum, which the caller must keep so that the reads
// are made. None waits for another, so many values are brought near in the time that a few lines would take one by one.
func Touch[T any](value *T) byte { return TouchFirst(value, unsafe.Sizeof(*value)) }

// TouchFirst is Touch for so many of its bytes.
func TouchFirst[T any](value *T, size uintptr) (sum byte) {
	const line = 64
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))[:size] //nolint:gosec // It only reads.
	for i := 0; i < len(bytes); i += line {
		sum += bytes[i]
	}
	return sum + bytes[len(bytes)-1]
}
