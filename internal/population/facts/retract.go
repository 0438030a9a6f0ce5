package facts

import (
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
)

// Retract returns the record without the facts that a row gave. What other rows say stays, even if it is the same.
// If no row was just that one, its cells are taken from each row that has them all. Otherwise it is refused, unless
// it was retracted before. A sender's row also takes the same one without a sender, as format 5 kept it.
func (w *World) Retract(r Record, row *Row) (Record, *fault.Error) {
	next, err := w.retractFromSender(r, row)
	if row.Sender != "" {
		unnamed := *row
		unnamed.Sender = ""
		if both, refusal := w.retractFromSender(next, &unnamed); refusal == nil {
			next, err = both, nil
		}
	}
	if err == nil {
		w.restamp(next)
	}
	return next, err
}

// HasRow reports whether an update has given a record just that row.
func (w *World) HasRow(r Record, row *Row) bool {
	s := w.statement(row, w.read(nil, row))
	_, isEntered := s.numberIn(r.Facts, false)
	_, isMerged := w.mergedRow(r, &s)
	return isEntered || isMerged
}

func (w *World) retractFromSender(r Record, row *Row) (Record, *fault.Error) {
	before, own, after := r.Facts.around(row.Sender)
	part := Record{Facts: own}
	if row.Sender == "" {
		part.Registered = r.Registered
	}
	part, err := w.retractRow(part, row)
	if err == nil {
		r.Facts = slices.Concat(before, part.Facts, after)
	}
	return r, err
}

func (w *World) retractRow(r Record, row *Row) (Record, *fault.Error) {
	next, s := r.with(nil), w.statement(row, w.read(nil, row))
	n, isEntered := s.numberIn(r.Facts, false)
	gone, isGone := s.numberIn(r.Facts, true)
	if merged, found := w.mergedRow(r, &s); found && !isEntered && !isGone {
		n, isEntered = merged, true
	}
	isEcho := slices.Contains(r.Facts, echo) && w.isRegistered(Record{Registered: r.Registered}, &s)
	if isEcho {
		next.Facts = slices.DeleteFunc(next.Facts, func(f Fact) bool { return f == echo })
	}
	switch {
	case isEntered || isEcho:
		for _, f := range s.facts {
			next.Facts = next.Facts.without(&f, n|f.Row).withRetracted(f, gone|f.Row)
		}
	case isGone:
	default:
		var err *fault.Error
		next.Facts, err = w.retractCells(r, row, &s)
		if err != nil && row.Row[value.Source] == "" && showsNoUpdates(&row.Row) {
			asStored := *row
			asStored.Row[value.Source] = filesSource // Format 3 took such a row for a copy of files.
			if other, refusal := w.retractRow(r, &asStored); refusal == nil {
				return other, nil
			}
		}
		if err != nil {
			return r, err
		}
	}
	return next, nil
}

// CheckLeft refuses what retractions have left of a record, unless a row for the resolver is to follow them.
func (w *World) CheckLeft(was, is Record) *fault.Error {
	switch {
	case w.empties(was, is):
		return fault.BadInputf("that would take back all of the row with which it was registered").
			WithFix("retract only the wrong cells, or give the right row with --update in the same command")
	case w.mayTakeRepeat(was, is):
		return fault.BadInputf("an earlier release did not keep whether another file gave this too").
			WithFix("in the same command, give --update every row for it that still holds, or else only its id")
	}
	return nil
}

// empties reports whether a retraction has taken all of a registered row that gave several things beside its looks.
// A wrong export repeats many a right row, and the defaults that would be left are those of a flawless resolver.
func (w *World) empties(was, is Record) bool {
	count := func(r Record) int {
		return len(slices.DeleteFunc(w.registered(nil, r), func(f Fact) bool { return f.isLook() || f.isRemark() }))
	}
	return was.Registered != nil && count(is) == 0 && count(was) > 1
}

// mayTakeRepeat reports whether a retraction has taken what another row may have given too, unknown to the record.
// Good news of a single date does not count: it is seldom given twice, and to lose it errs to the safe side.
func (w *World) mayTakeRepeat(was, is Record) bool {
	if w.BlurredUntil == nil {
		return false
	}
	left := w.standing(nil, is)
	return slices.ContainsFunc(w.standing(nil, was), func(f Fact) bool {
		if f.Turn == 0 {
			f.Dates = f.Dates.upTo(*w.BlurredUntil)
		}
		i := slices.IndexFunc(left, func(kept Fact) bool { return compare(&kept, &f) == 0 })
		if i >= 0 && !f.isUndated() {
			f.Dates = f.Dates.without(left[i].Dates)
		}
		isTaken := f.Dates != "" && !f.isUndated() || f.Turn != 0 && i < 0
		return isTaken && f.Saved <= *w.BlurredUntil && (f.Dates != on(f.Dates.Last()) || !w.isHarmless(&f))
	})
}

