package facts

import (
	"testing"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

func TestAMergedUpdateWhoseLookWasRetractedLeavesItsSettingsOpen(t *testing.T) {
	w := NewWorld(Outline{
		Names: []string{"K1"}, Published: []int64{keyset.Always}, Image: 1, Signers: []Signers{{keyset.Always, 1}},
	}, func(string) *profile.Profile { return new(profile.Profile) })
	var first, second Merged
	first.Row.Row[value.Updates], second.Row.Row[value.Updates] = manual, automatic
	second.Row.Row[value.Anchors], second.Row.Row[value.ObservedAt] = w.asAnchors(1), value.Number(value.OpDate, 9*day)
	retracted := Fact{Field: fieldKeys, Retracted: true, Value: w.asAnchors(1), Dates: on(9 * day)}
	for want, facts := range map[string]Set{automatic: nil, opaque: {retracted}} {
		got := w.Derive(w.Unmerge(Record{&second.Row, facts}, []Merged{first, second})).Row
		if got[value.Updates] != want || (got[value.ObservedAt] == "") != (facts != nil) {
			t.Errorf("with %v, the row is %q", facts, got)
		}
	}
}
