package signals

import (
	"bytes"
	"strconv"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// Nothing uses a line's count unless it is zero, but a second tag can stand in its place:
// "19036,20326" without quotes in CSV.

// A doubtfulCount is the first line of a file on which some number follows tags that it could be one of.
type doubtfulCount struct {
	tag  uint16
	file string
	line int
}

// countColumn gathers what one file shows about its fourth column.
type countColumn struct {
	first []doubtfulCount
	seen  map[uint16]bool
	// settled is set once a line has a bare list of tags and a count, so lists are not spread over columns.
	settled bool
}

func isCount(text []byte) bool {
	if isNumber(text) {
		return true
	}
	count, err := input.ParseInt(string(text))
	return err == nil && count >= 0
}

func isZero(count []byte) bool { return len(bytes.Trim(count, "0.,+-")) == 0 }

func (c *countColumn) add(line *columns, file string, number int) {
	// Counts are mostly this small, and only one tag in 650 is.
	const usualCount = 100
	if c.settled || len(line.cells) < 4 || line.quoted {
		return
	}
	tags, count := line.cells[2], line.cells[3]
	if !isNumber(tags) {
		c.settled = isDigit(tags[0])
		return
	}
	tag, err := strconv.ParseUint(string(count), 10, 16)
	if err != nil || tag <= usualCount || c.seen[uint16(tag)] || bytes.Equal(tags, count) {
		return
	}
	if c.seen == nil {
		c.seen = map[uint16]bool{}
	}
	c.seen[uint16(tag)] = true
	c.first = append(c.first, doubtfulCount{uint16(tag), file, number})
}

func (c *countColumn) doubtful() []doubtfulCount {
	if c.settled {
		return nil
	}
	return c.first
}

// CheckCounts refuses a line whose count could as well be the tag of one of the rollover's keys.
func (l *Log) CheckCounts(isKey func(tag uint16) bool) error {
	for _, count := range l.doubtful {
		if isKey(count.tag) {
			return fault.BadInputf("%d may be a count, or the tag of a second key", count.tag).
				At(count.file, count.line).WithFix(`put the line's tags in quotes, like "19036,20326"`)
		}
	}
	return nil
}
