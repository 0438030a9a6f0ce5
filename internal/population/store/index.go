package store

import (
	"sort"
	"unsafe"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// A sheet of a thin layer spans hundreds of shards, and each wants a few of its entries. So an open sheet stays as
// it was packed, but for the compression, and has bookmarks from which to read on.
type openSheet struct {
	raw       string
	undated   []facts.Fact
	shapes    []shape
	bookmarks []bookmark
	entries   int
}

type shape struct {
	whole bool
	facts []int32
}

const entriesPerBookmark = 32

// A bookmark has the id before an entry, and where that entry begins in each section.
type bookmark struct {
	previous                       string
	lengths, middles, picks, dates int32
}

// A place is an entry's shape, and where its dates begin.
type place struct{ shape, dates int32 }

// A scan reads one entry of a sheet after another.
type scan struct {
	*openSheet
	lengths, middles, picks, dates value.Cursor
}

func (s *openSheet) from(offset int32) value.Cursor { return value.CursorAt(s.raw[offset:]) }

func (s *openSheet) offset(c *value.Cursor) int32 { return int32(len(s.raw) - len(c.Rest)) }

// next appends an entry's id, given the one before.
func (s *scan) next(ids, previous []byte) ([]byte, place) {
	most := min(len(previous), value.MaxTextBytes)
	ids = append(ids, previous[:s.lengths.Small(most)]...)
	ids = append(ids, s.middles.Take(int64(s.lengths.Small(value.MaxTextBytes)))...)
	ids = append(ids, previous[len(previous)-s.lengths.Small(most):]...)
	at := place{int32(s.picks.Small(len(s.shapes) - 1)), s.offset(&s.dates)}
	for range s.shapes[at.shape].facts {
		s.dates.Take(int64(s.dates.Small(len(s.dates.Rest))))
	}
	return ids, at
}

// indexSheet reads what a sheet's frames hold.
func indexSheet(in value.Cursor, sheet Sheet) (*openSheet, error) {
	s := scan{openSheet: &openSheet{raw: in.Rest, entries: sheet.Entries}, lengths: in}
	middleBytes := 0
	for i := range 3 * sheet.Entries {
		if length := in.Small(value.MaxTextBytes); i%3 == 1 {
			middleBytes += length
		}
	}
	s.middles = in
	in.Take(int64(middleBytes))
	s.readDictionaries(&in)
	s.picks = in
	for range sheet.Entries {
		in.Small(len(s.shapes) - 1)
	}
	s.dates = in
	var id, previous []byte
	sound := !in.Damaged
	for i := 0; i < sheet.Entries && sound; i++ {
		if i%entriesPerBookmark == 0 {
			s.bookmarks = append(s.bookmarks, bookmark{
				string(previous), s.offset(&s.lengths), s.offset(&s.middles), s.offset(&s.picks), s.offset(&s.dates),
			})
		}
		id, _ = s.next(id[:0], previous)
		sound = string(id) > string(previous) && (i > 0 || string(id) == sheet.FirstID)
		id, previous = previous, id
	}
	if !sound || s.lengths.Damaged || !s.dates.Done() {
		return nil, value.Damaged()
	}
	return s.openSheet, nil
}

func (s *openSheet) readDictionaries(in *value.Cursor) {
	for left := in.Small(len(in.Rest)); left > 0 && !in.Damaged; left-- {
		f, flags := facts.Fact{Field: in.Byte(), Source: facts.Source(in.Byte())}, in.Byte()
		if flags&hasSender != 0 {
			f.Sender = in.Text()
		}
		if flags&hasRow != 0 {
			f.Row = facts.RowNumber(in.Int())
		}
		f.Retracted = flags&isRetracted != 0
		f.Turn, f.Saved = int32(in.Int()), in.Int()
		f.Value, f.With = in.Text(), in.Text()
		s.undated, in.Damaged = append(s.undated, f), in.Damaged || !f.IsSound()
	}
	s.shapes = make([]shape, in.Small(s.entries))
	for i := range s.shapes {
		s.shapes[i] = shape{in.Byte() == 1, make([]int32, in.Small(min(len(s.undated), len(in.Rest))))}
		for k := range s.shapes[i].facts {
			s.shapes[i].facts[k] = int32(in.Small(len(s.undated) - 1))
		}
	}
}

// bytes estimates the memory that the sheet holds.
func (s *openSheet) bytes() int {
	const bookmarkBytes, shapeBytes = 80, 100
	return len(s.raw) + len(s.undated)*int(unsafe.Sizeof(facts.Fact{})) + len(s.shapes)*shapeBytes +
		len(s.bookmarks)*bookmarkBytes
}

// within returns a walker of the entries in a range.
func (s *openSheet) within(ids Range) walker {
	after := func(id string) int {
		return sort.Search(len(s.bookmarks), func(i int) bool { return s.bookmarks[i].previous >= id })
	}
	first, end := max(after(ids.From)-1, 0), len(s.bookmarks)
	if ids.To != "" {
		end = max(after(ids.To), first+1)
	}
	b, count := &s.bookmarks[first], min(end*entriesPerBookmark, s.entries)-first*entriesPerBookmark
	read := scan{s, s.from(b.lengths), s.from(b.middles), s.from(b.picks), s.from(b.dates)}
	w := walker{openSheet: s, places: make([]place, count), ends: make([]int32, count+1)}
	const slack = 2 // bytes by which an id may be longer than the last before the text grows
	text := append(make([]byte, 0, (count+1)*(len(s.bookmarks[end-1].previous)+slack)), b.previous...)
	w.ends[0] = int32(len(text))
	for i, start := 0, 0; i < count; i, start = i+1, int(w.ends[i]) {
		text, w.places[i] = read.next(text, text[start:])
		w.ends[i+1] = int32(len(text))
	}
	w.ids = unsafe.String(unsafe.SliceData(text), len(text)) //nolint:gosec // Nothing else has the text.
	w.end = sort.Search(count, func(i int) bool { return ids.To != "" && w.id(i) >= ids.To })
	w.moveTo(sort.Search(w.end, func(i int) bool { return w.id(i) >= ids.From }))
	return w
}

// addTo lays an entry of the sheet over an earlier one.
func (s *openSheet) addTo(e *Entry, at place) {
	shape, dates := &s.shapes[at.shape], s.from(at.dates)
	if shape.whole {
		e.Whole, e.Facts = true, e.Facts[:0]
	}
	for _, k := range shape.facts {
		e.Facts = e.Facts.WithDates(&s.undated[k], facts.Dates(dates.Text()))
	}
}
