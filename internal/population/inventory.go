package population

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"halvard.example/rollcall/internal/fault"
	"halvard.example/rollcall/internal/input"
)

// DefaultGroup is the group of a row that names none.
const DefaultGroup = "inventory"

// blockBytes is how much of an inventory one core reads at a time, and the limit on one row.
const blockBytes = 1 << 20

// row is one resolver of an inventory.
type row struct {
	id, group string
	// cells is what encoder.cell wrote for its fields.
	cells string
	origin
	// number is its position among all rows, by id.
	number int32
}

// An inventory has these columns beside the fields of a resolver.
const (
	columnID = fieldCount + iota
	columnGroup
	columnCount
	columnIgnored = -1
)

var columnNames = append(slices.Clone(fieldNames), "id", "group")

// columnFor returns the column that a heading names. One that starts with # is the user's own.
func columnFor(heading string) (int, *fault.Error) {
	if strings.HasPrefix(heading, "#") {
		return columnIgnored, nil
	}
	column := indexOf(heading, columnNames)
	if column < 0 {
		err := input.Unknown("field", heading, columnNames)
		return 0, err.WithFix("%s", cmp.Or(err.Fix, "remove it, or start its name with # to have it ignored"))
	}
	return column, nil
}

// format is a way of writing an inventory.
type format interface {
	// start reads the top of the first block, and returns how many of its bytes come before the rows.
	start(block []byte) (int, *fault.Error)
	// cut returns the length of the whole rows at the start of a block.
	cut(block []byte) int
	// rows adds a block's rows to a batch. The line of an error counts from the block's first.
	rows(block []byte, to *batch) *fault.Error
}

// readInventory cuts a file into blocks of whole rows, and encodes those on all cores.
func (r *reader) readInventory(content io.Reader, f format) error {
	file := len(r.files) - 1
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	g := gathering{reader: r}
	readErr := eachBlock(input.Text(content), f, func(block []byte, linesBefore int) bool {
		workers.Go(func() error {
			b := newBatch(origin{int32(file), int32(linesBefore)}, len(block))
			err := f.rows(block, b)
			if err != nil {
				err.Line += linesBefore
			}
			g.add(b.sorted(), b.upstreams, err)
			return nil
		})
		return !g.failed()
	})
	if err := workers.Wait(); err != nil {
		return err
	}
	if err := cmp.Or(g.err, readErr); err != nil {
		return err.At(r.files[file], err.Line)
	}
	if g.rows == 0 {
		return fault.BadInputf("the inventory has no rows").At(r.files[file], 0).WithFix("add one for each resolver")
	}
	return nil
}

// eachBlock calls visit with each block of whole rows until it returns false.
func eachBlock(text io.Reader, f format, visit func(block []byte, linesBefore int) bool) *fault.Error {
	var rest []byte
	for lines, first := 0, true; ; first = false {
		block := append(make([]byte, 0, len(rest)+blockBytes), rest...)
		n, err := io.ReadFull(text, block[len(rest):cap(block)])
		last := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if block = block[:len(rest)+n]; err != nil && !last {
			return input.Unreadable("", err)
		}
		if first {
			heading, err := f.start(block)
			if err != nil {
				return err
			}
			lines, block = bytes.Count(block[:heading], newline), block[heading:]
		}
		end := len(block)
		if !last {
			end = f.cut(block)
		}
		if end == 0 && len(block) >= blockBytes {
			return fault.BadInputf("a row is over the limit of %d MiB", blockBytes>>20).At("", lines+1).WithFix("look for a stray quote")
		}
		if !visit(block[:end], lines) || last {
			return nil
		}
		lines, rest = lines+bytes.Count(block[:end], newline), block[end:]
	}
}

var newline = []byte{'\n'}

// gathering collects the batches of one file as they finish.
type gathering struct {
	mu     sync.Mutex
	reader *reader
	rows   int
	// err is the error on the earliest line.
	err *fault.Error
}

func (g *gathering) add(rows []row, upstreams map[string]bool, err *fault.Error) {
	counts := map[string]int{}
	for _, row := range rows {
		counts[row.group]++
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.reader
	r.batches, r.rowTotal, g.rows = append(r.batches, rows), r.rowTotal+len(rows), g.rows+len(rows)
	for group, count := range counts {
		r.rowCounts[strings.Clone(group)] += count
	}
	maps.Copy(r.encoder.upstreams, upstreams)
	if err == nil && r.rowTotal > MaxResolvers {
		err = tooManyResolvers()
	}
	if err != nil && (g.err == nil || err.Line < g.err.Line) {
		g.err = err
	}
}

func (g *gathering) failed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.err != nil
}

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

// endRow finishes the row that starts on a line of the block.
func (b *batch) endRow(line int) *fault.Error {
	id, group := b.id, cmp.Or(b.group, DefaultGroup)
	if err := cmp.Or(within("id", checkName(id)), within("group", checkName(group))); err != nil {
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
	everyCore(ranges, func(r int) {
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
