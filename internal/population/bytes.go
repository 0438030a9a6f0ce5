package population

import (
	"encoding/binary"
	"iter"

	"halvard.example/rollcall/internal/base/varint"
)

func appendText(out []byte, text string) []byte {
	return append(binary.AppendVarint(out, int64(len(text))), text...)
}

// cursor reads stored bytes, whose lengths and counts are signed numbers.
type cursor struct{ varint.Reader[string] }

func cursorAt(stored string) cursor { return cursor{varint.Reader[string]{Rest: stored}} }

// upTo reads a number from zero to limit.
func (c *cursor) upTo(limit int) int {
	// Most are one byte, with neither a sign nor a sequel.
	if len(c.Rest) > 0 && c.Rest[0]&0x81 == 0 && int(c.Rest[0]>>1) <= limit {
		n := int(c.Rest[0] >> 1)
		c.Rest = c.Rest[1:]
		return n
	}
	return c.UpTo(c.Int(), limit)
}

func (c *cursor) text() string { return c.Take(c.Int()) }

// cells yields the field and value of each cell that encoder.cell wrote.
func cells(encoded string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for c := cursorAt(encoded); c.Rest != ""; {
			var head [5]byte
			c.Rest = c.Rest[copy(head[:], c.Rest):]
			if !yield(int(head[0]), c.Take(int64(binary.LittleEndian.Uint32(head[1:])))) {
				return
			}
		}
	}
}
