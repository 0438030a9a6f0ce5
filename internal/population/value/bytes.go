package value

import (
	"encoding/binary"
	"iter"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/varint"
)

// AppendText appends some text after its length.
func AppendText(out []byte, text string) []byte {
	return append(binary.AppendVarint(out, int64(len(text))), text...)
}

// Cursor reads stored bytes, whose lengths and counts are signed numbers.
type Cursor struct{ varint.Reader[string] }

// CursorAt returns a cursor at the start of some bytes.
func CursorAt(stored string) Cursor { return Cursor{varint.Reader[string]{Rest: stored}} }

// Small reads a number from zero to limit.
func (c *Cursor) Small(limit int) int {
	// Most are one byte, with neither a sign nor a sequel.
	if len(c.Rest) > 0 && c.Rest[0]&0x81 == 0 && int(c.Rest[0]>>1) <= limit {
		n := int(c.Rest[0] >> 1)
		c.Rest = c.Rest[1:]
		return n
	}
	return c.UpTo(c.Int(), limit)
}

// Smalls fills a list with what Small would read, for a limit that two bytes hold.
func (c *Cursor) Smalls(list []uint16, limit int) {
	rest, at := c.Rest, 0
	if len(rest) >= len(list) && limit < 0x40 && oneByteEach(list, rest, limit) {
		c.Rest = rest[len(list):]
		return
	}
	for i := range list {
		n := -1
		switch {
		case at < len(rest) && rest[at] < 0x80:
			n, at = int(rest[at]), at+1
		case at+1 < len(rest) && rest[at+1] < 0x80:
			n, at = int(rest[at]&0x7f)|int(rest[at+1])<<7, at+2
		}
		if n&1 != 0 || n>>1 > limit {
			n, c.Damaged = 0, true
		}
		list[i] = uint16(n >> 1)
	}
	c.Rest = rest[at:]
}

// oneByteEach is Smalls without a branch, and reports whether all of them are sound and that short.
func oneByteEach(list []uint16, stored string, limit int) bool {
	var flags, most byte
	for i := range list {
		b := stored[i]
		flags, most = flags|b, max(most, b)
		list[i] = uint16(b >> 1)
	}
	return flags&0x81 == 0 && int(most>>1) <= limit
}

// Text reads what AppendText wrote.
func (c *Cursor) Text() string { return c.Take(c.Int()) }

// Cells yields the field and value of each cell that encoder.cell wrote.
func Cells(encoded string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for c := CursorAt(encoded); c.Rest != ""; {
			var head [5]byte
			c.Rest = c.Rest[copy(head[:], c.Rest):]
			if !yield(int(head[0]), c.Take(int64(binary.LittleEndian.Uint32(head[1:])))) {
				return
			}
		}
	}
}

// AppendCell appends one field, as encoder.cell does.
func AppendCell(cells []byte, field int, value string) []byte {
	return append(binary.LittleEndian.AppendUint32(append(cells, byte(field)), uint32(len(value))), value...)
}

// Damaged is the error for stored bytes that no release can have written.
func Damaged() *fault.Error {
	return fault.BadInputf("the stored population is damaged").WithFix("register it again")
}
