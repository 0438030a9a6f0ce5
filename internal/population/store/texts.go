package store

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"halvard.example/rollcall/internal/population/value"
)

// The texts of one column mostly differ in the middle alone, as do r17.example and r9.example, or two schedules of
// restarts. So a list of them is stored as what all begin with, what all end with, and each one's middle: first
// the lengths of those, and then their bytes.

// addTexts stores a list whose length the reader will know.
func (p *packer) addTexts(texts []string) {
	head, tail := sharedEnds(texts)
	p.raw = value.AppendText(value.AppendText(p.raw, head), tail)
	for _, text := range texts {
		p.raw = binary.AppendVarint(p.raw, int64(len(text)-len(head)-len(tail)))
	}
	p.endSection()
	for _, text := range texts {
		p.raw = append(p.raw, text[len(head):len(text)-len(tail)]...)
	}
	p.endSection()
}

// sharedEnds returns the longest head that some texts share, and then the longest tail of what is left.
func sharedEnds(texts []string) (head, tail string) {
	head = texts[0]
	for _, text := range texts {
		for !strings.HasPrefix(text, head) {
			head = head[:len(head)-1]
		}
	}
	tail = texts[0][len(head):]
	for _, text := range texts {
		for !strings.HasSuffix(text[len(head):], tail) {
			tail = tail[1:]
		}
	}
	return head, tail
}

// readTexts fills a list with what addTexts stored. Format 1 has each one whole, after its length.
func readTexts(c *value.Cursor, list []string, format byte) {
	if format == 1 {
		for i := range list {
			list[i] = c.Text()
		}
		return
	}
	head, tail := c.Text(), c.Text()
	lengths := *c
	middles := takeMiddles(c, len(list))
	size := len(middles) + len(list)*(len(head)+len(tail))
	if c.Damaged || size > maxChunkBytes {
		c.Damaged = true
		clear(list)
		return
	}
	all, end := make([]byte, size), 0
	text := unsafe.String(unsafe.SliceData(all), size) //nolint:gosec // Each part is written before it is handed out.
	for i := range list {
		start, length := end, lengths.Small(len(middles))
		end += copy(all[end:], head)
		end += copy(all[end:], middles[:length])
		end += copy(all[end:], tail)
		list[i], middles = text[start:end], middles[length:]
	}
}

// passTexts is readTexts for a list that is not wanted.
func passTexts(c *value.Cursor, count int, format byte) {
	if format == 1 {
		readTexts(c, make([]string, count), format)
		return
	}
	c.Text() // the head
	c.Text() // the tail
	takeMiddles(c, count)
}

// takeMiddles passes the lengths of so many middles, and returns their bytes.
func takeMiddles(c *value.Cursor, count int) string {
	bytes := 0
	for range count {
		bytes += c.Small(len(c.Rest))
	}
	return c.Take(int64(bytes))
}
