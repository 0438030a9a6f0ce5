package facts

import (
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
	if place < 0 || !w.isLatest(was, place) {
		return noDate, false
	}
	look := &is.Facts[place]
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

// isLatest reports whether one of a record's facts is of a later day than all else in it.
func (w *World) isLatest(r Record, place int) bool {
	today := midnight(r.Facts[place].Dates.Last())
	for i := range r.Facts {
		if i != place && r.Facts[i].until() >= today {
			return false
		}
	}
	if r.Registered == nil {
		return true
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

// prolonged returns the place of the one fact that differs, if it is a dated look that has gained later dates, or -1.
func prolonged(was, is Set) (look int) {
	look = -1
	if len(was) != len(is) {
		return -1
	}
	for i := range is {
		before := was[i]
		if before == is[i] {
			continue
		}
		dates := before.Dates
		before.Dates = is[i].Dates
		if look >= 0 || before != is[i] || before.Field != fieldKeys || before.Turn != 0 || before.Retracted ||
			is[i].Dates.upTo(dates.Last()) != dates {
			return -1
		}
		look = i
	}
	return look
}
