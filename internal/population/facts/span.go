package facts

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
)

// Prolongs reports whether a record differs from an earlier one only in that its latest look was the same on later
// days. Nearly every daily signal does no more than that. No fact changes its rank then, so the two rows differ in
// their observations at most, and neither need be derived to tell. Where that is not plain, it reports false.
//
// seen is the new date of the row, in seconds from the plan's start. It is keyset.Always if the row stays as it was,
// because the signals are a client's.
func (w *World) Prolongs(was, is Record) (seen int64, does bool) {
	place := prolonged(was.Facts, is.Facts)
	if place < 0 || is.Facts.hasSenders() || !w.endsBefore(was, place, was.Facts[place].Dates.Last()) {
		return noDate, false
	}
	return w.dateAfter(is, &is.Facts[place])
}

// Follows is Prolongs for a record that gains its first signal, or its first with those keys, on a later day than all
// else in it. Any field of the observations may differ then, but they only gain a newer one.
func (w *World) Follows(was, is Record) (seen int64, does bool) {
	if !w.hasOnlyPlainFacts(was) || is.Facts.hasSenders() {
		return noDate, false
	}
	// The later facts must be the earlier ones in their order, one signal, and at most a count of users.
	var signal *Fact
	known := was.Facts
	for i := range is.Facts {
		switch f := &is.Facts[i]; {
		case len(known) > 0 && f.countsAs(&known[0]):
			known = known[1:]
		case f.isSignal() && f.Turn == 0 && !f.Retracted && f.With == "" && signal == nil:
			signal = f
		case f.Field != value.Users || !f.isTimeless() || is.Registered.Row[value.Users] == "":
			return noDate, false
		}
	}
	if signal == nil || len(known) > 0 {
		return noDate, false
	}
	at := signal.Dates.Last()
	_, plain := w.anchors(signal.Value)
	if !plain || signal.Dates != on(at) || at <= w.start || at-w.start > input.MaxDuration ||
		!w.endsBefore(was, -1, at) {
		return noDate, false
	}
	return w.dateAfter(is, signal)
}

// hasOnlyPlainFacts reports whether a resolver was registered, and nothing about it was opaque, assumed, retracted,
// entered without a date or read from a copy without its state. A look can reach back to any of those.
func (w *World) hasOnlyPlainFacts(r Record) bool {
	if r.Registered == nil {
		return false
	}
	for i := range r.Facts {
		if !r.Facts[i].isPlain() {
			return false
		}
	}
	row := &r.Registered.Row
	isLook := (row[value.Source] == "" || row[value.Source] == filesSource) &&
		(row[value.Anchors] != "" || row[value.Source]+row[value.ObservedAt] == "")
	return isLook && row[value.SeenBefore] == "" && row[value.Updates] != opaque &&
		listedIn(row[value.Assumed])&^AssumedUsers == 0 &&
		w.dateOfLook(row[value.ObservedAt], row[value.Learned]) == w.date(row[value.ObservedAt])
}

// isPlain reports whether a later look leaves the meaning of a fact as it is.
func (f *Fact) isPlain() bool {
	switch {
	case f.Turn != 0 && !isLabel(f.Field), f.Retracted, f.Source == Configuration:
		return false
	case f.Field == value.Assumed:
		return listedIn(f.Value)&^AssumedUsers == 0
	case f.Field == value.Updates:
		return f.Value != "" && f.Value != opaque && f.Source != Signal
	}
	return f.Field != value.SeenBefore && f.Field != fieldImage && f.Field < fieldTraffic
}

var filesSource, configurationSource = number(int64(Files)), number(int64(Configuration))

// dateAfter returns that of a record's row, if a look is its latest.
func (w *World) dateAfter(is Record, look *Fact) (seen int64, known bool) {
	software, isOpaque, isPlain := is.program()
	switch sends, isSilent := w.signalling(software); {
	case look.Source != Signal:
	case isSilent:
		return noDate, isPlain && !sends && !isOpaque && is.Registered != nil && !is.Registered.mayBeSignal()
	default:
		held, _ := w.anchors(look.Value)
		isPlain = isPlain && w.ofPlan(held) != 0
	}
	return look.Dates.Last() - w.start, isPlain
}

// mayBeSignal allows for a row of format 2, whose "assumed" says where it came from.
func (r *Row) mayBeSignal() bool {
	return IsSignal(r.Row[value.Source]) || r.Row[value.Source] == "" && r.Row[value.Assumed] != ""
}

// endsBefore reports whether all of a record, but the fact at one place, is of an earlier day than some moment.
func (w *World) endsBefore(r Record, place int, at int64) bool {
	today := midnight(at)
	for i := range r.Facts {
		if i != place && !r.Facts[i].isTimeless() && r.Facts[i].until() >= today {
			return false
		}
	}
	if r.Registered == nil {
		return true
	}
	for i := range r.Facts {
		if !r.Facts[i].isPlain() {
			return false
		}
	}
	row := &r.Registered.Row
	date := w.dateOfLook(row[value.ObservedAt], row[value.Learned])
	return date < today && (date != noDate || row[value.ObservedAt]+row[value.SeenBefore] == "")
}

// program returns a record's software, and whether any source has called it opaque.
// isPlain is false if it has had other software too, or candidates, or updates that are drawn.
func (r Record) program() (software string, isOpaque, isPlain bool) {
	isPlain = true
	note := func(field uint8, stored, candidates string) {
		switch {
		case field == value.Software && stored != "":
			software, isPlain = stored, isPlain && (software == "" || software == stored)
		case field == value.Updates:
			isOpaque = isOpaque || stored == opaque
			isPlain = isPlain && candidates == "" && (stored == "" || value.Op(stored[0]) != value.OpMix)
		}
	}
	if own := r.Registered; own != nil {
		note(value.Software, own.Row[value.Software], "")
		note(value.Updates, own.Row[value.Updates], own.Row[value.Candidates])
	}
	for i := range r.Facts {
		note(r.Facts[i].Field, r.Facts[i].Value, r.Facts[i].With)
	}
	return software, isOpaque, isPlain
}

func (f *Fact) countsAs(other *Fact) bool {
	return *f == *other || f.isTimeless() && compare(f, other) == 0
}

// prolonged returns the place of the one fact that differs, if it is a dated look that has gained later dates, or -1.
func prolonged(was, is Set) (look int) {
	look = -1
	if len(was) != len(is) {
		return -1
	}
	for i := range is {
		if was[i].countsAs(&is[i]) {
			continue
		}
		before, dates := was[i], was[i].Dates
		before.Dates = is[i].Dates
		if look >= 0 || before != is[i] || before.Field != fieldKeys || before.Turn != 0 || before.Retracted ||
			is[i].Dates.upTo(dates.Last()) != dates {
			return -1
		}
		look = i
	}
	return look
}
