package store

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"weak"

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

// A Reader reads stacks. A sheet of a thin layer spans many chunks, so the reader keeps each that it has opened
// until the garbage is next collected. It is safe for concurrent use.
type Reader struct {
	source Source
	slots  sync.Map // Sheet to *slot
}

type slot struct {
	sync.Mutex
	sheet weak.Pointer[openSheet]
}

// NewReader returns a Reader of a source's blobs.
func NewReader(source Source) *Reader { return &Reader{source: source} }

func (r *Reader) open(sheet Sheet) (*openSheet, error) {
	found, _ := r.slots.LoadOrStore(sheet, new(slot))
	held := found.(*slot)
	held.Lock()
	defer held.Unlock()
	if s := held.sheet.Value(); s != nil {
		return s, nil
	}
	s, err := readSheet(r.source, sheet)
	held.sheet = weak.Make(s)
	return s, err
}

// A Walk goes once through the entries of a stack, in order of id.
type Walk []walker

type walker struct {
	*openSheet
	next, end int
}

// Walk opens what a stack has within a range.
func (r *Reader) Walk(s Stack, within Range) (walk Walk, _ error) {
	for _, layer := range s {
		first := sort.Search(len(layer.Sheets), func(i int) bool { return layer.Sheets[i].FirstID > within.From })
		for _, sheet := range layer.Sheets[max(first-1, 0):] {
			if within.To != "" && sheet.FirstID >= within.To {
				break
			}
			open, err := r.open(sheet)
			if err != nil {
				return nil, err
			}
			if next, end := within.Within(open.ids); next < end {
				walk = append(walk, walker{open, next, end})
			}
		}
	}
	return walk, nil
}

// Next returns the first id that has not been passed, or nothing at the end.
func (w Walk) Next() (id string) {
	for i := range w {
		if at := &w[i]; at.next < at.end && (id == "" || at.ids[at.next] < id) {
			id = at.ids[at.next]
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

// Take passes every id up to one, and returns what all layers have about that. The facts may be put in room.
func (w Walk) Take(id string, room facts.Set) Entry {
	e := Entry{ID: id, Facts: room[:0]}
	for i := range w {
		if at := &w[i]; at.pass(id) {
			at.addTo(&e, at.next-1)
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
	for ; w.next < w.end && !found; w.next++ {
		order := strings.Compare(w.ids[w.next], id)
		if order > 0 {
			break
		}
		found = order == 0
	}
	return found
}
