package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// earlierSettings adds to settings_before each dated value that a later one has replaced, if the setting can change
// in a simulation.
func (d *derivation) earlierSettings() {
	if d.replaced == 0 {
		return
	}
	entries, plain := value.Split(nil, value.OpList, cmp.Or(given(d.row[value.SettingsBefore]), value.NoItems))
	for k, field := range value.Changeable {
		if d.replaced&(1<<field) != 0 {
			entries = append(entries, d.earlierValues(field, value.EarlierFirst+k)...)
		}
	}
	if plain && len(entries) > 0 {
		most := value.MaxChanges * len(value.Changeable)
		d.row[value.SettingsBefore] = value.Join(value.OpList, entries[max(len(entries)-most, 0):]...)
	}
}

// earlierValues returns the entries for one setting, which has a position in them.
func (d *derivation) earlierValues(field, position int) (entries []string) {
	var was, own event
	events := d.datesOf(field)
	// A program's own TCP says nothing of its path, so until its first date that is as it is then.
	stated := event{Fact: d.latest[field]}
	if i := slices.IndexFunc(events, func(e event) bool { return e.Field != fieldOwnTCP }); i >= 0 {
		stated.Fact = events[i].Fact
	}
	for i, e := range events {
		if e.Field == fieldOwnTCP {
			own = e
		} else {
			stated = e
		}
		if i+1 < len(events) && events[i+1].at == e.at {
			continue
		}
		is := stated
		if own.Fact != nil && (own.Value == tcpOff || stated.Fact == nil) {
			is = own
		}
		if was.Fact == nil {
			was = event{is.Fact, e.at}
		}
		if was.Value != is.Value {
			var entry [value.EarlierFirst + len(value.Changeable)]string
			entry[value.EarlierAt], entry[value.EarlierChangedBy] = d.dateText(was.at), d.dateText(e.at)
			entry[position] = was.Value
			entries = append(entries, value.Join(value.OpRecord, entry[:]...))
			was.at = e.at
		}
		was = event{is.Fact, max(is.at, was.at)}
	}
	return entries[max(len(entries)-value.MaxChanges, 0):]
}

// datesOf returns every date of a setting in order, with the fact that stands on it last. A value without a date
// corrects all before it. Those of another setup are left out too: beside the row's, they could make a failure that
// never was.
func (d *derivation) datesOf(field int) (events []event) {
	since := noDate
	for i := range d.facts {
		switch f := &d.facts[i]; {
		case f.isGuess():
		case d.isOfAnotherSetup(f, field), f.setting() == field && f.isUndated():
			since = max(since, f.until())
		case f.setting() == field:
			for _, days := range f.Dates.appendRuns(nil) {
				for at := days.first; at <= days.last; at += day {
					events = append(events, event{f, at})
				}
			}
		}
	}
	slices.SortFunc(events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.Turn, b.Turn),
			cmp.Compare(weight(a.Fact), weight(b.Fact)), compare(b.Fact, a.Fact))
	})
	return slices.DeleteFunc(events, func(e event) bool { return e.at <= since })
}

// setting returns the field of a row that a fact is about.
func (f *Fact) setting() int {
	if f.Field == fieldOwnTCP {
		return value.TCP
	}
	return int(f.Field)
}

// isOfAnotherSetup reports whether a fact has been replaced, and the effect of some setting turns on it.
func (d *derivation) isOfAnotherSetup(f *Fact, setting int) bool {
	switch {
	case f.Value == "" || setting == value.Validation:
		return false
	case f.Field == value.Software:
		return programOf(f.Value) != programOf(d.row[value.Software])
	}
	return f.Field == value.Upstream && f.Value != d.row[value.Upstream] &&
		slices.Contains([]int{value.TCP, value.Fragments, value.EDNS, value.MTU}, setting)
}
