package store

import (
	"context"
	"crypto/sha256"
	"runtime"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
)

// A Stack holds facts in layers, from the oldest to the newest. An update adds a layer with only what it brings.
//
// A reader has to look into every layer, so the newest are merged once they outweigh an older one. The journal keeps
// every layer that a population ever had, so each merge costs room. Both grow with the logarithm of the updates.
type Stack []Layer

// A Layer is the facts of one or more updates, in sheets by id.
type Layer struct {
	Sheets []Sheet `json:"sheets"`
	// Bytes is the size of the sheets.
	Bytes int64 `json:"bytes"`
}

// A Sheet names a blob of entries.
type Sheet struct {
	Hash    Hash   `json:"hash"`
	FirstID string `json:"first_id"`
	Entries int    `json:"entries"`
}

// outweigh is how many times larger than a layer the newer ones must be, together, to be merged with it.
// journal/evidence-as-facts.md has the room and the time that other values take.
const outweigh = 7

// IsSound reports whether a Writer can have made the stack.
func (s Stack) IsSound() bool {
	const mostLayers = 1000
	for _, layer := range s {
		for i, sheet := range layer.Sheets {
			if sheet.Entries < 1 || sheet.Entries > MaxEntries || i > 0 && layer.Sheets[i-1].FirstID >= sheet.FirstID {
				return false
			}
		}
	}
	return len(s) <= mostLayers
}

// Differing returns the layers of two stacks, after those with which both begin. Only the resolvers in those layers
// can have other facts in one stack than in the other.
func Differing(a, b Stack) Stack {
	for len(a) > 0 && len(b) > 0 && slices.Equal(a[0].Sheets, b[0].Sheets) {
		a, b = a[1:], b[1:]
	}
	return slices.Concat(a, b)
}

func (l *Layer) entries() (n int) {
	for _, sheet := range l.Sheets {
		n += sheet.Entries
	}
	return n
}

// Join returns the layer that has the sheets of some others, which are about consecutive ranges of ids.
func Join(parts []Layer) (l Layer) {
	for _, part := range parts {
		l.Sheets, l.Bytes = append(l.Sheets, part.Sheets...), l.Bytes+part.Bytes
	}
	return l
}

// A Writer makes new blobs beside those of a source. It is a Source of both, and safe for concurrent use.
type Writer struct {
	stored Source
	mu     sync.RWMutex
	made   Chunks
}

// NewWriter returns a Writer that has made nothing yet.
func NewWriter(stored Source) *Writer { return &Writer{stored: stored, made: Chunks{}} }

// Chunk implements Source.
func (w *Writer) Chunk(hash [sha256.Size]byte) ([]byte, error) {
	w.mu.RLock()
	data, ok := w.made[hash]
	w.mu.RUnlock()
	if ok {
		return data, nil
	}
	return w.stored.Chunk(hash)
}

// Put keeps a blob.
func (w *Writer) Put(data []byte) Hash {
	hash := sha256.Sum256(data)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.made[hash] = data
	return hash
}

// Made returns those of some blobs that are new.
func (w *Writer) Made(hashes [][sha256.Size]byte) Chunks {
	w.mu.RLock()
	defer w.mu.RUnlock()
	made := Chunks{}
	for _, hash := range hashes {
		if data, ok := w.made[hash]; ok {
			made[hash] = data
		}
	}
	return made
}

// Layer stores some sorted entries.
func (w *Writer) Layer(entries []Entry) (l Layer) {
	for sheets := (len(entries) + MaxEntries - 1) / MaxEntries; sheets > 0; sheets-- {
		var sheet sheetPacker
		for i := range len(entries) / sheets {
			sheet.add(&entries[i])
		}
		w.addSheet(&l, &sheet)
		entries = entries[sheet.entries:]
	}
	return l
}

func (w *Writer) addSheet(l *Layer, sheet *sheetPacker) {
	data := sheet.pack()
	l.Sheets = append(l.Sheets, Sheet{w.Put(data), strings.Clone(sheet.firstID), sheet.entries})
	l.Bytes += int64(len(data))
}

// Push returns a stack with one more layer. The stack is about so many resolvers.
func (w *Writer) Push(ctx context.Context, s Stack, l Layer, resolvers int) (Stack, error) {
	if len(l.Sheets) == 0 {
		return s, nil
	}
	// A layer about most resolvers has paid for their ids, so it takes in a like one at little cost.
	// Each such layer costs a reader as much as all thin ones, so it pays more to keep a third from forming.
	isDense := func(l *Layer) bool { return 2*l.entries() > resolvers }
	const usually, atMost = 3, 12
	from, newer := len(s), l.Bytes
	room := usually * l.Bytes
	for i, older := range slices.Backward(s) {
		if newer >= outweigh*older.Bytes || isDense(&l) && newer+older.Bytes <= room {
			from = i
		} else if isDense(&older) {
			room = atMost * l.Bytes
		}
		newer += older.Bytes
	}
	var err error
	if from < len(s) {
		l, err = w.merge(ctx, append(slices.Clone(s[from:]), l))
	}
	return append(slices.Clone(s[:from]), l), err
}

func (w *Writer) merge(ctx context.Context, s Stack) (Layer, error) {
	var firsts []string
	for _, layer := range s {
		for _, sheet := range layer.Sheets {
			firsts = append(firsts, sheet.FirstID)
		}
	}
	slices.Sort(firsts)
	const sheetsPerRange, rangeBytes = 4, 16 << 20
	ranges := []Range{{}}
	for i := len(s) + sheetsPerRange; i < len(firsts); i += sheetsPerRange {
		ranges[len(ranges)-1].To = firsts[i]
		ranges = append(ranges, Range{From: firsts[i]})
	}
	parts, reader := make([]Layer, len(ranges)), NewReader(w)
	atOnce := parallel.Affordable(rangeBytes, runtime.GOMAXPROCS(0))
	err := parallel.Limited(ctx, len(ranges), atOnce, func(_ context.Context, i int) error {
		walk, err := reader.Walk(s, ranges[i])
		if err != nil {
			return err
		}
		var sheet sheetPacker
		var e Entry
		for id := walk.Next(); id != ""; {
			e = walk.Take(id, e.Facts)
			sheet.add(&e)
			id = walk.Next()
			if sheet.entries == MaxEntries || id == "" {
				w.addSheet(&parts[i], &sheet)
				sheet = sheetPacker{}
			}
		}
		return nil
	})
	return Join(parts), err
}
