package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// A sheet holds the facts of one layer about some resolvers. Like a chunk, it is its format's version and zstd frames:
//
//	the ids, each as the lengths of the head and the tail that it shares with the one before, and its middle
//	the distinct facts without their dates
//	the distinct shapes of entries: whether one is whole, and which facts it has
//	each entry's shape
//	the dates of each entry's facts
//
// An update says much the same of many resolvers, so little is left of an entry but its id and its dates.

// MaxEntries is the most resolvers in a sheet.
const MaxEntries = 8192

// An Entry is what one layer holds about one resolver.
type Entry struct {
	ID string
	// Whole is set if the facts replace those of all earlier layers. Otherwise they join them.
	Whole bool
	Facts facts.Set
}

// A dictionary numbers distinct things in the order of their first use.
type dictionary[T comparable] struct {
	numbers map[T]int64
	items   []T
}

func (d *dictionary[T]) appendNumber(out []byte, item T) []byte {
	n, known := d.numbers[item]
	if !known {
		if d.numbers == nil {
			d.numbers = map[T]int64{}
		}
		n = int64(len(d.items))
		d.numbers[item], d.items = n, append(d.items, item)
	}
	return binary.AppendVarint(out, n)
}

// The flags of a stored fact. Format 3 has only the first.
const isRetracted, hasRow, hasSender = 1, 2, 4

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// A sheetPacker takes entries one by one, and keeps none of their memory but for the facts' texts.
type sheetPacker struct {
	firstID, lastID string
	entries         int
	undated         dictionary[facts.Fact]
	shapes          dictionary[string]
	// These are the sections, and shape is room for one.
	lengths, middles, picks, dates, shape []byte
}

func (s *sheetPacker) add(e *Entry) {
	s.addID(e.ID)
	s.shape = binary.AppendVarint(append(s.shape[:0], flag(e.Whole)), int64(len(e.Facts)))
	for _, f := range e.Facts {
		s.dates, f.Dates = value.AppendText(s.dates, string(f.Dates)), ""
		s.shape = s.undated.appendNumber(s.shape, f)
	}
	s.picks = s.shapes.appendNumber(s.picks, string(s.shape))
}

func (s *sheetPacker) addID(id string) {
	var head, tail int
	previous := s.lastID
	most := min(len(id), len(previous))
	for head < most && id[head] == previous[head] {
		head++
	}
	for head+tail < most && id[len(id)-1-tail] == previous[len(previous)-1-tail] {
		tail++
	}
	for _, length := range [...]int{head, len(id) - head - tail, tail} {
		s.lengths = binary.AppendVarint(s.lengths, int64(length))
	}
	s.middles = append(s.middles, id[head:len(id)-tail]...)
	s.firstID, s.lastID = cmp.Or(s.firstID, id), id
	s.entries++
}

func (s *sheetPacker) pack() []byte {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.raw, p.stored = p.raw[:0], append(p.stored[:0], Format)
	if slices.ContainsFunc(s.undated.items, func(f facts.Fact) bool { return f.Sender != "" }) {
		p.stored[0] = NewestFormat
	}
	addSections := func(sections ...[]byte) {
		for _, section := range sections {
			p.raw = append(p.raw, section...)
			p.endSection()
		}
	}
	addSections(s.lengths, s.middles)
	p.raw = binary.AppendVarint(p.raw, int64(len(s.undated.items)))
	for _, f := range s.undated.items {
		p.raw = append(p.raw, f.Field, byte(f.Source),
			flag(f.Retracted)*isRetracted|flag(f.Row != 0)*hasRow|flag(f.Sender != "")*hasSender)
		if f.Sender != "" {
			p.raw = value.AppendText(p.raw, f.Sender)
		}
		if f.Row != 0 {
			p.raw = binary.AppendVarint(p.raw, int64(f.Row))
		}
		p.raw = binary.AppendVarint(binary.AppendVarint(p.raw, int64(f.Turn)), f.Saved)
		p.raw = value.AppendText(value.AppendText(p.raw, f.Value), f.With)
	}
	p.raw = binary.AppendVarint(p.raw, int64(len(s.shapes.items)))
	addSections([]byte(strings.Join(s.shapes.items, "")), s.picks, s.dates)
	return p.finish()
}
