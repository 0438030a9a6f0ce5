package facts

import (
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// Retract returns the record without the facts that a row gave. It refuses the row if the record never had one of
// them, since that may be the very one that was meant. Of the registered row, only a dated look can be retracted. Its
// other fields are what an update replaces.
func (w *World) Retract(r Record, row *Row) (Record, *fault.Error) {
	standing, next := w.standing(nil, r), r.with(nil)
	ever, given := slices.Concat(standing, r.Facts), w.read(nil, row)
	for _, written := range given {
		if written.isTimeless() {
			continue
		}
		implied := row.onlyDatesSettings(&written, given)
		known := implied || written.Field == fieldGroup && written.Value == "" && r.Exists()
		for _, f := range w.spellings(written, ever) {
			stands := func(other Fact) bool { return f.takesBack(other) && (!implied || other.Value == "") }
			if slices.ContainsFunc(standing, stands) {
				next.Facts = next.Facts.without(&f)
				f.Retracted, f.Turn = true, 0
				next.Facts, known = next.Facts.With(f), true
			}
			known = known || slices.ContainsFunc(ever, f.needsNoRetraction)
		}
		if !known {
			return r, fault.BadInputf("the run has no fact that this row gives for %s", written.subject()).
				WithFix("give the row as it was entered, with its date and its source")
		}
	}
	w.restamp(next)
	return next, nil
}

// spellings returns a fact, and a look also as each of some others has written the same keys.
func (w *World) spellings(f Fact, others []Fact) []Fact {
	all := []Fact{f}
	anchors, plain := w.anchors(f.Value)
	learned := w.state(f.With)
	if !f.isLook() || !plain || learned.drawn {
		return all
	}
	for _, other := range others {
		if !other.isLook() || (other.Value == "") != (f.Value == "") || (other.With == "") != (f.With == "") {
			continue
		}
		if theirs, plain := w.anchors(other.Value); plain && theirs == anchors && w.state(other.With) == learned {
			f.Value, f.With = other.Value, other.With
			all = append(all, f)
		}
	}
	return all
}

// needsNoRetraction reports whether a fact is another one that is retracted already, or belongs to the registered row.
func (f *Fact) needsNoRetraction(other Fact) bool {
	isRegistered := other.Turn == turnRegistered
	return f.names(&other) &&
		(isRegistered && !f.isLook() || (isRegistered || other.Retracted) && f.Dates.within(other.Dates))
}

// subject names what a fact is about.
func (f *Fact) subject() string {
	switch f.Field {
	case fieldGroup:
		return "its group"
	case fieldOwnTCP:
		return value.FieldNames[value.TCP]
	case fieldImage, fieldKeys:
		return "its keys"
	case fieldTraffic:
		return "its traffic"
	}
	return value.FieldNames[f.Field]
}

func (f *Fact) takesBack(other Fact) bool {
	switch {
	case !f.names(&other), other.Turn == turnRegistered && !other.isLook():
		return false
	case f.Dates == "" || f.isUndated():
		return other.isUndated() || other.Turn == turnJoined
	}
	return !other.isUndated() && f.Dates.sharedWith(other.Dates) != ""
}

func (s Set) without(f *Fact) Set {
	kept := s[:0]
	for _, other := range s {
		if !other.Retracted && f.takesBack(other) {
			other.Dates = other.Dates.without(f.Dates)
			if other.Turn != 0 || other.Dates == "" {
				continue
			}
		}
		kept = append(kept, other)
	}
	return kept
}

// restamp takes from undated facts any date that they had only from a retracted one.
func (w *World) restamp(r Record) {
	latest := noDate
	for _, f := range w.standing(nil, r) {
		if !f.isUndated() {
			latest = max(latest, f.Dates.Last())
		}
	}
	for i := range r.Facts {
		if f := &r.Facts[i]; f.isUndated() {
			f.Dates = on(min(f.Dates.Last(), latest))
		}
	}
}
