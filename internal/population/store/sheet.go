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
