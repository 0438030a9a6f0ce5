package store

import (
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population/value"
)

// An Excerpt is consecutive rows of an open chunk.
type Excerpt struct {
	// columns is at the next column to be read.
	columns          value.Cursor
	format           byte
	rows, first, end int
}

// Splice returns some columns of some excerpts. Each has only the values that the rows use, in the order of their
// first use.
func Splice(fields value.FieldSet, excerpts ...Excerpt) (*Columns, error) {
	excerpts, columns := slices.Clone(excerpts), new(Columns)
	s := splicers.Get().(*splicer)
	defer splicers.Put(s)
	for f := range fields.End() {
		s.Values, s.Picks = s.Values[:0], s.Picks[:0]
		for i := range excerpts {
			e := &excerpts[i]
			switch {
			case f >= value.ObservedAt && e.columns.Rest == "":
				s.skipRows(e)
			case fields&(1<<f) == 0:
				s.passColumn(e)
			default:
				s.copyRows(e)
			}
			if e.columns.Damaged || f == value.FieldCount-1 && !e.columns.Done() {
				return nil, value.Damaged()
			}
		}
		columns[f] = s.clone()
	}
	return columns, nil
}

// A splicer joins one column of several excerpts.
type splicer struct {
	Column
	// stored holds the values of an excerpt's chunk, and own the joined column's pick for each of the chunk's.
	stored [MaxRows]string
	own    [MaxRows + 1]uint16
	codes  [MaxRows]uint16
}

var splicers = sync.Pool{New: func() any { return new(splicer) }}

func (s *splicer) skipRows(e *Excerpt) { s.Picks = append(s.Picks, make([]uint16, e.end-e.first)...) }

func (s *splicer) passColumn(e *Excerpt) {
	if count := e.columns.Small(e.rows); count > 0 {
		passTexts(&e.columns, count, e.format)
		e.columns.Smalls(s.codes[:e.rows], count+1)
	}
}

func (s *splicer) copyRows(e *Excerpt) {
	in := &e.columns
	count := in.Small(e.rows)
	if count == 0 {
		s.skipRows(e)
		return
	}
	readTexts(in, s.stored[:count], e.format)
	in.Smalls(s.codes[:e.rows], count+1)
	picks, inOrder := s.codes[:e.end], false
	if e.format != 1 {
		inOrder = decodePicks(picks)
	}
	used := 0
	for _, pick := range picks {
		used = max(used, int(pick))
	}
	if used > count {
		in.Damaged = true
		return
	}
	before := len(s.Picks)
	s.Picks = append(s.Picks, picks[e.first:]...)
	if inOrder && e.first == 0 && len(s.Values) == 0 { // The chunk's own picks will do.
		s.Values = append(s.Values, s.stored[:used]...)
		return
	}
	clear(s.own[:count+1])
	s.copyPicks(s.Picks[before:], picks[e.first:], s.stored[:count], s.own[:])
}

// decodePicks turns codes into picks, and reports whether those first use the values in order.
// No branch depends on a code, since none could be foreseen.
func decodePicks(codes []uint16) (inOrder bool) {
	var used, ahead int
	for i, code := range codes {
		pick := max(int(code)-1, 0)
		if code == nextValue {
			used++
		}
		if code == nextValue {
			pick = used
		}
		ahead |= used - pick
		codes[i] = uint16(pick)
	}
	return ahead >= 0
}
