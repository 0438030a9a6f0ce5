package value

import "encoding/binary"

// A Row holds the stored value of each of a resolver's fields. That of a field which is not given is empty.
type Row [FieldCount]string

// RowOf undoes Encode. It passes over a field that this release does not know, which binding reports.
func RowOf(cells string) (row Row) {
	for f, stored := range Cells(cells) {
		if f < FieldCount {
			row[f] = stored
		}
	}
	return row
}

// Encode returns the row's cells.
func (r *Row) Encode() string {
	cells := make([]byte, 0, 256) // Most rows fit, and then this stays on the stack.
	for f, stored := range r {
		if stored != "" {
			cells = AppendCell(cells, f, stored)
		}
	}
	return string(cells)
}

// Stored values that hold nothing.
const (
	// Default is null, with which a candidate passes over the row's value.
	Default = string(rune(OpNull))
	// NoItems is an empty list.
	NoItems = string(rune(OpList)) + "\x00"
)

// Number returns how a number or a date is stored.
func Number(o Op, n int64) string {
	var room [1 + binary.MaxVarintLen64]byte
	return string(binary.AppendVarint(append(room[:0], byte(o)), n))
}

// Name returns how a name is stored.
func Name(text string) string { return string(AppendText([]byte{byte(OpName)}, text)) }

// Join returns the stored list or record that has some stored parts. An empty part is absent.
func Join(o Op, parts ...string) string {
	return string(AppendParts(AppendHead(make([]byte, 0, 256), o, len(parts)), parts...))
}

// AppendHead begins a list or record of so many parts.
func AppendHead(out []byte, o Op, parts int) []byte {
	return binary.AppendVarint(append(out, byte(o)), int64(parts))
}

// AppendParts appends some of those.
func AppendParts(out []byte, parts ...string) []byte {
	for _, part := range parts {
		if part == "" {
			out = append(out, byte(OpAbsent))
		}
		out = append(out, part...)
	}
	return out
}

// Split undoes Join, and appends the parts to room. plain is false if the value is anything else, such as a draw.
func Split(room []string, o Op, stored string) (parts []string, plain bool) {
	in := CursorAt(stored)
	if Op(in.Byte()) != o {
		return room, false
	}
	for range in.Small(MaxItems) {
		part := in.Rest
		in.skip(0)
		part = part[:len(part)-len(in.Rest)]
		if part == string(rune(OpAbsent)) {
			part = ""
		}
		room = append(room, part)
	}
	return room, in.Done()
}

// skip reads past one value of any kind.
func (c *Cursor) skip(depth int) {
	switch o := Op(c.Byte()); {
	case o <= OpNull:
	case c.Damaged || o >= OpCount || depth > MaxDepth:
		c.Damaged = true
	case o == OpNumber || o == OpDate:
		c.Int()
	case o == OpName:
		c.Text()
	case o == OpList || o == OpRecord:
		for range c.Small(MaxItems) {
			c.skip(depth + 1)
		}
	default:
		c.skip(depth + 1)
	}
}
