package population

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// batch encodes the rows of one block into one string.
type batch struct {
	*value.Encoder
	flow value.FlowReader
	// before is the line before the block.
	before origin
	bounds []rowBounds
	// written is room for the rows before they are sorted.
	written []row
	// recent holds cells that have been encoded, by a hash of their column and text. Most columns have few values.
	recent    []recentCell
	id, group string
	// given is that of the current row.
	given value.FieldSet
	// asksSoftware is set once a row has had that column, even an empty one.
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
	given                  value.FieldSet
}

// newBatch returns one that remembers 2^recentBits cells.
func newBatch(recentBits int) *batch {
	return &batch{Encoder: value.NewEncoder(), recent: make([]recentCell, 1<<recentBits+value.FieldCount)}
}

// begin empties the batch for another block.
func (b *batch) begin(before origin) {
	clear(b.recent)
	clear(b.Upstreams)
	b.Out, b.bounds = b.Out[:0], b.bounds[:0]
	b.id, b.group = "", ""
	b.before, b.given = before, 0
}

// note records that the current row has a column, and whether it fills that in.
func (b *batch) note(column int, blank bool) {
	b.asksSoftware = b.asksSoftware || column == value.Software
	switch {
	case blank || column < 0:
	case column < value.FieldCount:
		b.given |= 1 << column
	case column == columnGroup:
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
		return fault.BadInputf("%s: expected a single value", columnNames[column]).WithFix("remove the brackets")
	case column == columnID:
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

func isFlow(column int, text string) bool {
	if text == "null" && column != value.Owner {
		return true
	}
	if column == value.Upstream && text[0] == '[' && strings.HasSuffix(text, "]") &&
		(strings.ContainsAny(text, `,"{`) || text == "[]" || text == "[null]") {
		return true
	}
	if column == value.Owner || column == value.Upstream {
		// A name may have brackets of its own.
		name, _, _ := strings.Cut(text, ":")
		return text[0] == '{' && value.DrawOps[strings.Trim(name, `{ "`)] != value.OpAbsent
	}
	return text[0] == '{' || text[0] == '['
}

// endRow finishes the row that starts on a line of the block.
func (b *batch) endRow(line int) *fault.Error {
	id, group := b.id, cmp.Or(b.group, DefaultGroup)
	if err := cmp.Or(value.Within("id", checkName(id)), value.Within("group", checkName(group))); err != nil {
		return err
	}
	if err := checkStray(id); err != nil {
		return err
	}
	end := int32(len(b.Out))
	b.Out = append(append(b.Out, id...), group...)
	b.id, b.group = "", ""
	b.bounds = append(b.bounds, rowBounds{
		end, end + int32(len(id)), int32(len(b.Out)), b.before.line + int32(line), b.given,
	})
	b.given = 0
	return nil
}

// sorted returns the rows by id. Their text lies in that order too, so that later steps read memory in long runs.
func (b *batch) sorted() []row {
	text := unsafe.String(unsafe.SliceData(b.Out), len(b.Out)) //nolint:gosec // All of it is copied below.
	b.written = slices.Grow(b.written[:0], len(b.bounds))[:len(b.bounds)]
	var start int32
	for i, end := range b.bounds {
		b.written[i] = row{cells: text[start:end.cells], id: text[end.cells:end.id], group: text[end.id:end.group],
			origin: origin{b.before.file, end.line}, given: end.given}
		start = end.group
	}
	rows := make([]row, len(b.written))
	sortRows(rows, b.written)
	var ordered strings.Builder
	ordered.Grow(len(text))
	for i := range rows {
		for _, part := range [...]*string{&rows[i].id, &rows[i].group, &rows[i].cells} {
			ordered.WriteString(*part)
			*part = ordered.String()[ordered.Len()-len(*part):]
		}
	}
	return rows
}

// sortRows puts a copy of some rows in order. It sorts words that hold
// a row's position under the first bytes of its id in which the ids differ.
func sortRows(sorted, rows []row) {
	if len(rows) == 0 {
		return
	}
	shared := rows[0].id
	for i := range rows {
		for !strings.HasPrefix(rows[i].id, shared) {
			shared = shared[:len(shared)-1]
		}
	}
	words, position := make([]uint64, len(rows)), uint64(1)<<bits.Len(uint(len(rows)))-1
	for i := range rows {
		var first [8]byte
		copy(first[:], rows[i].id[len(shared):])
		words[i] = binary.BigEndian.Uint64(first[:])&^position | uint64(i)
	}
	slices.Sort(words)
	alike := 0
	for i, word := range words {
		sorted[i] = rows[word&position]
		if i+1 == len(words) || words[i+1]&^position != word&^position {
			slices.SortFunc(sorted[alike:i+1], compareRows)
			alike = i + 1
		}
	}
}

func compareRows(a, b row) int {
	if order := strings.Compare(a.id, b.id); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.line, b.line))
}

// mergeBatches sorts the rows of sorted batches. Sampled ids split them into ranges that sort apart.
func mergeBatches(batches [][]row) []row {
	const sampleEvery, samplesPerRange = 256, 32
	var samples []row
	total := 0
	for i, rows := range batches {
		// Batches start at different places, or alike ones would give bunched samples.
		for j := i * 97 % sampleEvery; j < len(rows); j += sampleEvery {
			samples = append(samples, rows[j])
		}
		total += len(rows)
	}
	slices.SortFunc(samples, compareRows)
	ranges := len(samples)/samplesPerRange + 1
	// boundary is how many of a batch's rows come before a range.
	boundary := func(rows []row, r int) int {
		switch r {
		case 0:
			return 0
		case ranges:
			return len(rows)
		}
		i, _ := slices.BinarySearchFunc(rows, samples[r*samplesPerRange-1], compareRows)
		return i
	}
	merged, parts := make([]row, total), sync.Pool{New: func() any { return new([]row) }}
	// A pointer is read before it is written, and fresh memory that is first read costs a second, dearer fault.
	const rowsInPage = 4096 / int(unsafe.Sizeof(row{}))
	parallel.For(ranges, func(r int) {
		for i := r * total / ranges; i < (r+1)*total/ranges; i += rowsInPage {
			merged[i].number = 1
		}
	})
	parallel.For(ranges, func(r int) {
		start, part := 0, parts.Get().(*[]row)
		for _, rows := range batches {
			first := boundary(rows, r)
			start, *part = start+first, append(*part, rows[first:boundary(rows, r+1)]...)
		}
		sortRows(merged[start:], *part)
		*part = (*part)[:0]
		parts.Put(part)
	})
	return merged
}
