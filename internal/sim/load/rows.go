package load

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
)

// row is a vector of counters. It lists its changes for as long as they are few.
type row struct {
	changes []uint32 // column<<1, plus one for a decrement
	dense   []int32
}

func (r *row) add(column, columns int, delta int32) {
	if r.dense != nil {
		r.dense[column] += delta
	} else {
		r.list(column, columns, delta)
	}
}

func (r *row) list(column, columns int, delta int32) {
	r.changes = append(r.changes, uint32(column)<<1|uint32(delta)>>31)
	if len(r.changes) > columns/16 {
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

func packDense[T int32 | int64](dense []T) (packed []byte) {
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
func addPacked[T int32 | int64](dense []T, parts [][]byte) {
	for _, packed := range parts {
		for column := uint64(0); len(packed) > 0; {
			if step, zigzag := packed[0], packed[1]; step|zigzag < 0x80 { // the usual case, in two bytes
				column, packed = column+uint64(step), packed[2:]
				dense[column] += T(zigzag>>1) ^ -T(zigzag&1)
				continue
			}
			step, n := binary.Uvarint(packed)
			value, m := binary.Varint(packed[n:])
			column, packed = column+step, packed[n+m:]
			dense[column] += T(value)
		}
	}
}

// unpacked yields the columns and values of packed rows.
func unpacked(parts [][]byte) iter.Seq2[int64, int32] {
	return func(yield func(int64, int32) bool) {
		for _, packed := range parts {
			for column := uint64(0); len(packed) > 0; {
				step, n := binary.Uvarint(packed)
				value, m := binary.Varint(packed[n:])
				if column, packed = column+step, packed[n+m:]; !yield(int64(column), int32(value)) {
					return
				}
			}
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

// manyParts is how many parts of a row are worth summing before they are sent.
const manyParts = 8

// compact sums the parts of each row that has many.
func (r Rows) compact(columns int) {
	dense := make([]int32, columns)
	for key, parts := range r {
		if len(parts) > manyParts {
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

func (r Rows) pack(period int64, rows []row) {
	for stretch := range rows {
		if part := rows[stretch].pack(); part != nil {
			r[RowKey{int32(stretch), period}] = [][]byte{part}
		}
	}
}
