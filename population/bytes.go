package population

import (
	"encoding/binary"
	"iter"
)

func appendText(out []byte, text string) []byte {
	return append(binary.AppendVarint(out, int64(len(text))), text...)
}

// cursor reads stored bytes. Past their end it reads zeros and sets damaged.
type cursor struct {
	rest    string
	damaged bool
}

func (c *cursor) byte() byte {
	if c.rest == "" {
		c.damaged = true
		return 0
	}
	b := c.rest[0]
	c.rest = c.rest[1:]
	return b
}

// number reads what binary.AppendVarint wrote.
func (c *cursor) number() int64 {
	var zigzag uint64
	for shift := 0; ; shift += 7 {
		b := c.byte()
		zigzag |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return int64(zigzag>>1) ^ -int64(zigzag&1)
		}
	}
}

// upTo reads a number from zero to limit.
func (c *cursor) upTo(limit int) int {
	n := c.number()
	if n < 0 || n > int64(limit) {
		c.damaged = true
		return 0
	}
	return int(n)
}

func (c *cursor) text() string { return c.take(c.upTo(len(c.rest))) }

func (c *cursor) take(length int) (text string) {
	if length > len(c.rest) {
		c.damaged, length = true, len(c.rest)
	}
	text, c.rest = c.rest[:length], c.rest[length:]
	return text
}

// cells yields the field and value of each cell that encoder.cell wrote.
func cells(encoded string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for c := (cursor{rest: encoded}); c.rest != ""; {
			field := int(c.byte())
			length := int(c.byte()) | int(c.byte())<<8 | int(c.byte())<<16 | int(c.byte())<<24
			if !yield(field, c.take(length)) {
				return
			}
		}
	}
}
