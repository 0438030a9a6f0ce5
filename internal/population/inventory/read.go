package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
)

// blockBytes is how much of an inventory one core reads at a time, and the limit on one row.
const blockBytes = 1 << 20

// BatchBytes is about what a core holds while it reads a block.
const BatchBytes = 8 * blockBytes

// format is a way of writing an inventory.
type format interface {
	// start reads the top of the first block, and returns how many of its bytes come before the rows.
	start(block []byte) (int, *fault.Error)
	// cut returns the length of the whole rows at the start of a block.
	cut(block []byte) int
	// rows adds a block's rows to a batch. The line of an error counts from the block's first.
	rows(block []byte, to *batch) *fault.Error
}

// IsNamed reports whether a file's name is that of an inventory.
func IsNamed(name string) bool { return formatOf(name) != nil }

// Read adds the inventory of some name, whose rows get that number of a file as their origin.
// It cuts the text into blocks of whole rows, and encodes those on all cores.
func (c *Collection) Read(content io.Reader, name string, file int) error {
	f := formatOf(name)
	workers := parallel.NewGroup()
	workers.SetLimit(parallel.Affordable(BatchBytes, runtime.GOMAXPROCS(0)))
	batchesBefore, rowsBefore := len(c.Batches), c.total.Load()
	var read progress
	var asksSoftware atomic.Bool
	const recentBits = 12
	idle := sync.Pool{New: func() any { return newBatch(recentBits) }}
	text := input.Text(bufio.NewReaderSize(content, blockBytes/4)) // By itself it would read a page at a time.
	readErr := eachBlock(text, f, func(block []byte, linesBefore int, done func()) bool {
		workers.Go(func() error {
			defer done()
			b := idle.Get().(*batch)
			defer idle.Put(b)
			b.begin(Origin{int32(file), int32(linesBefore)})
			err := f.rows(block, b)
			if err != nil {
				err.Line += linesBefore
			}
			asksSoftware.CompareAndSwap(false, b.asksSoftware)
			full := c.Add(b.sorted(), b.Upstreams)
			if err == nil && c.total.Load() > value.MaxResolvers {
				err = TooManyResolvers()
			}
			read.note(err, full != nil)
			return full
		})
		return !read.failed()
	})
	if err := workers.Wait(); err != nil {
		return err
	}
	if err := cmp.Or(read.err, readErr); err != nil {
		return err.At(name, err.Line)
	}
	if c.total.Load() == rowsBefore {
		return fault.BadInputf("the inventory has no rows").At(name, 0).WithFix("add one for each resolver")
	}
	batches := c.Batches[batchesBefore:]
	err := checkCaptions(batches)
	if table, isCSV := f.(*csvFormat); !isCSV || !slices.Contains(table.headings, NoTotals) {
		err = cmp.Or(checkTotals(batches), err)
	}
	if err != nil {
		return err.At(name, err.Line)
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

// A Collection holds the rows of any number of inventories.
type Collection struct {
	// Batches holds the rows, each batch sorted by id, and Counts counts them by group.
	Batches [][]Row
	Counts  map[string]int
	// Upstreams gains the names that the rows give as upstreams.
	Upstreams map[string]bool
	// Room returns once there is room for so many more bytes, or fails if the reader should give up.
	Room func(bytes int64) error

	mu    sync.Mutex
	total atomic.Int64
}

// Add takes a sorted batch, from any goroutine. It fails if there is no room for the copy that Merge will make.
func (c *Collection) Add(rows []Row, upstreams map[string]bool) error {
	counts := map[string]int{}
	for _, row := range rows {
		counts[row.Group]++
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Batches = append(c.Batches, rows)
	for group, count := range counts {
		c.Counts[strings.Clone(group)] += count
	}
	maps.Copy(c.Upstreams, upstreams)
	return c.Room(c.total.Add(int64(len(rows))) * int64(unsafe.Sizeof(Row{})))
}

// progress is how the reading of one file stands, as its blocks finish.
type progress struct {
	mu sync.Mutex
	// err is the error on the earliest line.
	err *fault.Error
	// full is set if the reader must give up.
	full bool
}

func (p *progress) note(err *fault.Error, full bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil && (p.err == nil || err.Line < p.err.Line) {
		p.err = err
	}
	p.full = p.full || full
}

func (p *progress) failed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.err != nil || p.full
}

// settleUnanswered makes the rows of one file opaque that say neither what they run nor how they update, if the
// file asks for the software. The default, a flawless RFC 5011 resolver, must not stand in for a missing answer.
func settleUnanswered(batches [][]Row, asked bool) {
	cell := string(value.AppendCell(nil, value.Updates, OpaqueValue))
	parallel.For(len(batches), func(b int) {
		for i := range batches[b] {
			r := &batches[b][i]
			r.Unanswered = asked && r.Given&(1<<value.Software|1<<value.Updates) == 0
			if r.Unanswered {
				r.Cells += cell
			}
		}
	})
}

// formatOf returns nil if the file's name is not that of an inventory.
func formatOf(name string) format {
	switch strings.ToLower(filepath.Ext(name)) {
	case ".csv", ".tsv", ".txt":
		return &csvFormat{}
	case ".jsonl", ".ndjson":
		return jsonLines{}
	}
	return nil
}

// TooManyResolvers is the error for more than value.MaxResolvers.
func TooManyResolvers() *fault.Error {
	return fault.BadInputf("the population is over the limit of %d million resolvers", value.MaxResolvers/1_000_000).
		WithFix("rehearse it in parts")
}
