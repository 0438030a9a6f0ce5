package signals

import (
	"bytes"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/population"
)

// anyLineEnd is bufio.ScanLines for lines that may also end in a carriage return alone.
func anyLineEnd(data []byte, atEOF bool) (advance int, line []byte, err error) {
	for i, c := range data {
		switch {
		case c > '\r':
		case c == '\r' && i+1 < len(data) && data[i+1] == '\n':
			return i + 2, data[:i], nil
		case c == '\n', c == '\r' && (i+1 < len(data) || atEOF):
			return i + 1, data[:i], nil
		}
	}
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// columns holds the cells of one line that are not empty.
type columns struct {
	cells [][]byte
	// separator is the mark that follows the date, or a space. Any other is part of a cell, as between tags.
	separator byte
	// gap is set if an empty cell lies before the third, and quoted if the third is in quotes.
	gap, quoted bool
}

func separatorOf(line []byte) byte {
	for i, c := range line {
		switch c {
		case ',', ';', '|':
			return c
		case ' ', '\t':
			rest := bytes.TrimLeft(line[i:], " \t")
			if len(rest) > 0 && strings.IndexByte(",;|", rest[0]) >= 0 {
				return rest[0]
			}
			return ' '
		}
	}
	return ' '
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func (c *columns) split(line []byte) {
	line = bytes.TrimSpace(line)
	*c = columns{cells: c.cells[:0], separator: separatorOf(line)}
	start, inQuotes := 0, false
	for i, b := range line {
		switch {
		case b == '"':
			inQuotes = !inQuotes
		case !inQuotes && (b == c.separator || b < ' ' && c.separator == ' '):
			c.add(line[start:i], b != ' ')
			start = i + 1
		}
	}
	c.add(line[start:], false)
}

// add takes a cell. Only where a mark or a tab ends an empty one has a column been left out.
func (c *columns) add(text []byte, marked bool) {
	text = bytes.TrimSpace(text)
	quoted := len(text) > 0 && text[0] == '"'
	if quoted {
		text = bytes.Trim(text, `" `)
	}
	if len(text) == 0 {
		c.gap = c.gap || marked && len(c.cells) > 0 && len(c.cells) < 3
		return
	}
	c.cells = append(c.cells, text)
	c.quoted = c.quoted || quoted && len(c.cells) == 3
}

func isNumber(text []byte) bool {
	return !slices.ContainsFunc(text, func(c byte) bool { return !isDigit(c) })
}

// mayBeSignal tells a line that cannot be read from a title or headings, which have no date at their start, and no
// address or tags further on.
func mayBeSignal(line string) bool {
	const lastDayOfMonth = 31
	words := strings.FieldsFunc(line, func(c rune) bool { return c <= ' ' || strings.ContainsRune(`,;|"`, c) })
	numbered := false
	for i, word := range words {
		_, notAddress := netip.ParseAddr(population.PlainID(word))
		_, odd, readable := parseTags(word)
		isTags := readable && !odd
		number, notNumber := strconv.Atoi(word)
		inDate := notNumber == nil && (number <= lastDayOfMonth || firstYear <= number && number <= lastYear)
		// A number in prose has more words before it than a date and a source, or a word that says what it is.
		inProse := notNumber == nil && i >= 2 &&
			(i > 3 && !numbered || slices.Contains([]string{"rfc", "ksk", "key", "tag"}, strings.ToLower(words[i-1])))
		if i == 0 && isDigit(word[0]) || notAddress == nil || i >= 2 && isTags && !inDate && !inProse {
			return true
		}
		numbered = numbered || inDate
	}
	return false
}