// isHarmless reports whether a fact cannot count against a resolver.
func (w *World) isHarmless(f *Fact) bool {
	if !f.isLook() {
		return f.Value == "" && f.Field != value.Upstream || f.isRemark() || isLabel(f.Field) ||
			f.Field == value.Updates && f.Value == automatic
	}
	l, at := w.newLook(event{}, f.Value, f.With), f.until()
	if at == noDate {
		at = w.start + longestRun*day
	}
	return !l.drawn && w.ofPlan(l.trusted) != 0 && w.newerThan(l.trusted, at)|l.trusted&w.plan.Stolen == 0
}

// retractCells takes a statement's facts from each row that has all of them, or had before a part was retracted.
func (w *World) retractCells(r Record, row *Row, s *statement) (Set, *fault.Error) {
	var known []Fact
	if r.Registered != nil {
		known = w.registered(nil, r)
	}
	for i := range known {
		known[i].Row = ofRegistered
	}
	known = append(known, r.Facts...)
	lacking := func(among func(*Fact) bool) int {
		return slices.IndexFunc(s.facts, func(stated Fact) bool {
			onlyExists := stated.Field == fieldGroup && (stated.Value == "" || stated.Value == DefaultGroup) &&
				r.Exists()
			return !stated.isRemark() && !onlyExists &&
				!slices.ContainsFunc(w.matches(stated, known), func(f Fact) bool { return among(&f) })
		})
	}
	next := slices.Clone(r.Facts)
	var found, mayBeRepeat bool
	// A registered row's date alone is a look, which goes with the settings that it dates.
	given := w.read(nil, row)
	implied := slices.DeleteFunc(slices.Clone(given), func(f Fact) bool { return !row.onlyDatesSettings(&f, given) })
	for i, stated := range slices.Concat(s.facts, implied) {
		for _, f := range w.matches(stated, known) {
			inRow := func(other *Fact) bool {
				if other.Retracted {
					return other.Row <= 0
				}
				return other.Row|cited == f.Row|cited
			}
			switch {
			case f.Retracted || lacking(inRow) >= 0 || i >= len(s.facts) && f.Value != "":
			case f.Row == ofRegistered && w.BlurredUntil != nil && s.date == "":
				mayBeRepeat = true
			case f.Row == ofRegistered:
				next, found = next.withRetracted(f, ofRegistered), true
			default:
				next, found = next.without(&f, f.Row).withRetracted(f, ofPart), true
			}
		}
	}
	if found || lacking(func(f *Fact) bool { return f.Retracted }) < 0 {
		return next, nil
	}
	if mayBeRepeat {
		return nil, fault.BadInputf("under an earlier release, this may only have repeated the registered row").
			WithFix("leave it out, or give the right values with --update")
	}
	err := fault.BadInputf("no one row gave the run all that this row does")
	if i := lacking(func(*Fact) bool { return true }); i >= 0 {
		err = fault.BadInputf("the run has no fact that this row gives for %s", s.facts[i].subject())
	}
	return nil, err.WithFix("give the row as it was entered, with its date and its source")
}

// matches returns those of some facts that say what a stated one does, with only its dates.
func (w *World) matches(stated Fact, known []Fact) (found []Fact) {
	spellings := w.spellings(stated, known)
	for _, f := range known {
		if slices.ContainsFunc(spellings, func(spelled Fact) bool { return f.gives(&spelled) }) {
			f.Dates = stated.Dates
			found = append(found, f)
		}
	}
	return found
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

// subject names what a fact is about.
func (f *Fact) subject() string {
	switch f.Field {
	case fieldGroup:
		return "its group"
	case fieldOwnTCP, fieldTCPDoubt:
		return value.FieldNames[value.TCP]
	case fieldImage, fieldKeys:
		return "its keys"
	case fieldTraffic:
		return "its traffic"
	}
	return value.FieldNames[f.Field]
}

// withRetracted notes that a fact was taken back, so that to do it again changes nothing.
func (s Set) withRetracted(f Fact, n RowNumber) Set {
	f.Retracted, f.Row = true, n
	f.Turn, f.Saved = 0, 0
	return s.With(f)
}

// without takes a fact from one row.
func (s Set) without(f *Fact, n RowNumber) Set {
	kept := s[:0]
	for _, other := range s {
		if !other.Retracted && other.Row == n && other.gives(f) {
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
	if !slices.ContainsFunc(r.Facts, func(f Fact) bool { return f.isUndated() }) {
		return
	}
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
