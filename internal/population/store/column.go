package store

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// A Column is one field of some rows.
type Column struct {
	Values []string
	// Picks is 0 for a row without a value, and otherwise one more than its position in Values.
	// A column without values may have no picks.
	Picks []uint16
}

// Pick returns a row's pick, also in a column without values.
func (c *Column) Pick(row int) uint16 {
	if len(c.Values) == 0 {
		return 0
	}
	return c.Picks[row]
}

// Columns holds every field of some rows.
type Columns [value.FieldCount]Column

// Read puts one row's values into a Row.
func (cs *Columns) Read(i int, row *value.Row) {
	for f := range cs {
		row[f] = ""
		if pick := cs[f].Pick(i); pick > 0 {
			row[f] = cs[f].Values[pick-1]
		}
	}
}

// A Builder makes the columns of up to MaxRows rows.
type Builder struct {
	// LeftOut holds the fields that it passes over.
	LeftOut value.FieldSet

	packer *packer
	rows   int
	// source is the columns that were last copied from.
	source *Columns
}

// NewBuilder returns one without rows.
func NewBuilder() *Builder {
	p := packers.Get().(*packer)
	p.clearColumns(0)
	return &Builder{packer: p}
}

// Add appends a row.
func (b *Builder) Add(row *value.Row) {
	for f, stored := range row {
		if stored != "" && b.LeftOut&(1<<f) == 0 {
			c := &b.packer.columns[f]
			if len(c.Picks) < b.rows {
				c.Picks = c.padded(b.rows)
			}
			c.Picks = append(c.Picks, b.packer.pickFor(f, stored))
		}
	}
	b.rows++
}

// Copy appends some rows of other columns.
func (b *Builder) Copy(from *Columns, first, end int) {
	for f := range from {
		source := &from[f]
		if len(source.Values) == 0 || b.LeftOut&(1<<f) != 0 {
			continue
		}
		c, own := &b.packer.columns[f], &b.packer.copied[f]
		if b.source != from {
			*own = append((*own)[:0], make([]uint16, 1+len(source.Values))...)
		}
		c.Picks = c.padded(b.rows + end - first)
		c.copyPicks(c.Picks[b.rows:], source.Picks[first:end], source.Values, *own)
	}
	b.source, b.rows = from, b.rows+end-first
}

// copyPicks turns picks among other values into the column's. own has those that it has made so far.
func (c *Column) copyPicks(into, picks []uint16, values []string, own []uint16) {
	for i, pick := range picks {
		if own[pick] == 0 && pick > 0 {
			c.Values = append(c.Values, values[pick-1])
			own[pick] = uint16(len(c.Values))
		}
		into[i] = own[pick]
	}
}

func (c *Column) padded(rows int) []uint16 {
	return append(c.Picks, make([]uint16, rows-len(c.Picks))...)
}

// Finish returns the columns, and ends the builder.
func (b *Builder) Finish() *Columns {
	columns := new(Columns)
	for f := range columns {
		if c := &b.packer.columns[f]; len(c.Values) > 0 {
			c.Picks = c.padded(b.rows)
			columns[f] = c.clone()
		}
	}
	packers.Put(b.packer)
	b.packer = nil
	return columns
}

func (c *Column) clone() Column {
	if len(c.Values) == 0 {
		return Column{}
	}
	return Column{slices.Clone(c.Values), slices.Clone(c.Picks)}
}
