package population

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// DefaultGroup is the group of a row that names none.
const DefaultGroup = facts.DefaultGroup

// blockBytes is how much of an inventory one core reads at a time, and the limit on one row.
const blockBytes = 1 << 20

// batchBytes is about what a core holds while it reads a block.
const batchBytes = 8 * blockBytes

// row is one resolver of an inventory.
type row struct {
	id, group string
	// cells is what encoder.cell wrote for its fields.
	cells string
	origin
	// number is its position in its chunk of the inventory.
	number int32
	// unanswered is set if it is opaque only because it left its software blank.
	unanswered bool
	// given holds the fields and the group that its file fills in, even with their defaults.
	given value.FieldSet
}

func (r *row) key() string { return r.id }

// An inventory has these columns beside the fields of a resolver.
const (
	columnID = value.FieldCount + iota
	columnGroup
	columnCount
	columnIgnored = -1
)

var columnNames = append(slices.Clone(value.FieldNames), "id", "group")

// columnFor returns the column that a heading names. One that starts with # is the user's own.
func columnFor(heading string) (int, *fault.Error) {
	if strings.HasPrefix(heading, "#") {
		return columnIgnored, nil
	}
	column := value.IndexOf(heading, columnNames)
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
	workers := parallel.NewGroup()
	workers.SetLimit(parallel.Affordable(batchBytes, runtime.GOMAXPROCS(0)))
	g, batchesBefore := gathering{reader: r}, len(r.batches)
	var asksSoftware atomic.Bool
	const recentBits = 12
	idle := sync.Pool{New: func() any { return newBatch(recentBits) }}
	text := input.Text(bufio.NewReaderSize(content, blockBytes/4)) // By itself it would read a page at a time.
	readErr := eachBlock(text, f, func(block []byte, linesBefore int, done func()) bool {
		workers.Go(func() error {
			defer done()
			b := idle.Get().(*batch)
			defer idle.Put(b)
			b.begin(origin{int32(file), int32(linesBefore)})
			err := f.rows(block, b)
			if err != nil {
				err.Line += linesBefore
			}
			asksSoftware.CompareAndSwap(false, b.asksSoftware)
			return g.add(b.sorted(), b.Upstreams, err)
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
	batches := r.batches[batchesBefore:]
	err := checkCaptions(batches)
	if table, isCSV := f.(*csvFormat); !isCSV || !slices.Contains(table.headings, NoTotals) {
		err = cmp.Or(checkTotals(batches), err)
	}
	if err != nil {
		return err.At(r.files[file], err.Line)
	}
	settleUnanswered(batches, asksSoftware.Load())
	return nil
}

// blockRooms serves all files. A pool for each would keep its rooms through two collections, however small the file.
var blockRooms = sync.Pool{New: func() any { return new([2 * blockBytes]byte) }}

// eachBlock calls visit with each block of whole rows until it returns false. A block is valid until done is called.
func eachBlock(text io.Reader, f format, visit func(block []byte, linesBefore int, done func()) bool) *fault.Error {
	var rest []byte
	for lines, first := 0, true; ; first = false {
		room := blockRooms.Get().(*[2 * blockBytes]byte)
		block := room[: len(rest) : len(rest)+blockBytes]
		copy(block, rest)
		n, err := io.ReadFull(text, block[len(rest):cap(block)])
		last := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		block = block[:len(rest)+n]
		if err != nil && !last {
			return input.Unreadable("", err)
		}
		replaceLoneReturns(block)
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
			return fault.BadInputf("a row is over the limit of %d MiB", blockBytes>>20).At("", lines+1).
				WithFix("look for a stray quote")
		}
		linesBefore := lines
		lines, rest = lines+bytes.Count(block[:end], newline), append(rest[:0], block[end:]...)
		if !visit(block[:end], linesBefore, func() { blockRooms.Put(room) }) || last {
			return nil
		}
	}
}

var newline = []byte{'\n'}

// replaceLoneReturns makes a line feed of each carriage return that has none after it, as in "CSV (Macintosh)".
// One in the last byte is left for the next block.
func replaceLoneReturns(block []byte) {
	for {
		i := bytes.IndexByte(block, '\r')
		if i < 0 || i == len(block)-1 {
			return
		}
		if block[i+1] != '\n' {
			block[i] = '\n'
		}
		block = block[i+1:]
	}
}

// gathering collects the batches of one file as they finish.
type gathering struct {
	mu     sync.Mutex
	reader *reader
	rows   int
	// err is the error on the earliest line.
	err *fault.Error
	// full is set if the reader must give up.
	full error
}

// add fails if there is no room for the copy of all rows that merging them will take.
func (g *gathering) add(rows []row, upstreams map[string]bool, err *fault.Error) error {
	counts := map[string]int{}
	for _, row := range rows {
		counts[row.group]++
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.reader
	r.batches = append(r.batches, rows)
	r.rowTotal += len(rows)
	g.rows += len(rows)
	for group, count := range counts {
		r.rowCounts[strings.Clone(group)] += count
	}
	maps.Copy(r.encoder.Upstreams, upstreams)
	if err == nil && r.rowTotal > MaxResolvers {
		err = tooManyResolvers()
	}
	if err != nil && (g.err == nil || err.Line < g.err.Line) {
		g.err = err
	}
	g.full = r.room(int64(r.rowTotal) * int64(unsafe.Sizeof(row{})))
	return g.full
}

func (g *gathering) failed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.err != nil || g.full != nil
}
