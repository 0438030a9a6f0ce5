package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Format 2 merged each update into the row, and kept one date for all of it. But a run's journal has every population
// that the run has had, and so the differences between them give the updates back.

// A Merged row is one of format 2, with the time at which it was saved in seconds since 1970.
type Merged struct {
	Row
	Saved int64
}

// Unmerge returns a record whose registered row is the last of some versions, with the first in its place and the
// others as updates. A version that no update explains replaces all before it.
func (w *World) Unmerge(r Record, versions []Merged) Record {
	last := &versions[len(versions)-1]
	if r.Registered == nil || *r.Registered != last.Row {
		return r
	}
	var disowned Dates
	for _, f := range r.Facts {
		if f.Retracted && f.isLook() {
			disowned = disowned.with(f.Dates)
		}
	}
	unmerged := Record{Registered: &versions[0].Row}
	for i, rows := 1, w.withoutSignalDoubts(versions); i < len(rows); i++ {
		update, explained := w.updateBetween(&rows[i-1], &rows[i])
		next, _, err := (&Adder{World: w}).Add(unmerged, &update, versions[i].Saved)
		date := on(w.date(update.Row[value.ObservedAt]))
		if dropped := w.lookDates(&rows[i-1].Row).without(w.lookDates(&rows[i].Row)); dropped != "" && err == nil {
			var isBackdated bool
			next, isBackdated = w.backdated(next, update, dropped)
			explained = explained && isBackdated
		}
		if err == nil && date != "" && date.within(disowned) {
			// Format 3 could retract only this row's look, and did not note whether its settings were meant too.
			next, _, err = (&Adder{World: w}).Add(next, undoing(&update, &rows[i-1]), versions[i].Saved)
		}
		for _, f := range w.read(nil, &rows[i]) {
			if date != "" && !f.isLook() && !f.isTimeless() && !isLabel(f.Field) && f.Field != value.Assumed {
				f.Dates = date
				next.Facts = next.Facts.withRetracted(f, mayRepeat)
			}
		}
		if !explained || err != nil {
			next = Record{Registered: &versions[i].Row}
		}
		unmerged = next
	}
	var turns int32
	var standing Set
	for _, f := range unmerged.Facts {
		if !f.isLook() || f.isUndated() || r.Facts.leavesLook(&f) {
			standing, turns = standing.With(f).With(wasMerged), max(turns, f.Turn)
		}
	}
	unmerged.Facts = standing
	for _, f := range r.Facts {
		if f.Turn > 0 {
			f.Turn += turns
		}
		unmerged.Facts = unmerged.Facts.With(f)
	}
	return unmerged
}

// backdated takes a record with an update for which format 2 dropped the looks of some later dates. The update may
// have corrected those or only come late, so their bad news stays, and their settings have the update's as rivals.
// It reports false if the update is not such a one, or if it is to replace the registered row.
func (w *World) backdated(r Record, update Row, dropped Dates) (_ Record, ok bool) {
	isDropped := func(f Fact) bool {
		f.Dates = f.Dates.sharedWith(dropped)
		return f.isLook() && f.Dates != "" && !f.isUndated() && w.isHarmless(&f)
	}
	at := w.date(update.Row[value.ObservedAt])
	if at == noDate || dropped.upTo(at) != "" || slices.ContainsFunc(w.registered(nil, r), isDropped) {
		return r, false
	}
	next := r.with(nil)
	for _, f := range r.Facts {
		if !f.Retracted && isDropped(f) && update.Row[value.Anchors]+update.Row[value.Learned] != "" {
			f.Dates = f.Dates.sharedWith(dropped)
			next.Facts = next.Facts.without(&f, f.Row)
		}
	}
	standing := w.standing(nil, r)
	for _, rival := range w.read(nil, undoing(&update, &update)) {
		for _, f := range standing {
			if f.Field == rival.Field && !f.isLook() && !f.isUndated() && f.Dates.Last() > at {
				next.Facts = next.Facts.WithDates(&rival, on(f.Dates.Last()))
			}
		}
	}
	return next, true
}

