package population

import (
	"slices"
	"sort"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
)

// An excerpt is the rows from first up to end of an open chunk.
type excerpt struct {
	// columns is at the next column to be read.
	columns          value.Cursor
	format           byte
	rows, first, end int
}

// openRows returns a table of the inventory's rows from one number up to another, whichever chunks hold them.
func (r *Roster) openRows(from, to int) (*table, error) {
	firstChunk := sort.SearchInts(r.chunkStarts, from+1) - 1
	chunks := make([]*table, sort.SearchInts(r.chunkStarts, to)-firstChunk)
	// A worker has to ask for each, so it asks for all at once.
	err := parallel.Try(len(chunks), func(i int) (err error) {
		chunks[i], err = r.openInventory(firstChunk + i)
		return err
	})
	if err != nil {
		return nil, err
	}
	t := &table{ids: make([]string, 0, to-from), groups: make([]int32, 0, to-from), numbers: make([]int32, 0, to-from)}
	for i, chunk := range chunks {
		start, rows := r.chunkStarts[firstChunk+i], len(chunk.ids)
		first, end := max(from-start, 0), min(to-start, rows)
		part := chunk.excerpts[0]
		part.first, part.end = first, end
		t.excerpts = append(t.excerpts, part)
		t.ids = append(t.ids, chunk.ids[first:end]...)
		t.groups = append(t.groups, chunk.groups[first:end]...)
		t.numbers = append(t.numbers, chunk.numbers[first:end]...)
	}
	return t, nil
}

// eachColumn calls visit with each field of a table's rows. The column is valid until the next call.
// It has only the values that the rows use, in the order of their first use, and no picks if there are none.
func (t *table) eachColumn(visit func(field int, c *column) error) error {
	excerpts := slices.Clone(t.excerpts)
	s := splicers.Get().(*splicer)
	defer splicers.Put(s)
	for f := range value.FieldCount {
		s.values, s.picks = s.values[:0], s.picks[:0]
		for i := range excerpts {
			e := &excerpts[i]
			if f < value.ObservedAt || e.columns.Rest != "" {
				s.copyRows(e)
			} else {
				s.skipRows(e)
			}
			if e.columns.Damaged || f == value.FieldCount-1 && !e.columns.Done() {
				return value.Damaged()
			}
		}
		if len(s.values) == 0 {
			s.picks = s.picks[:0]
		}
		if err := visit(f, &s.column); err != nil {
			return err
		}
	}
	return nil
}

// A splicer joins one column of several excerpts.
type splicer struct {
	column
	// stored holds the values of an excerpt's chunk, and own the joined column's pick for each of the chunk's.
	stored [ShardSize]string
	own    [ShardSize + 1]uint16
}

var splicers = sync.Pool{New: func() any { return new(splicer) }}

func (s *splicer) skipRows(e *excerpt) { s.picks = append(s.picks, make([]uint16, e.end-e.first)...) }

func (s *splicer) copyRows(e *excerpt) {
	in := &e.columns
	count := in.Small(e.rows)
	if count == 0 {
		s.skipRows(e)
		return
	}
	readTexts(in, s.stored[:count], e.format)
	clear(s.own[:count+1])
	used := 0
	for row := range e.rows {
		pick := in.Small(count + 1)
		switch {
		case e.format == 1 || pick == noValue:
		case pick == nextValue:
			used++
			pick = used
		default:
			pick--
		}
		pick = in.UpTo(int64(pick), count)
		if row < e.first || row >= e.end {
			continue
		}
		if pick > 0 && s.own[pick] == 0 {
			s.values = append(s.values, s.stored[pick-1])
			s.own[pick] = uint16(len(s.values))
		}
		s.picks = append(s.picks, s.own[pick])
	}
}
