// Package varint reads the variable-length numbers of package binary from bytes that may be damaged.
package varint

import "encoding/binary"

// A Reader takes values from the front of Rest. One that is cut short or out of range
// reads as zero and sets Damaged, so a decoder is a plain list of reads and one test.
type Reader[T string | []byte] struct {
	Rest    T
	Damaged bool
}

// Done reports whether everything was read, and all of it was sound.
func (r *Reader[T]) Done() bool { return !r.Damaged && len(r.Rest) == 0 }

// Byte reads one byte.
func (r *Reader[T]) Byte() byte {
	if len(r.Rest) == 0 {
		r.Damaged = true
		return 0
	}
	b := r.Rest[0]
	r.Rest = r.Rest[1:]
	return b
}

// Uint reads what [binary.AppendUvarint] wrote.
func (r *Reader[T]) Uint() (n uint64) {
	const last = binary.MaxVarintLen64 - 1 // It has room for one bit.
	for i := range len(r.Rest) {
		b := r.Rest[i]
		if i == last && b > 1 {
			break
		}
		n |= uint64(b&0x7f) << (7 * i)
		if b < 0x80 {
			r.Rest = r.Rest[i+1:]
			return n
		}
	}
	r.Rest, r.Damaged = r.Rest[:0], true
	return 0
}

// Int reads what [binary.AppendVarint] wrote.
func (r *Reader[T]) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// UpTo vets a number that was just read, which must be from zero to limit.
func (r *Reader[T]) UpTo(n int64, limit int) int {
	if n < 0 || n > int64(limit) {
		r.Damaged = true
		return 0
	}
	return int(n)
}

// Count reads, with Uint, the number of things that follow. Each takes a byte at least.
func (r *Reader[T]) Count() int {
	n := int64(r.Uint())
	return r.UpTo(n, len(r.Rest))
}

// Take reads the given number of bytes, without copying them.
func (r *Reader[T]) Take(length int64) (taken T) {
	n := r.UpTo(length, len(r.Rest))
	taken, r.Rest = r.Rest[:n], r.Rest[n:]
	return taken
}