// leavesLook takes from a look the dates for which its keys were retracted, and reports whether anything is left of it.
// The source makes no difference, since a merged row had one for all its looks.
func (s Set) leavesLook(look *Fact) bool {
	for i := range s {
		if s[i].Retracted && s[i].isLook() && look.Dates != "" && s[i].With == look.With &&
			(s[i].Value == look.Value || s[i].Value == "" || look.Value == "") {
			look.Dates = look.Dates.without(s[i].Dates)
			if look.Dates == "" {
				return false
			}
		}
	}
	return true
}

// undoing returns a row with an update's date, and with the settings that the update replaced.
func undoing(update, before *Row) *Row {
	undo := Row{Group: DefaultGroup, Partial: true}
	for f, cell := range update.Row {
		if cell != "" && (looked|rewritten|value.Provenance)&(1<<f) == 0 && !isLabel(uint8(f)) {
			undo.Row[f] = cmp.Or(before.Row[f], value.Default)
			undo.Row[value.ObservedAt] = update.Row[value.ObservedAt]
		}
	}
	return &undo
}

// wasMerged notes that some rows of a record lack the cells that they only repeated.
var wasMerged = Fact{Field: fieldGroup, Retracted: true, Row: -8}

// mayRepeat is the row of the settings that a merged update may have repeated on its date. They are stored as
// retracted, so that only withRepeats sees them.
const mayRepeat RowNumber = -10

// withRepeats adds those to a record's standing facts, where they make a difference. Against a value of a date that it
// may or may not outrank, such a one is a rival. Against a later one it shows nothing for sure, so it only keeps an
// undated value from being replaced for all time, and the time until the later one is in doubt.
func (w *World) withRepeats(standing []Fact, r Record) []Fact {
	sure := standing
	for _, repeat := range r.Facts {
		if repeat.Row != mayRepeat {
			continue
		}
		var same, other *Fact
		var entered, changes Dates
		for i := range sure {
			f := &sure[i]
			if f.Turn == 0 {
				entered = entered.with(f.Dates)
			}
			switch {
			case f.Field != repeat.Field || f.Value == "":
			case f.Value == repeat.Value && f.With == repeat.With:
				same = later(same, f)
			case f.Turn == 0:
				other, changes = later(other, f), changes.with(f.Dates)
			}
		}
		dates := repeat.Dates.sharedWith(entered)
		if same != nil && other != nil && dates != "" && byRank(same, other) < 0 {
			repeat.Retracted, repeat.Row = false, 0
			repeat.Dates = on(min(dates.Last(), other.Dates.Last()))
			if changes.upTo(dates.Last()) == "" {
				repeat.Dates = on(min(dates.Last(), max(same.Dates.Last(), w.start)))
			}
			standing = append(standing, repeat)
		}
	}
	return standing
}

// withoutMergedRepeats returns a record without the operator's looks that may never have been taken: format 2 stored a
// dated row without keys like one that showed the last keys again. The record may be so until the next sure look.
// That date is noDate if there is no such look.
func (w *World) withoutMergedRepeats(r Record, standing []Fact) (sure Record, until int64) {
	if w.BlurredUntil == nil || !slices.Contains(r.Facts, wasMerged) {
		return r, noDate
	}
	shown, repeats := w.newLook(event{}, "", ""), Dates("")
	var had keyset.Keys // A look that lacks one of these may have been entered after the merging.
	until = noDate
	for _, e := range everyLook(standing) {
		l := w.newLook(e, cmp.Or(e.Value, shown.anchors), e.With)
		isBack := w.hasNewKey(l.trusted & had &^ shown.trusted)
		switch isRepeat := l.trusted == shown.trusted && l.pending == shown.pending || isBack; {
		case e.Turn == 0 && e.Source == Operator && e.at <= *w.BlurredUntil && isRepeat:
			repeats, until = repeats.with(on(e.at)), w.start+input.MaxDuration
		case e.isDated() && e.isPlainLook() && e.at > repeats.Last():
			until = min(until, e.at)
		}
		shown, had = l, had|l.trusted
	}
	sure.Registered = r.Registered
	for _, f := range r.Facts {
		if f.isPlainLook() && f.isDated() && f.Source == Operator && !f.Retracted {
			f.Dates = f.Dates.without(repeats)
			if f.Dates == "" {
				continue
			}
		}
		sure.Facts = append(sure.Facts, f)
	}
	return sure, until
}

