package facts

import (
	"slices"
	"testing"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

func worldOfOneKey() *World {
	return NewWorld(Outline{
		Names: []string{"K1"}, Published: []int64{keyset.Always}, Image: 1, Signers: []Signers{{keyset.Always, 1}},
	}, func(string) *profile.Profile { return new(profile.Profile) })
}

// seenOn returns a merged row with a look on some day.
func seenOn(w *World, days int64, updates string) (m Merged) {
	row := &m.Row.Row
	row[value.Anchors], row[value.ObservedAt] = w.asAnchors(1), value.Number(value.OpDate, days*day)
	row[value.Updates] = updates
	return m
}

func TestAMergedUpdateMayHaveRepeatedASetting(t *testing.T) {
	w := worldOfOneKey()
	versions := []Merged{seenOn(w, 2, manual), seenOn(w, 25, manual)}
	versions[0].Row.Row[value.ObservedAt] = ""
	late := Set{{Field: value.Updates, Value: automatic, Dates: on(20 * day)}}
	if w.Derive(w.Unmerge(Record{&versions[1].Row, late}, versions)).Row[value.Updates] != opaque {
		t.Error("it is sure which of the two is the later")
	}
	late[0].Dates = on(40 * day)
	before := w.Derive(w.Unmerge(Record{&versions[1].Row, late}, versions)).Row[value.SettingsBefore]
	sinceStart := Set{late[0], {Field: value.Updates, Value: manual, Dates: on(w.start)}}
	if before == "" || before != w.Derive(Record{&versions[0].Row, sinceStart}).Row[value.SettingsBefore] {
		t.Errorf("the time before a later value is not in doubt: %q", before)
	}
}

func TestAMergedUpdateWhoseLookWasRetractedLeavesItsSettingsOpen(t *testing.T) {
	w := worldOfOneKey()
	first, second := Merged{}, seenOn(w, 9, automatic)
	first.Row.Row[value.Updates] = manual
	retracted := Fact{Field: fieldKeys, Retracted: true, Value: w.asAnchors(1), Dates: on(9 * day)}
	for want, facts := range map[string]Set{automatic: nil, opaque: {retracted}} {
		got := w.Derive(w.Unmerge(Record{&second.Row, facts}, []Merged{first, second})).Row
		if got[value.Updates] != want || (got[value.ObservedAt] == "") != (facts != nil) {
			t.Errorf("with %v, the row is %q", facts, got)
		}
	}
}

func TestAnOpaqueRowThatFormat3TookForACopyIsRetracted(t *testing.T) {
	w := worldOfOneKey()
	row := seenOn(w, 9, opaque).Row
	row.Partial = true
	asStored := row
	asStored.Row[value.Source] = filesSource
	record, _, _ := (&Adder{World: w}).Add(Record{}, &asStored, 0)
	if next, err := w.Retract(record, &row); err != nil || next.Exists() {
		t.Errorf("it stays: %v", err)
	}
}

// signalInFormat2 returns a row as that format imported a signal, and as it stored the row after such an update.
func signalInFormat2(w *World, days int64, keys keyset.Keys) (m Merged) {
	m = seenOn(w, days, opaque)
	row := &m.Row.Row
	row[value.Anchors], row[value.Learned] = w.asAnchors(keys), value.NoItems
	row[value.Assumed] = format2Signal.stored()
	row[value.Candidates] = storedWays([]value.Row{
		{value.Updates: automatic, value.Learned: w.asLearned(keys, 0, 0)}, {value.Updates: manual},
	})
	m.Group = DefaultGroup
	return m
}

func TestAMergedSignalIsRetractedAndLeavesWhatCameBeforeIt(t *testing.T) {
	w := worldOfTwoKeys()
	for _, updates := range []string{"", manual} {
		first := Merged{Row: Row{Row: value.Row{value.Updates: updates}, Group: DefaultGroup}}
		wrong := signalInFormat2(w, 60, 3)
		for _, before := range [][]Merged{{first}, {first, signalInFormat2(w, 60, 1)}} {
			unmerged := func(versions ...Merged) Record {
				return w.Unmerge(Record{Registered: &versions[len(versions)-1].Row}, versions)
			}
			retracted := wrong.Row
			retracted.Partial = true
			got, err := w.Retract(unmerged(append(before, wrong)...), &retracted)
			if want := w.Derive(unmerged(before...)).Row; err != nil || w.Derive(got).Row != want {
				t.Errorf("after %d versions the row is %q, and was %q: %v", len(before), w.Derive(got).Row, want, err)
			}
		}
	}
}

func worldOfTwoKeys() *World {
	return NewWorld(Outline{
		Names: []string{"K1", "K2"}, Published: []int64{keyset.Always, day}, Image: 1,
		Signers: []Signers{{keyset.Always, 1}},
	}, func(string) *profile.Profile { return new(profile.Profile) })
}

func TestABackdatedMergedUpdateLeavesBadNewsAndRivals(t *testing.T) {
	w := worldOfTwoKeys()
	for keys, lastSeen := range map[keyset.Keys]int64{1: 90 * day, 3: 20 * day} {
		versions := []Merged{{}, seenOn(w, 90, automatic), seenOn(w, 20, manual)}
		versions[1].Row.Row[value.Anchors] = w.asAnchors(keys)
		record := w.Unmerge(Record{Registered: &versions[2].Row}, versions)
		got := w.Derive(record).Row
		if *record.Registered != versions[0].Row || w.date(got[value.ObservedAt]) != lastSeen || got[value.Updates] != opaque {
			t.Errorf("with keys %b, the row is %q", keys, got)
		}
	}
}

func TestAMergedUpdateOfASettingShowsNoNewKeyAgain(t *testing.T) {
	w := worldOfTwoKeys()
	for updates, lastSeen := range map[string]int64{manual: 90 * day, automatic: 50 * day} {
		versions := []Merged{{}, seenOn(w, 50, manual), seenOn(w, 90, updates)}
		versions[1].Row.Row[value.Anchors], versions[2].Row.Row[value.Anchors] = w.asAnchors(3), w.asAnchors(3)
		earlier := value.Join(value.OpRecord, versions[1].Row.Row[value.ObservedAt], w.asAnchors(3), "")
		versions[2].Row.Row[value.SeenBefore] = value.Join(value.OpList, earlier)
		got := w.Derive(w.Unmerge(Record{Registered: &versions[2].Row}, versions)).Row
		if w.date(got[value.ObservedAt]) != lastSeen || got[value.Updates] != updates {
			t.Errorf("the row is %q", got)
		}
	}
}

func TestAMergedUpdateWithoutKeysIsNoLook(t *testing.T) {
	w := worldOfTwoKeys()
	w.BlurredUntil = new(90 * day)
	versions := []Merged{seenOn(w, 50, ""), seenOn(w, 90, automatic)} // The second row may have given no anchors.
	earlier := value.Join(value.OpRecord, versions[0].Row.Row[value.ObservedAt], w.asAnchors(1), "")
	versions[1].Row.Row[value.SeenBefore] = value.Join(value.OpList, earlier)
	record := w.Unmerge(Record{Registered: &versions[1].Row}, versions)
	seenAgain := record.with([]Fact{{Field: fieldKeys, Value: w.asAnchors(1), Dates: on(120 * day)}})
	for until, r := range map[int64]Record{w.start + input.MaxDuration: record, 120 * day: seenAgain} {
		entries, _ := value.Split(nil, value.OpList, w.DeriveWithFormers(r).Row[value.KnownBefore])
		if !slices.ContainsFunc(entries, func(entry string) bool {
			var former value.Row
			value.Split(former[:0], value.OpRecord, entry)
			looks, _ := looksOf(&former)
			isUnsure := func(s sighting) bool { return w.date(s[value.InstallAt]) == 90*day }
			return w.date(former[value.FormerUntil]) == until && !slices.ContainsFunc(looks, isUnsure)
		}) {
			t.Errorf("up to second %d, the keys count as surely seen on the date of a row that may have given none", until)
		}
	}
}

func TestABackdatedMergedUpdateOfASettingCorrectsNoLook(t *testing.T) {
	w := worldOfTwoKeys()
	versions := []Merged{{}, seenOn(w, 90, automatic), seenOn(w, 80, manual)}
	versions[1].Row.Row[value.Anchors], versions[2].Row.Row[value.Anchors] = w.asAnchors(3), w.asAnchors(3)
	if got := w.Derive(w.Unmerge(Record{Registered: &versions[2].Row}, versions)).Row; w.date(got[value.ObservedAt]) != 90*day {
		t.Errorf("the row is %q", got)
	}
}

func TestALackThatIsEnteredLaterMakesNoMergedLookSure(t *testing.T) {
	w := worldOfTwoKeys()
	w.BlurredUntil = new(90 * day)
	record := Record{Facts: Set{
		{Field: fieldKeys, Value: w.asAnchors(1), Dates: on(70 * day)},
		{Field: fieldKeys, Value: w.asAnchors(3), Dates: on(50 * day).with(on(90 * day))},
	}.With(wasMerged)}
	sure, until := w.withoutMergedRepeats(record, w.standing(nil, record))
	if got := w.Derive(sure).Row; until != w.start+input.MaxDuration || w.date(got[value.ObservedAt]) != 70*day {
		t.Errorf("up to second %d, the row may be %q", until, got)
	}
}

// The update gave only an image without the new key, and no date. An older look is entered after the carry-over.
func TestAMergedImageWithoutADateOutranksAnOlderLook(t *testing.T) {
	w := worldOfTwoKeys()
	versions := []Merged{{}, seenOn(w, 87, manual), seenOn(w, 87, manual)}
	versions[1].Row.Row[value.Anchors] = ""
	versions[1].Row.Row[value.Learned], versions[2].Row.Row[value.Learned] = w.asLearned(3, 0, 0), w.asLearned(3, 0, 0)
	older := Set{{Field: fieldKeys, Value: w.asAnchors(3), Dates: on(70 * day)}}
	if got := w.Derive(w.Unmerge(Record{&versions[2].Row, older}, versions)).Row; got[value.Anchors] != w.asAnchors(1) {
		t.Errorf("the row is %q", got)
	}
}
