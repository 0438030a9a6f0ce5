package population

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
)

// batch encodes the rows of one block into one string.
type batch struct {
	*encoder
	flow flowReader
	// before is the line before the block.
	before origin
	bounds []rowBounds
	// recent holds each column's latest text and its encoded cell, since neighbours often agree.
	recent [fieldCount]struct {
		text       string
		start, end int
	}
	id, group string
}

// rowBounds says where a row's cells, id and group end in the batch's bytes.
type rowBounds struct{ cells, id, group, line int32 }

func newBatch(before origin, size int) *batch {
	b := &batch{encoder: newEncoder(), before: before}
	b.out = make([]byte, 0, size)
	return b
}

// set gives the current row a value in one column.
func (b *batch) set(column int, n *node) *fault.Error {
	switch {
	case column == columnIgnored || n.shape == null:
	case column < fieldCount:
		return b.cell(column, n)
	case n.shape != scalar:
		return fault.BadInputf("%s: expected a single value", columnNames[column]).WithFix("remove the brackets")
	case column == columnID:
		b.id = n.text
	default:
		b.group = n.text
	}
	return nil
}

// setText is set for a cell or a JSON string, which is plain text unless it starts with a bracket.
func (b *batch) setText(column int, text string) (err *fault.Error) {
	n := node{shape: scalar, text: text}
	if column < 0 || column >= fieldCount {
		return b.set(column, &n)
	}
	recent := &b.recent[column]
	if recent.text == text {
		b.out = append(b.out, b.out[recent.start:recent.end]...)
		return nil
	}
	if isFlow(column, text) {
		if n, err = b.flow.read(text); err != nil {
			return within(fieldNames[column], err)
		}
	}
	recent.text, recent.start = text, len(b.out)
	err = b.set(column, &n)
	recent.end = len(b.out)
	return err
}

func isFlow(column int, text string) bool {
	if text == "null" && column != fieldOwner {
		return true
	}
	if column == fieldUpstream && text[0] == '[' && strings.HasSuffix(text, "]") && strings.ContainsAny(text, `,"{`) {
		return true
	}
	if column == fieldOwner || column == fieldUpstream {
		// A name may have brackets of its own.
		name, _, _ := strings.Cut(text, ":")
		return text[0] == '{' && drawOps[strings.Trim(name, `{ "`)] != opAbsent
	}
	return text[0] == '{' || text[0] == '['
}

// endRow finishes the row that starts on a line of the block.
func (b *batch) endRow(line int) *fault.Error {
	id, group := b.id, cmp.Or(b.group, DefaultGroup)
	if err := cmp.Or(within("id", checkName(id)), within("group", checkName(group))); err != nil {
		return err
	}
	if err := checkStray(id); err != nil {
		return err
	}
	end := int32(len(b.out))
	b.out, b.id, b.group = append(append(b.out, id...), group...), "", ""
	b.bounds = append(b.bounds, rowBounds{end, end + int32(len(id)), int32(len(b.out)), b.before.line + int32(line)})
	return nil
}

func (b *batch) sorted() []row {
	text, rows, start := string(b.out), make([]row, len(b.bounds)), int32(0)
	for i, end := range b.bounds {
		rows[i] = row{cells: text[start:end.cells], id: text[end.cells:end.id], group: text[end.id:end.group],
			origin: origin{b.before.file, end.line}}
		start = end.group
	}
	slices.SortFunc(rows, compareRows)
	return rows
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
	merged := make([]row, total)
	parallel.For(ranges, func(r int) {
		start := 0
		for _, rows := range batches {
			start += boundary(rows, r)
		}
		part := merged[start:start]
		for _, rows := range batches {
			part = append(part, rows[boundary(rows, r):boundary(rows, r+1)]...)
		}
		slices.SortFunc(part, compareRows)
	})
	return merged
}