// everyLook returns each date of the looks among some facts, in order.
func everyLook(facts []Fact) (all []event) {
	for i := range facts {
		f := &facts[i]
		if f.isLook() && f.Dates == "" {
			all = append(all, event{f, noDate})
		}
		for _, days := range f.Dates.appendRuns(nil) {
			for at := days.first; at <= days.last && f.isLook(); at += day {
				all = append(all, event{f, at})
			}
		}
	}
	slices.SortFunc(all, compareEvents)
	return all
}

// mergedRow finds the latest such row of which a statement is all, beside what the record has from others.
func (w *World) mergedRow(r Record, s *statement) (n RowNumber, found bool) {
	if !slices.Contains(r.Facts, wasMerged) {
		return 0, false
	}
	known := w.standing(nil, r)
	for _, f := range r.Facts {
		own, explained := statement{date: s.date}, true
		for _, stated := range s.facts {
			inRow := func(g Fact) bool { return g.Row == f.Row|stated.Row && !g.Retracted && g.gives(&stated) }
			if slices.ContainsFunc(r.Facts, inRow) {
				own.facts = append(own.facts, stated)
			} else if !stated.isTimeless() && !stated.isSignalDoubt() &&
				!slices.ContainsFunc(known, func(g Fact) bool { return stated.names(&g) }) {
				explained = false
			}
		}
		if explained && len(own.facts) > 0 && own.isRow(r.Facts, f.Row, false) {
			n, found = max(n, f.Row), true
		}
	}
	return n, found
}

// isSignalDoubt reports whether a fact has the candidates that format 2 gave a signal, which Unmerge does not keep.
func (f *Fact) isSignalDoubt() bool {
	return f.Field == value.Updates && f.Source == Signal && f.Value == opaque
}

// withoutSignalDoubts returns the versions' rows, which update as they did before any signal made them opaque.
func (w *World) withoutSignalDoubts(versions []Merged) []Row {
	rows, doubted := []Row{versions[0].Row}, false
	for i, version := range versions[1:] {
		was, is := &versions[i].Row.Row, version.Row
		r := rowReader{World: w, row: &version.Row.Row}
		r.readFormat2(true)
		wasSeen := was[value.ObservedAt] != is.Row[value.ObservedAt] ||
			was[value.SeenBefore] != is.Row[value.SeenBefore] ||
			was[value.Anchors] != is.Row[value.Anchors] && r.source == Signal
		stays := doubted && (wasSeen || was[value.Candidates] == is.Row[value.Candidates])
		doubted = (stays || wasSeen && r.source == Signal) && is.Row[value.Candidates] != "" &&
			r.facts == nil && !r.isCopy()
		if doubted {
			is.Row[value.Updates], is.Row[value.Candidates] = rows[i].Row[value.Updates], rows[i].Row[value.Candidates]
		}
		rows = append(rows, is)
	}
	return rows
}

