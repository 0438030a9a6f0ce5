package inventory

import (
	"cmp"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// batch encodes the rows of one block into one string.
type batch struct {
	*value.Encoder
	flow value.FlowReader
	// before is the line before the block.
	before Origin
	bounds []rowBounds
	// written is room for the rows before they are sorted.
	written []Row
	// recent holds cells that have been encoded, by a hash of their column and text. Most columns have few values.
	recent    []recentCell
	id, group string
	// given is that of the current row, and asked holds the fields for which it has a column, even an empty one.
	given, asked value.FieldSet
	// asksSoftware is set once a row has had that column.
	asksSoftware bool
}

// A recentCell says where a column's text is encoded in the batch's bytes.
type recentCell struct {
	text       string
	start, end int32
	hash       uint64
}

// rowBounds says where a row's cells, id and group end in the batch's bytes.
type rowBounds struct {
	cells, id, group, line int32
	given, asked           value.FieldSet
}

// newBatch returns one that remembers 2^recentBits cells.
func newBatch(recentBits int) *batch {
	return &batch{Encoder: value.NewEncoder(), recent: make([]recentCell, 1<<recentBits+value.FieldCount)}
}

// begin empties the batch for another block.
func (b *batch) begin(before Origin) {
	clear(b.recent)
	clear(b.Upstreams)
	b.Out, b.bounds = b.Out[:0], b.bounds[:0]
	b.id, b.group = "", ""
	b.before = before
	b.given, b.asked = 0, 0
}

// note records that the current row has a column, and whether it fills that in.
func (b *batch) note(column int, blank bool) {
	b.asksSoftware = b.asksSoftware || column == value.Software
	if 0 <= column && column < value.FieldCount {
		b.asked |= 1 << column
	}
	switch {
	case blank || column < 0:
	case column < value.FieldCount:
		b.given |= 1 << column
	case column == ColumnGroup:
		b.given |= facts.GroupBit
	}
}

// set gives the current row a value in one column.
func (b *batch) set(column int, n *value.Node) *fault.Error {
	switch {
	case column == columnIgnored || n.Shape == value.Null:
	case column < value.FieldCount:
		return b.Cell(column, n)
	case n.Shape != value.Scalar:
		return fault.BadInputf("%s: expected a single value", ColumnNames[column]).WithFix("remove the brackets")
	case column == ColumnID:
		b.id = n.Text
	default:
		b.group = n.Text
	}
	return nil
}

// setText is set for a cell or a JSON string, which is plain text unless it starts with a bracket.
func (b *batch) setText(column int, text string) (err *fault.Error) {
	n := value.Node{Shape: value.Scalar, Text: text}
	if column < 0 || column >= value.FieldCount {
		return b.set(column, &n)
	}
	// One text has another place for each column, so the text alone shows a match.
	hash := xxh3.HashString(text)
	recent := &b.recent[column+int(hash)&(len(b.recent)-value.FieldCount-1)]
	if recent.hash == hash && recent.text == text {
		b.Out = append(b.Out, b.Out[recent.start:recent.end]...)
		return nil
	}
	if isFlow(column, text) {
		n, err = b.flow.Read(text)
		if err != nil {
			return value.Within(value.FieldNames[column], err)
		}
	}
	start := len(b.Out)
	err = b.set(column, &n)
	*recent = recentCell{text, int32(start), int32(len(b.Out)), hash}
	return err
}

// endRow finishes the row that starts on a line of the block.
func (b *batch) endRow(line int) *fault.Error {
	id, group := b.id, cmp.Or(b.group, facts.DefaultGroup)
	if err := cmp.Or(value.Within("id", CheckName(id)), value.Within("group", CheckName(group))); err != nil {
		return err
	}
	if err := checkStray(id); err != nil {
		return err
	}
	end := int32(len(b.Out))
	b.Out = append(append(b.Out, id...), group...)
	b.id, b.group = "", ""
	b.bounds = append(b.bounds, rowBounds{
		end, end + int32(len(id)), int32(len(b.Out)), b.before.Line + int32(line), b.given, b.asked,
	})
	b.given, b.asked = 0, 0
	return nil
}

// isLeftBlank goes by the row's own columns, since those of JSON Lines differ.
func (r rowBounds) isLeftBlank() bool {
	const date, keys = 1 << value.ObservedAt, 1<<value.Anchors | 1<<value.Learned
	return r.given == date && r.asked&keys == 0 && r.asked&^(date|value.Provenance) != 0
}

// sorted returns the rows by id. Their text lies in that order too, so that later steps read memory in long runs.
func (b *batch) sorted() []Row {
	text := unsafe.String(unsafe.SliceData(b.Out), len(b.Out)) //nolint:gosec // All of it is copied below.
	b.written = slices.Grow(b.written[:0], len(b.bounds))[:len(b.bounds)]
	var start int32
	for i, end := range b.bounds {
		b.written[i] = Row{Cells: text[start:end.cells], ID: text[end.cells:end.id], Group: text[end.id:end.group],
			Origin: Origin{b.before.File, end.line}, Given: end.given, LeftBlank: end.isLeftBlank()}
		start = end.group
	}
	rows := make([]Row, len(b.written))
	sortRows(rows, b.written)
	var ordered strings.Builder
	ordered.Grow(len(text))
	for i := range rows {
		for _, part := range [...]*string{&rows[i].ID, &rows[i].Group, &rows[i].Cells} {
			ordered.WriteString(*part)
			*part = ordered.String()[ordered.Len()-len(*part):]
		}
	}
	return rows
}
