package facts

import "slices"

// A RowNumber tells apart the rows of one date, or of none, so that equal values from two rows are two facts. A row
// takes the lowest that is free on its dates. So the rows of successive days share theirs, and their facts still join.
//
// From the highest bits down, it holds how many earlier looks the row cites in seen_before, a count, and whether the
// fact is such a look. All facts of format 3 have zero.
type RowNumber int64

const (
	cited      RowNumber = 1
	nextRow    RowNumber = 2
	citesShift           = 32

	// Retracted facts have these, if they were taken from the registered row, or were only a part of another.
	ofRegistered RowNumber = -4
	ofPart       RowNumber = -2
)

// byDatedRow comes With a timeless fact, so that it does not join that of a row without a date.
const byDatedRow = "d"

// echo notes that an update has repeated an undated registered row, so that to retract the update leaves that row.
// With a date, the two are one observation.
var echo = Fact{Field: fieldGroup, Retracted: true, Row: -6}

// A statement is the facts of one row, with the first RowNumber that it can take.
type statement struct {
	facts  []Fact
	date   Dates
	number RowNumber
}

// statementOf marks the looks that a row cites.
func statementOf(facts []Fact, date Dates) statement {
	s := statement{facts: facts, date: date}
	for i := range facts {
		switch f := &facts[i]; {
		case f.isTimeless():
			if date != "" {
				f.Dates, f.With = date, byDatedRow
			}
		case f.Dates != date:
			f.Row = cited
			for _, days := range f.Dates.appendRuns(nil) {
				s.number += RowNumber(1+(days.last-days.first)/day) << citesShift
			}
		}
	}
	return s
}

// isOn reports whether a row gave the fact for all of some dates or, if there are none, without a date.
func (f *Fact) isOn(dates Dates) bool {
	if f.isUndated() || f.Dates == "" {
		return dates == ""
	}
	return dates != "" && dates.within(f.Dates)
}

// gives reports whether a known fact says what one of a row does.
func (f *Fact) gives(stated *Fact) bool {
	return stated.names(f) && (f.isOn(stated.Dates) || stated.isUndated() && f.isUndated())
}

// isRow reports whether the statement is all that some facts, standing or retracted, have of one row.
func (s *statement) isRow(facts []Fact, n RowNumber, retracted bool) bool {
	for i := range s.facts {
		stated := &s.facts[i]
		if !slices.ContainsFunc(facts, func(f Fact) bool {
			inFormat3 := stated.isTimeless() && f == Fact{Field: stated.Field}
			return f.Row == n|stated.Row && f.Retracted == retracted && (f.gives(stated) || inFormat3) &&
				f.Value == stated.Value
		}) {
			return false
		}
	}
	return !slices.ContainsFunc(facts, func(f Fact) bool {
		return f.Row == n && f.Retracted == retracted && f.isOn(s.date) &&
			!slices.ContainsFunc(s.facts, func(stated Fact) bool { return stated.Row != cited && f.gives(&stated) })
	})
}

// meets reports whether another row has a number on one of the statement's dates.
func (s *statement) meets(set Set, n RowNumber, retracted bool) bool {
	return slices.ContainsFunc(set, func(f Fact) bool {
		shares := func(stated Fact) bool { return stated.Row == cited && stated.Dates.sharedWith(f.Dates) != "" }
		return f.Retracted == retracted &&
			(f.Row == n && f.isOn(s.date) || f.Row == n|cited && slices.ContainsFunc(s.facts, shares))
	})
}

// numberIn returns that of the same row in a set, or else a free one. No retracted row gets the zero of format 3.
func (s *statement) numberIn(set Set, retracted bool) (n RowNumber, known bool) {
	for i := range set {
		n = set[i].Row &^ cited
		if n>>citesShift == s.number>>citesShift && (n != 0 || !retracted) && set[i].gives(&s.facts[0]) &&
			s.isRow(set, n, retracted) {
			return n, true
		}
	}
	n = s.number
	for n == 0 && retracted || s.meets(set, n, retracted) {
		n += nextRow
	}
	return n, false
}
