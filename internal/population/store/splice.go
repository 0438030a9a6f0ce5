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
	clear(s.own[:count+1])
	codes, used := s.codes[:e.rows], 0
	in.Smalls(codes, count+1)
	picks := s.Picks
	for row, code := range codes[:e.end] {
		pick := int(code)
		switch {
		case e.format == 1 || pick == noValue:
		case pick == nextValue:
			used++
			pick = used
		default:
			pick--
		}
		if pick > count {
			in.Damaged = true
			return
		}
		if row < e.first {
			continue
		}
		if pick > 0 && s.own[pick] == 0 {
			s.Values = append(s.Values, s.stored[pick-1])
			s.own[pick] = uint16(len(s.Values))
		}
		picks = append(picks, s.own[pick])
	}
	s.Picks = picks
}
