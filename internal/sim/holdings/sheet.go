// Package holdings stores the forecast of which keys each resolver holds, so that signals can be set beside it without
// simulating anybody again.
//
// A resolver is known by its id, here and as a cache. So one that joins or leaves changes nothing about the others.
package holdings

import (
	"encoding/binary"
	"errors"

	"halvard.example/rollcall/internal/base/varint"
	"halvard.example/rollcall/keyset"
)

// A Sheet is the encoded forecast for about a shard of resolvers: their distinct routes, their distinct lives, and
// their rows. Only processes of one model read it, and it never enters the journal.
type Sheet string

// A Row is one resolver.
type Row struct {
	ID    string
	Users int64
	// ObservedAt is when it was last observed, whichever candidate it is, or else keyset.Always.
	ObservedAt int64
	// Life and Route are places in its Table's lists.
	Life, Route int32
	// Plain is set if the id is spelt as population.PlainID would.
	Plain bool
}

// A Table is an open Sheet.
type Table struct {
	Routes []Route
	Lives  []Life
	Rows   []Row
	// ids and ends are room for Open.
	ids  []byte
	ends []int
}

var errDamaged = errors.New("damaged forecast of the resolvers' keys")

// The flags of a stored row.
const isPlain, isObserved, flagBits = 1, 2, 2

type reader = varint.Reader[string]

func text(in *reader) string { return in.Take(int64(in.Uint())) }

func texts[T ~string](in *reader, to []T) []T {
	for range in.Count() {
		to = append(to, T(text(in)))
	}
	return to
}

func appendText(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func appendTexts[T ~string](data []byte, texts []T) []byte {
	data = binary.AppendUvarint(data, uint64(len(texts)))
	for _, one := range texts {
		data = appendText(data, string(one))
	}
	return data
}

// Routes reads only those.
func (s Sheet) Routes() []Route { return texts[Route](&reader{Rest: string(s)}, nil) }

// Open reads a sheet into the table, and reuses its lists.
func (t *Table) Open(s Sheet) error {
	in := &reader{Rest: string(s)}
	t.Routes = texts(in, t.Routes[:0])
	t.Lives = texts(in, t.Lives[:0])
	ids, ends := t.ids[:0], t.ends[:0]
	ends = append(ends, 0, 0)
	t.Rows = t.Rows[:0]
	for i := range in.Count() {
		previous := ids[ends[i]:]
		ids = append(ids, previous[:in.UpTo(int64(in.Uint()), len(previous))]...)
		ids = append(ids, text(in)...)
		ends = append(ends, len(ids))
		flags := in.Uint()
		row := Row{
			Life:  int32(in.UpTo(int64(flags>>flagBits), len(t.Lives)-1)),
			Route: int32(in.UpTo(int64(in.Uint()), len(t.Routes)-1)),
			Users: int64(in.Uint()), ObservedAt: keyset.Always, Plain: flags&isPlain != 0,
		}
		if flags&isObserved != 0 {
			row.ObservedAt = in.Int()
		}
		t.Rows = append(t.Rows, row)
	}
	if !in.Done() {
		return errDamaged
	}
	all := string(ids)
	t.ids, t.ends = ids, ends
	for i := range t.Rows {
		t.Rows[i].ID = all[ends[i+1]:ends[i+2]]
	}
	return nil
}

// Sheet encodes the table. Each id is stored without the head that it shares with the one before.
func (t *Table) Sheet() Sheet {
	const usualRowBytes = 32
	data := appendTexts(appendTexts(make([]byte, 0, usualRowBytes*len(t.Rows)), t.Routes), t.Lives)
	data = binary.AppendUvarint(data, uint64(len(t.Rows)))
	previous := ""
	for _, row := range t.Rows {
		shared := 0
		for shared < min(len(previous), len(row.ID)) && previous[shared] == row.ID[shared] {
			shared++
		}
		data, previous = appendText(binary.AppendUvarint(data, uint64(shared)), row.ID[shared:]), row.ID
		flags := uint64(row.Life) << flagBits
		if row.Plain {
			flags |= isPlain
		}
		if row.ObservedAt != keyset.Always {
			flags |= isObserved
		}
		data = binary.AppendUvarint(binary.AppendUvarint(data, flags), uint64(row.Route))
		data = binary.AppendUvarint(data, uint64(row.Users))
		if flags&isObserved != 0 {
			data = binary.AppendVarint(data, row.ObservedAt)
		}
	}
	return Sheet(data)
}

// A Builder makes a Table whose lives and routes are distinct. The zero value is empty.
type Builder struct {
	Table
	lives  map[Life]int32
	routes map[Route]int32
}

// LifeNumber returns its place in the table.
func (b *Builder) LifeNumber(l Life) int32 { return number(&b.lives, &b.Lives, l) }

// RouteNumber returns its place in the table.
func (b *Builder) RouteNumber(r Route) int32 { return number(&b.routes, &b.Routes, r) }

func number[T ~string](numbers *map[T]int32, list *[]T, item T) int32 {
	n, known := (*numbers)[item]
	if !known {
		if *numbers == nil {
			*numbers = map[T]int32{}
		}
		n = int32(len(*list))
		(*numbers)[item], *list = n, append(*list, item)
	}
	return n
}
