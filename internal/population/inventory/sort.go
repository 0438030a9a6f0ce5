package inventory

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"halvard.example/rollcall/internal/base/parallel"
)

// sortRows puts a copy of some rows in order. It sorts words that hold
// a row's position under the first bytes of its id in which the ids differ.
func sortRows(sorted, rows []Row) {
	if len(rows) == 0 {
		return
	}
	shared := rows[0].ID
	for i := range rows {
		for !strings.HasPrefix(rows[i].ID, shared) {
			shared = shared[:len(shared)-1]
		}
	}
	words, position := make([]uint64, len(rows)), uint64(1)<<bits.Len(uint(len(rows)))-1
	for i := range rows {
		var first [8]byte
		copy(first[:], rows[i].ID[len(shared):])
		words[i] = binary.BigEndian.Uint64(first[:])&^position | uint64(i)
	}
	slices.Sort(words)
	alike := 0
	for i, word := range words {
		sorted[i] = rows[word&position]
		if i+1 == len(words) || words[i+1]&^position != word&^position {
			slices.SortFunc(sorted[alike:i+1], Compare)
			alike = i + 1
		}
	}
}

// Compare orders rows by id, and then by where they were written.
func Compare(a, b Row) int {
	if order := strings.Compare(a.ID, b.ID); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line))
}

// Merge sorts the rows of sorted batches. Sampled ids split them into ranges that sort apart.
func Merge(batches [][]Row) []Row {
	const sampleEvery, samplesPerRange = 256, 32
	var samples []Row
	total := 0
	for i, rows := range batches {
		// Batches start at different places, or alike ones would give bunched samples.
		for j := i * 97 % sampleEvery; j < len(rows); j += sampleEvery {
			samples = append(samples, rows[j])
		}
		total += len(rows)
	}
	slices.SortFunc(samples, Compare)
	ranges := len(samples)/samplesPerRange + 1
	// boundary is how many of a batch's rows come before a range.
	boundary := func(rows []Row, r int) int {
		switch r {
		case 0:
			return 0
		case ranges:
			return len(rows)
		}
		i, _ := slices.BinarySearchFunc(rows, samples[r*samplesPerRange-1], Compare)
		return i
	}
	merged, parts := make([]Row, total), sync.Pool{New: func() any { return new([]Row) }}
	// A pointer is read before it is written, and fresh memory that is first read costs a second, dearer fault.
	const rowsInPage = 4096 / int(unsafe.Sizeof(Row{}))
	parallel.For(ranges, func(r int) {
		for i := r * total / ranges; i < (r+1)*total/ranges; i += rowsInPage {
			merged[i].Number = 1
		}
	})
	parallel.For(ranges, func(r int) {
		start, part := 0, parts.Get().(*[]Row)
		for _, rows := range batches {
			first := boundary(rows, r)
			start, *part = start+first, append(*part, rows[first:boundary(rows, r+1)]...)
		}
		sortRows(merged[start:], *part)
		*part = (*part)[:0]
		parts.Put(part)
	})
	return merged
}
