package population

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

// An excerpt is the rows from first up to end of an open chunk.
type excerpt struct {
	// columns is at the next column to be copied.
	columns          cursor
	rows, first, end int
}

// openRows returns a table of the inventory's rows from one number up to another, whichever chunks hold them.
func (r *Roster) openRows(from, to int) (*table, error) {
	t := &table{ids: make([]string, 0, to-from), groups: make([]int32, 0, to-from), numbers: make([]int32, 0, to-from)}
	var excerpts []excerpt
	for i := sort.SearchInts(r.chunkStarts, from+1) - 1; i < len(r.chunkStarts) && r.chunkStarts[i] < to; i++ {
		chunk, err := r.openInventory(i)
		if err != nil {
			return nil, err
		}
		start, rows := r.chunkStarts[i], len(chunk.ids)
		if start == from && start+rows == to {
			return chunk, nil
		}
		first, end := max(from-start, 0), min(to-start, rows)
		excerpts = append(excerpts, excerpt{cursorAt(chunk.columns), rows, first, end})
		t.ids = append(t.ids, chunk.ids[first:end]...)
		t.groups = append(t.groups, chunk.groups[first:end]...)
		t.numbers = append(t.numbers, chunk.numbers[first:end]...)
	}
	s := splicers.Get().(*splicer)
	defer splicers.Put(s)
	s.out = s.out[:0]
	for range fieldCount {
		s.joinColumn(excerpts)
	}
	if slices.ContainsFunc(excerpts, func(e excerpt) bool { return !e.columns.Done() }) {
		return nil, damaged()
	}
	t.columns = string(s.out)
	return t, nil
}

// A splicer joins the columns of excerpts, and holds the memory that one shard after another reuses.
type splicer struct {
	out []byte
	// The column that is being joined has count values. These and its picks are encoded.
	count         int
	values, picks []byte
	// For each value of an excerpt, starts has where it begins and own has its pick in the joined column.
	starts, own []int
}

var splicers = sync.Pool{New: func() any { return new(splicer) }}

func (s *splicer) joinColumn(excerpts []excerpt) {
	s.count = 0
	s.values, s.picks = s.values[:0], s.picks[:0]
	for i := range excerpts {
		s.copyRows(&excerpts[i])
	}
	s.out = binary.AppendVarint(s.out, int64(s.count))
	if s.count > 0 {
		s.out = append(append(s.out, s.values...), s.picks...)
	}
}

// copyRows takes only the values that an excerpt's rows use, in the order of their first use.
func (s *splicer) copyRows(e *excerpt) {
	in, count := e.columns, 0
	if in.Rest != "" {
		count = in.upTo(e.rows)
	}
	if count == 0 {
		e.columns, s.picks = in, append(s.picks, make([]byte, e.end-e.first)...)
		return
	}
	stored := in.Rest
	s.starts, s.own = append(s.starts[:0], 0), append(s.own[:0], make([]int, count+1)...)
	for range count {
		in.text()
		s.starts = append(s.starts, len(stored)-len(in.Rest))
	}
	for row := range e.rows {
		pick := in.upTo(count)
		if row < e.first || row >= e.end {
			continue
		}
		if pick > 0 && s.own[pick] == 0 {
			s.values = append(s.values, stored[s.starts[pick-1]:s.starts[pick]]...)
			s.count++
			s.own[pick] = s.count
		}
		s.picks = binary.AppendVarint(s.picks, int64(s.own[pick]))
	}
	e.columns = in
}
