package load

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// row is a vector of counters. It lists its changes until an array would be smaller.
type row struct {
	changes []uint32 // column<<1, plus one for a decrement
	dense   []int32
}

func (r *row) add(column, columns int, delta int32) {
	if r.dense != nil {
		r.dense[column] += delta
		return
	}
	r.changes = append(r.changes, uint32(column)<<1|uint32(delta)>>31)
	if len(r.changes) > columns/4 {
		r.dense = make([]int32, columns)
		for _, change := range r.changes {
			r.dense[change>>1] += 1 - 2*int32(change&1)
		}
		r.changes = nil
	}
}

// pack returns the row as pairs of a step in columns and a value, or nil if it is all zero.
func (r *row) pack() (packed []byte) {
	if r.dense != nil {
		return packDense(r.dense)
	}
	slices.Sort(r.changes)
	var previous uint32
	for _, change := range r.changes {
		packed = binary.AppendUvarint(packed, uint64(change>>1-previous))
		packed, previous = binary.AppendVarint(packed, 1-2*int64(change&1)), change>>1
	}
	return packed
}

func packDense(dense []int32) (packed []byte) {
	previous := 0
	for column, value := range dense {
		if value != 0 {
			packed = binary.AppendUvarint(packed, uint64(column-previous))
			packed, previous = binary.AppendVarint(packed, int64(value)), column
		}
	}
	return packed
}

// addPacked adds packed rows to an array.
func addPacked(dense []int32, parts [][]byte) {
	for _, packed := range parts {
		for column := uint64(0); len(packed) > 0; {
			step, n := binary.Uvarint(packed)
			value, m := binary.Varint(packed[n:])
			column, packed = column+step, packed[n+m:]
			dense[column] += int32(value)
		}
	}
}

// RowKey names a row: one stretch of time, for the series of one period. Period is zero for single attempts.
type RowKey struct {
	Stretch int32
	Period  int64
}

// Rows is one lane's packed rows. A row has a part from each meter, and is their sum.
type Rows map[RowKey][][]byte

func (r Rows) with(other Rows) Rows {
	if r == nil {
		return other
	}
	for key, parts := range other {
		r[key] = append(r[key], parts...)
	}
	return r
}

// compact sums the parts of each row that has many.
func (r Rows) compact(columns int) {
	const many = 8
	dense := make([]int32, columns)
	for key, parts := range r {
		if len(parts) > many {
			clear(dense)
			addPacked(dense, parts)
			r[key] = [][]byte{packDense(dense)}
		}
	}
}

// inOrder returns the keys by time, then period.
func (r Rows) inOrder() []RowKey {
	return slices.SortedFunc(maps.Keys(r), func(a, b RowKey) int {
		return cmp.Or(cmp.Compare(a.Stretch, b.Stretch), cmp.Compare(a.Period, b.Period))
	})
}

// periodRows is the rows of one period while a meter fills them.
type periodRows struct {
	period int64
	rows   []row
}

// rowsOf finds or adds a period's rows. A lane sees only a handful of periods.
func rowsOf(all *[]periodRows, period int64, stretches int) []row {
	for i := range *all {
		if (*all)[i].period == period {
			return (*all)[i].rows
		}
	}
	*all = append(*all, periodRows{period, make([]row, stretches)})
	return (*all)[len(*all)-1].rows
}

func packAll(all []periodRows) Rows {
	packed := Rows{}
	for _, p := range all {
		for stretch := range p.rows {
			if part := p.rows[stretch].pack(); part != nil {
				packed[RowKey{int32(stretch), p.period}] = [][]byte{part}
			}
		}
	}
	return packed
}
