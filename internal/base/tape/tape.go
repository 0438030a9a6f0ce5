// Package tape saves fields to bytes and loads them again. One list of the fields
// serves both directions, so the two cannot disagree.
//
// A tape has no format version and no checks. It must stay within one process.
package tape

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Tape either records the fields that it is shown, or sets them.
type Tape struct {
	data    []byte
	playing bool
}

// Recorder returns a tape that appends to data.
func Recorder(data []byte) Tape { return Tape{data: data} }

// Player returns a tape that sets fields from what a Recorder wrote.
func Player(data []byte) Tape { return Tape{data: data, playing: true} }

// Bytes returns what has been recorded.
func (t *Tape) Bytes() []byte { return t.data }

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64
}

// topBits move to the bottom of each number, after adding one. That makes the huge values that stand for "never" and "always" short.
const topBits = 3

// Numbers records or sets integers.
func Numbers[T integer](t *Tape, fields ...*T) {
	for _, field := range fields {
		if t.playing {
			n, size := binary.Uvarint(t.data)
			*field, t.data = T(bits.RotateLeft64(n, -topBits)-1), t.data[size:]
		} else {
			t.data = binary.AppendUvarint(t.data, bits.RotateLeft64(uint64(*field)+1, topBits))
		}
	}
}

// Flags records or sets up to 32 booleans.
func (t *Tape) Flags(fields ...*bool) {
	var set uint32
	for i, field := range fields {
		if *field {
			set |= 1 << i
		}
	}
	Numbers(t, &set)
	for i, field := range fields {
		*field = set&(1<<i) != 0
	}
}

// Length records or sets the length of a list, whose elements should follow.
func Length[T any](t *Tape, list *[]T) {
	n := len(*list)
	Numbers(t, &n)
	*list = slices.Grow((*list)[:0], n)[:n]
}
