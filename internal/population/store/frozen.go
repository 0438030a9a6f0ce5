package store

import (
	"encoding/binary"

	"halvard.example/rollcall/internal/population/value"
)

// Frozen is some rows as a chunk has them, but not compressed. It takes a fifth of the memory of open ones, and holds
// nothing for the garbage collector to follow.
type Frozen string

// Freeze takes at least one row. Each column's values must be in the order of their first use.
func Freeze(ids []string, columns *Columns) Frozen {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.raw, p.stored = binary.AppendVarint(p.raw[:0], int64(len(ids))), p.stored[:0]
	p.addTexts(ids)
	for f := range columns {
		p.addColumn(&columns[f])
	}
	return Frozen(p.raw)
}

// Thaw undoes Freeze.
func (f Frozen) Thaw() ([]string, *Columns, error) {
	in := value.CursorAt(string(f))
	ids := make([]string, in.Small(MaxRows))
	readTexts(&in, ids, Format)
	columns, err := Splice(value.AllFields, Excerpt{columns: in, format: Format, rows: len(ids), end: len(ids)})
	return ids, columns, err
}
