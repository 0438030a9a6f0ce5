package facts

import (
	"errors"
	"testing"

	"halvard.example/rollcall/internal/base/known"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

func worldOfOneKey() *World {
	return NewWorld(Outline{
		Names: []string{"K1"}, Published: []int64{keyset.Always}, Image: 1, Signers: []Signers{{keyset.Always, 1}},
	}, func(string) *profile.Profile { return new(profile.Profile) })
}

// seenOn returns a merged row with one setting, and a look on some day.
func seenOn(w *World, days int64, field int, cell string) (m Merged) {
	row := &m.Row.Row
	row[value.Anchors], row[value.ObservedAt] = w.asAnchors(1), value.Number(value.OpDate, days*day)
	row[field] = cell
	return m
}

var errTooSure = errors.New("the row is sure of what format 2 has lost")

func TestAMergedUpdateMayHaveRepeatedASetting(t *testing.T) {
	w := worldOfOneKey()
	versions := []Merged{seenOn(w, 2, value.Updates, manual), seenOn(w, 25, value.Updates, manual)}
	late := Set{{Field: value.Updates, Value: automatic, Dates: on(20 * day)}}
	var wrong error
	if w.Derive(w.Unmerge(Record{&versions[1].Row, late}, versions)).Row[value.Updates] != opaque {
		wrong = errTooSure
	}
	known.Issue(t, wrong, errTooSure)
}

func TestAMergedUpdateWhoseLookWasRetractedLeavesItsSettingsOpen(t *testing.T) {
	w := worldOfOneKey()
	first, second := Merged{}, seenOn(w, 9, value.Updates, automatic)
	first.Row.Row[value.Updates] = manual
	retracted := Fact{Field: fieldKeys, Retracted: true, Value: w.asAnchors(1), Dates: on(9 * day)}
	for want, facts := range map[string]Set{automatic: nil, opaque: {retracted}} {
		got := w.Derive(w.Unmerge(Record{&second.Row, facts}, []Merged{first, second})).Row
		if got[value.Updates] != want || (got[value.ObservedAt] == "") != (facts != nil) {
			t.Errorf("with %v, the row is %q", facts, got)
		}
	}
}
