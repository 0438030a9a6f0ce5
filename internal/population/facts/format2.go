package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// readFormat2 finds the source of a row that names none, as no row stored in format 2 does. That format marked an
// imported row in its "assumed", and wrote into its candidates what is now derived. Those become facts again.
// It left no mark on a host whose files were not understood, so only a stored row is ever taken for one.
func (r *rowReader) readFormat2(stored bool) {
	row := r.row
	names := listedIn(row[value.Assumed])
	isUnread := stored && row[value.Updates] == opaque && row[value.Candidates] == "" &&
		row[value.Software]+row[value.Validation] != "" && row[value.ObservedAt]+row[value.Learned] != ""
	lacksState := row[value.Learned] == "" &&
		(names&AssumedLearned != 0 || names&AssumedUpdates != 0 && !isFixed(row[value.Updates]))
	switch {
	case names&format2Signal != 0 && !isUnread:
		r.source = Signal
		r.dropSignalCandidates()
		return
	case lacksState:
		r.source = Configuration
	case names&format2Undated != 0 || isUnread:
		r.source = Files
	}
	if at := r.date(row[value.ObservedAt]); at != noDate && row[value.Updates] == opaque {
		r.takeUndatedCopies(at + 1)
	}
}

// MarksSignal reports whether a stored "assumed" is that of a signal in format 2. See IsSignal.
func MarksSignal(assumed string) bool { return listedIn(assumed)&format2Signal != 0 }

// dropSignalCandidates leaves the candidates only what they say of other things than keys and updates.
func (r *rowReader) dropSignalCandidates() {
	ways, plain := waysIn(r.row[value.Candidates])
	if r.row[value.Updates] != opaque || !plain || len(ways) == 0 {
		return
	}
	for i := range ways {
		way := &ways[i]
		if keys, _ := r.anchors(given(way[value.Anchors])); r.ofPlan(keys) == 0 && !standsForForwarder(way) {
			r.look(on(r.date(r.row[value.ObservedAt])), "", way[value.Anchors], "")
		}
		if !standsForForwarder(way) {
			clearLook(way)
		}
	}
	r.row = new(*r.row)
	r.row[value.Candidates] = storedWays(ways)
}

// takeUndatedCopies finds the keys that a row may have had from a second after its date: in its candidates or,
// if it has none, at the end of its seen_before.
func (r *rowReader) takeUndatedCopies(after int64) {
	take := func(at, anchors, learned string) bool {
		if r.date(at) != after {
			return false
		}
		r.facts = append(r.facts, Fact{
			Field: fieldKeys, Source: Files, Value: anchors, With: learned, Dates: on(after - 1), Turn: 1,
		})
		return true
	}
	ways, _ := waysIn(r.row[value.Candidates])
	kept := slices.DeleteFunc(slices.Clone(ways), func(way value.Row) bool {
		return take(way[value.ObservedAt], way[value.Anchors], way[value.Learned])
	})
	if len(kept) < len(ways) {
		r.row = new(*r.row)
		r.row[value.Candidates] = storedWays(kept)
	}
	if entries, _ := value.Split(nil, value.OpList, r.row[value.SeenBefore]); len(entries) > 0 {
		var last [4]string
		value.Split(last[:0], value.OpRecord, entries[len(entries)-1])
		if take(last[value.InstallAt], last[value.InstallAnchors], last[value.SightingLearned]) {
			r.row = new(*r.row)
			r.row[value.SeenBefore] = value.Join(value.OpList, entries[:len(entries)-1]...)
		}
	}
}
