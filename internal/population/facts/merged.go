package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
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
	if r.Registered == nil || *r.Registered != last.Row ||
		slices.ContainsFunc(r.Facts, func(f Fact) bool { return f.Retracted && f.isLook() }) {
		return r
	}
	unmerged := Record{Registered: &versions[0].Row}
	for i, rows := 1, w.withoutSignalDoubts(versions); i < len(rows); i++ {
		update, explained := w.updateBetween(&rows[i-1], &rows[i])
		next, _, err := (&Adder{World: w}).Add(unmerged, &update, versions[i].Saved)
		if !explained || err != nil {
			next = Record{Registered: &versions[i].Row}
		}
		unmerged = next
	}
	var turns int32
	for _, f := range unmerged.Facts {
		turns = max(turns, f.Turn)
	}
	for _, f := range r.Facts {
		if f.Turn > 0 {
			f.Turn += turns
		}
		unmerged.Facts = unmerged.Facts.With(f)
	}
	return unmerged
}

// withoutSignalDoubts returns the versions' rows, which update as they did before any signal made them opaque.
func (w *World) withoutSignalDoubts(versions []Merged) []Row {
	rows, doubted := []Row{versions[0].Row}, false
	for i, version := range versions[1:] {
		was, is := &versions[i].Row.Row, version.Row
		r := reading{World: w, row: &version.Row.Row}
		r.readFormat2(true)
		wasSeen := was[value.ObservedAt] != is.Row[value.ObservedAt] ||
			was[value.SeenBefore] != is.Row[value.SeenBefore]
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
	was, is := reading{World: w, row: &before.Row}, reading{World: w, row: &after.Row}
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
	return update, w.addLooks(&update.Row, before, is.row) && !derived
}

const (
	looked value.FieldSet = 1<<value.ObservedAt | 1<<value.Anchors | 1<<value.Learned | 1<<value.SeenBefore
	// rewritten has the only fields that an update could leave empty.
	rewritten value.FieldSet = 1<<value.Learned | 1<<value.Candidates | 1<<value.Assumed
)

// addLooks gives an update the looks that only the later version has. It reports false if that has dropped any.
func (w *World) addLooks(update *value.Row, before *Row, is *value.Row) bool {
	was, known := &before.Row, w.lookDates(&before.Row)
	if !known.within(w.lookDates(is)) {
		return false
	}
	if was[value.ObservedAt] != is[value.ObservedAt] || was[value.Learned] != is[value.Learned] ||
		was[value.Anchors] != is[value.Anchors] {
		update[value.Learned] = is[value.Learned]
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
	return true
}

func (w *World) lookDates(row *value.Row) (dates Dates) {
	for _, f := range w.read(nil, &Row{Row: *row}) {
		if f.isLook() {
			dates = dates.with(f.Dates)
		}
	}
	return dates
}
