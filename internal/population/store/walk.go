package store

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population/facts"
)

// A Range is the ids from one up to, not including, another. An empty To is no bound.
type Range struct{ From, To string }

// Within returns the positions of the range in some sorted ids.
func (r Range) Within(ids []string) (first, end int) {
	first, _ = slices.BinarySearch(ids, r.From)
	if r.To == "" {
		return first, len(ids)
	}
	end, _ = slices.BinarySearch(ids, r.To)
	return first, max(first, end)
}

// A Reader reads stacks. It is safe for concurrent use.
type Reader struct {
	source Source
	// found holds the sheets that its source is known to have.
	found sync.Map
}

// NewReader returns a Reader of a source's blobs.
func NewReader(source Source) *Reader { return &Reader{source: source} }

// openSheets serves all readers, since a population has nearly all the sheets of the one that it revises.
var openSheets = memo.NewShared[Sheet](1<<15, (*openSheet).bytes)

func (r *Reader) open(sheet Sheet) (*openSheet, error) {
	_, found := r.found.Load(sheet.Hash)
	s, err := openSheets.Get(sheet, func() (*openSheet, error) {
		in, _, err := fetch(r.source, sheet.Hash, allFrames)
		if err != nil {
			return nil, err
		}
		found = true
		return indexSheet(in, sheet)
	})
	if err == nil && !found {
		_, err = blob(r.source, sheet.Hash)
	}
	if err == nil {
		r.found.LoadOrStore(sheet.Hash, true)
	}
	return s, err
}

// A Walk goes once through the entries of a stack, in order of id.
type Walk []walker

// A walker has some entries of one sheet.
type walker struct {
	// head is the id of the entry at next, or empty at the end.
	head      string
	next, end int
	*openSheet
	places []place
	// The i-th id lies in ids between ends i and i+1.
	ids  string
	ends []int32
}

func (w *walker) id(i int) string { return w.ids[w.ends[i]:w.ends[i+1]] }

func (w *walker) moveTo(i int) {
	w.next, w.head = i, ""
	if i < w.end {
		w.head = w.id(i)
	}
}

// Within yields the sheets that may have entries in a range, from the oldest layer on.
func (s Stack) Within(ids Range) iter.Seq[Sheet] {
	return func(yield func(Sheet) bool) {
		for _, layer := range s {
			first := sort.Search(len(layer.Sheets), func(i int) bool { return layer.Sheets[i].FirstID > ids.From })
			for _, sheet := range layer.Sheets[max(first-1, 0):] {
				if ids.To != "" && sheet.FirstID >= ids.To {
					break
				} else if !yield(sheet) {
					return
				}
			}
		}
	}
}

// Walk opens what a stack has within a range.
func (r *Reader) Walk(s Stack, within Range) (walk Walk, _ error) {
	for sheet := range s.Within(within) {
		open, err := r.open(sheet)
		if err != nil {
			return nil, err
		}
		if w := open.within(within); w.head != "" {
			walk = append(walk, w)
		}
	}
	return walk, nil
}

// Next returns the first id that has not been passed, or nothing at the end.
func (w Walk) Next() (id string) {
	for i := range w {
		if head := w[i].head; head != "" && (id == "" || head < id) {
			id = head
		}
	}
	return id
}

// Fewest returns how many ids are left at least.
func (w Walk) Fewest() (ids int) {
	for i := range w {
		ids = max(ids, w[i].end-w[i].next)
	}
	return ids
}

// Having returns the id of each entry that is left, in any layer, which has a fact that passes a test.
// The facts have no dates.
func (w Walk) Having(passes func(*facts.Fact) bool) (ids []string) {
	for i := range w {
		at := &w[i]
		for k := at.next; k < at.end; k++ {
			if slices.ContainsFunc(at.shapes[at.places[k].shape].facts, func(f int32) bool {
				return passes(&at.undated[f])
			}) {
				ids = append(ids, at.id(k))
			}
		}
	}
	return ids
}

// Take passes every id up to one, and returns what all layers have about that. The facts may be put in room.
func (w Walk) Take(id string, room facts.Set) Entry {
	e := Entry{ID: id, Facts: room[:0]}
	for i := range w {
		if at := &w[i]; at.pass(id) {
			at.addTo(&e, at.places[at.next-1])
		}
	}
	return e
}

// Pass is Take without reading any facts. It reports whether there are any.
func (w Walk) Pass(id string) (found bool) {
	for i := range w {
		found = w[i].pass(id) || found
	}
	return found
}

func (w *walker) pass(id string) (found bool) {
	for ; w.head != "" && !found; w.moveTo(w.next + 1) {
		order := strings.Compare(w.head, id)
		if order > 0 {
			break
		}
		found = order == 0
	}
	return found
}