// updateBetween returns the row that turned one version into the next, without the cells that it only repeated.
func (w *World) updateBetween(before, after *Row) (update Row, explained bool) {
	update = Row{Group: DefaultGroup, Partial: true}
	if before.Group != after.Group {
		update.Group, update.Grouped = after.Group, true
	}
	was, is := rowReader{World: w, row: &before.Row}, rowReader{World: w, row: &after.Row}
	was.readFormat2(true)
	is.readFormat2(true)
	var changed value.FieldSet
	for f, cell := range is.row {
		if cell == was.row[f] {
			continue
		}
		if cell == "" && rewritten&(1<<f) == 0 {
			return update, false
		}
		changed, update.Row[f] = changed|1<<f, cell
	}
	if changed&(1<<value.Updates) != 0 {
		update.Row[value.Candidates] = is.row[value.Candidates]
	}
	update.Row[value.Assumed] = ""
	assumed := AssumedIn(is.row)
	if changed&looked == 0 {
		is.source = Operator
	}
	if is.isCopy() || assumed&^AssumedIn(was.row) != 0 {
		update.Row[value.Assumed] = assumed.stored()
	}
	update.Row[value.Source] = number(int64(is.source))
	// These are what that format derived from copies and signals, and a list from which something was deleted.
	if !slices.Equal(was.facts, is.facts) ||
		!is.isCopy() && listedIn(was.row[value.Assumed]).openIn(is.row)&^assumed != 0 {
		return update, false
	}
	if changed&looked == 0 {
		return update, true
	}
	derived := changed&(1<<value.Candidates) != 0 && is.row[value.Candidates] != "" ||
		is.isCopy() && is.row[value.Updates] == opaque
	w.addLooks(&update.Row, before, is.row)
	// Format 2 stored a row that only changed a setting like one that also repeated the keys. Good news is not guessed.
	seen := w.newLook(event{}, is.row[value.Anchors], is.row[value.Learned])
	switch {
	case is.source != Operator || !w.hasNewKey(seen.trusted):
	case changed&(1<<value.Anchors|1<<value.Learned) == 0 &&
		changed&^(looked|value.Provenance|1<<value.Users|1<<value.Owner) != 0:
		update.Row[value.Anchors], update.Row[value.Learned] = "", ""
	case changed&looked == 1<<value.Anchors && !w.hasNewKey(w.newLook(event{}, is.row[value.Anchors], "").trusted):
		update.Row[value.Learned] = "" // Nor does a corrected image show the state again.
	}
	return update, !derived
}

const (
	looked value.FieldSet = 1<<value.ObservedAt | 1<<value.Anchors | 1<<value.Learned | 1<<value.SeenBefore
	// rewritten has the only fields that an update could leave empty.
	rewritten value.FieldSet = 1<<value.Learned | 1<<value.Candidates | 1<<value.Assumed
)

// addLooks gives an update the looks that only the later version has.
func (w *World) addLooks(update *value.Row, before *Row, is *value.Row) {
	was, known := &before.Row, w.lookDates(&before.Row)
	if was[value.ObservedAt] != is[value.ObservedAt] || was[value.Learned] != is[value.Learned] ||
		was[value.Anchors] != is[value.Anchors] {
		update[value.Learned] = is[value.Learned]
		if update[value.Source] == signalSource { // It may be the second of its day.
			update[value.ObservedAt] = is[value.ObservedAt]
		}
		if w.state(is[value.Learned]).accepted == 0 {
			update[value.Anchors] = is[value.Anchors]
		}
	}
	entries, _ := value.Split(nil, value.OpList, update[value.SeenBefore])
	entries = slices.DeleteFunc(entries, func(entry string) bool {
		var fields [value.SightingUntil + 1]string
		value.Split(fields[:0], value.OpRecord, entry)
		at := w.date(given(fields[value.InstallAt]))
		return at == noDate || at == w.start && was[value.ObservedAt] == "" || on(at).within(known)
	})
	update[value.SeenBefore] = ""
	if len(entries) > 0 {
		update[value.SeenBefore] = value.Join(value.OpList, entries...)
	}
}

func (w *World) lookDates(row *value.Row) (dates Dates) {
	for _, f := range w.read(nil, &Row{Row: *row}) {
		if f.isLook() {
			dates = dates.with(f.Dates)
		}
	}
	return dates
}
