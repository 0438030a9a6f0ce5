package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// Without returns a record as it would be had an amendment, which made one record of another, brought only labels and
// looks.
func (w *World) Without(r, before, after Record) Record {
	r.Facts = r.Facts.withoutUpdate(before.Facts, after.Facts)
	onlyUpdated := isSameRow(r.Registered, before.Registered) && len(after.Facts) > 0
	if r.Registered != nil && !onlyUpdated {
		r.Registered = r.Registered.without(w.Derive(before), w.Derive(after))
	}
	return r
}

func isSameRow(a, b *Row) bool { return a == b || a != nil && b != nil && *a == *b }

// without returns a registered row with the earlier value of each setting that it still has from an amendment.
func (row *Row) without(before, after Derived) *Row {
	var seen value.FieldSet
	if at := after.Row[value.ObservedAt]; at != "" && at != before.Row[value.ObservedAt] {
		seen = 1<<value.ObservedAt | 1<<value.Learned | 1<<value.Anchors | 1<<value.AnchorForm | 1<<value.SeenBefore
		if before.Stated == after.Stated {
			seen |= 1<<value.Updates | 1<<value.Candidates | 1<<value.Assumed
		}
	}
	earlier := *row
	for f := range earlier.Row {
		if seen&(1<<f) == 0 && !isLabel(uint8(f)) && f != value.Source && row.Row[f] == after.Row[f] {
			earlier.Row[f] = before.Row[f]
		}
	}
	return &earlier
}

// FieldsWithout is Without for the encoded fields of a generated group.
func FieldsWithout(fields, before, after []byte) []byte {
	derived := func(fields []byte) Derived {
		row := value.RowOf(string(fields))
		return Derived{Row: row, Stated: StatedIn(&row)}
	}
	row := Row{Row: value.RowOf(string(fields))}
	return []byte(row.without(derived(before), derived(after)).Encode())
}

// WithoutRepeats returns a record without the later facts that only say again what was new in an amendment.
func (w *World) WithoutRepeats(r, before, after Record) Record {
	was, is := w.standing(nil, before), w.standing(nil, after)
	kept := Set{}
	for _, f := range r.Facts {
		if !f.Retracted && !isLabel(f.Field) && !f.isPlainLook() && f.repeatsLatest(is) && !f.repeatsLatest(was) {
			known, wasKnown := before.Facts.find(&f)
			if !wasKnown {
				continue
			}
			f.Dates = before.Facts[known].Dates
		}
		kept = append(kept, f)
	}
	return Record{r.Registered, kept}
}

// repeatsLatest reports whether the fact says the same as the latest of its field among some others.
func (f *Fact) repeatsLatest(others []Fact) bool {
	var latest *Fact
	for i := range others {
		if others[i].Field == f.Field {
			latest = later(latest, &others[i])
		}
	}
	return latest != nil && latest.Value == f.Value && latest.With == f.With
}

// FactsOver returns those that make the record of a resolver which is registered with another row.
func (w *World) FactsOver(registered *Row, r Record) Set {
	if isSameRow(registered, r.Registered) {
		return r.Facts
	}
	has, wanted := w.read(nil, registered), w.read(nil, r.Registered)
	set := slices.Clone(r.Facts)
	for _, f := range has {
		if !slices.Contains(wanted, f) {
			f.Retracted, f.Row = true, ofRegistered
			set = set.With(f)
		}
	}
	for _, f := range wanted {
		if !slices.Contains(has, f) {
			if !f.isUndated() {
				f.Turn = turnJoined
			}
			set = set.With(f)
		}
	}
	return set
}

// withoutUpdate returns the set as it would be had an update, which made one set of another, brought only labels and
// looks.
func (s Set) withoutUpdate(before, after Set) Set {
	kept := Set{}
	for _, f := range s {
		brought, was := after.find(&f)
		known, wasKnown := before.find(&f)
		switch {
		case !was || f.Retracted || isLabel(f.Field) || f.isPlainLook():
		case wasKnown && after[brought].Dates == before[known].Dates:
		case wasKnown:
			f.Dates = f.Dates.without(after[brought].Dates.without(before[known].Dates))
		default:
			f.Dates = f.Dates.without(after[brought].Dates)
			if f.isUndated() || f.Dates == "" {
				continue
			}
		}
		kept = append(kept, f)
	}
	return kept
}
