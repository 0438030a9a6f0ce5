package store

import (
	"encoding/binary"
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
		n = int64(len(d.items))
		d.numbers[item], d.items = n, append(d.items, item)
	}
	return binary.AppendVarint(out, n)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func packSheet(entries []Entry) []byte {
	undated, shapes := dictionary[facts.Fact]{numbers: map[facts.Fact]int64{}},
		dictionary[string]{numbers: map[string]int64{}}
	var shape, picks, dates []byte
	for _, e := range entries {
		shape = binary.AppendVarint(append(shape[:0], flag(e.Whole)), int64(len(e.Facts)))
		for _, f := range e.Facts {
			dates, f.Dates = value.AppendText(dates, string(f.Dates)), ""
			shape = undated.appendNumber(shape, f)
		}
		picks = shapes.appendNumber(picks, string(shape))
	}
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.raw, p.stored = p.raw[:0], append(p.stored[:0], Format)
	p.addIDs(entries)
	p.raw = binary.AppendVarint(p.raw, int64(len(undated.items)))
	for _, f := range undated.items {
		p.raw = append(p.raw, f.Field, byte(f.Source), flag(f.Retracted))
		p.raw = binary.AppendVarint(binary.AppendVarint(p.raw, int64(f.Turn)), f.Saved)
		p.raw = value.AppendText(value.AppendText(p.raw, f.Value), f.With)
	}
	p.raw = binary.AppendVarint(p.raw, int64(len(shapes.items)))
	for _, section := range [][]byte{[]byte(strings.Join(shapes.items, "")), picks, dates} {
		p.raw = append(p.raw, section...)
		p.endSection()
	}
	return p.finish()
}

func (p *packer) addIDs(entries []Entry) {
	var middles []byte
	previous := ""
	for _, e := range entries {
		var head, tail int
		most := min(len(e.ID), len(previous))
		for head < most && e.ID[head] == previous[head] {
			head++
		}
		for head+tail < most && e.ID[len(e.ID)-1-tail] == previous[len(previous)-1-tail] {
			tail++
		}
		for _, length := range [...]int{head, len(e.ID) - head - tail, tail} {
			p.raw = binary.AppendVarint(p.raw, int64(length))
		}
		middles, previous = append(middles, e.ID[head:len(e.ID)-tail]...), e.ID
	}
	p.endSection()
	p.raw = append(p.raw, middles...)
	p.endSection()
}

func readIDs(in *value.Cursor, ids []string) {
	lengths := *in
	var size, middleBytes int
	for range ids {
		head, middle := in.Small(value.MaxTextBytes), in.Small(value.MaxTextBytes)
		size, middleBytes = size+head+middle+in.Small(value.MaxTextBytes), middleBytes+middle
	}
	middles, previous := value.CursorAt(in.Take(int64(middleBytes))), ""
	var all strings.Builder
	all.Grow(size)
	for i := range ids {
		start := all.Len()
		all.WriteString(previous[:lengths.Small(min(len(previous), value.MaxTextBytes))])
		all.WriteString(middles.Take(lengths.Int()))
		all.WriteString(previous[len(previous)-lengths.Small(min(len(previous), value.MaxTextBytes)):])
		previous = all.String()[start:]
		ids[i] = previous
	}
	in.Damaged = in.Damaged || lengths.Damaged || !ascend(ids)
}

// An openSheet has read all but its entries' facts.
type openSheet struct {
	ids     []string
	undated []facts.Fact
	shapes  []shape
	// places holds each entry's shape, and where its dates begin.
	places []struct{ shape, dates int32 }
	dates  string
}

type shape struct {
	whole bool
	facts []int32
}

func readSheet(from Source, sheet Sheet) (*openSheet, error) {
	in, _, err := fetch(from, sheet.Hash, allFrames)
	if err != nil {
		return nil, err
	}
	s := &openSheet{ids: make([]string, sheet.Entries), places: make([]struct{ shape, dates int32 }, sheet.Entries)}
	readIDs(&in, s.ids)
	for left := in.Small(len(in.Rest)); left > 0 && !in.Damaged; left-- {
		f := facts.Fact{
			Field: in.Byte(), Source: facts.Source(in.Byte()), Retracted: in.Byte() == 1,
			Turn: int32(in.Int()), Saved: in.Int(), Value: in.Text(), With: in.Text(),
		}
		s.undated, in.Damaged = append(s.undated, f), in.Damaged || !f.IsSound()
	}
	s.shapes = make([]shape, in.Small(sheet.Entries))
	for i := range s.shapes {
		s.shapes[i] = shape{in.Byte() == 1, make([]int32, in.Small(min(len(s.undated), len(in.Rest))))}
		for k := range s.shapes[i].facts {
			s.shapes[i].facts[k] = int32(in.Small(len(s.undated) - 1))
		}
	}
	for i := range s.places {
		s.places[i].shape = int32(in.Small(len(s.shapes) - 1))
	}
	s.dates = in.Rest
	for i := 0; i < len(s.places) && !in.Damaged; i++ {
		s.places[i].dates = int32(len(s.dates) - len(in.Rest))
		for range s.shapes[s.places[i].shape].facts {
			in.Take(int64(in.Small(len(in.Rest))))
		}
	}
	if !in.Done() || s.ids[0] != sheet.FirstID {
		return nil, value.Damaged()
	}
	return s, nil
}

// addTo lays the sheet's i-th entry over an earlier one.
func (s *openSheet) addTo(e *Entry, i int) {
	shape, dates := &s.shapes[s.places[i].shape], value.CursorAt(s.dates[s.places[i].dates:])
	if shape.whole {
		e.Whole, e.Facts = true, e.Facts[:0]
	}
	for _, k := range shape.facts {
		f := s.undated[k]
		f.Dates = facts.Dates(dates.Text())
		e.Facts = e.Facts.With(f)
	}
}
