package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A row has one observation, and seen_before keeps the earlier ones. Without them, a second look at a
// resolver would put in doubt all that the first had settled, or hide the failure that it showed.

// A sighting is the stored values of an observation. That of a field which is not given is empty.
type sighting struct{ at, anchors, share, learned string }

func (v *fieldValues) sighting() sighting {
	return sighting{at: v[value.ObservedAt], anchors: v[value.Anchors], learned: v[value.Learned]}
}

func (s sighting) trusted() []string {
	return (&fieldValues{value.Anchors: s.anchors, value.Learned: s.learned}).trusted()
}

// sightingsAfter returns the seen_before of a row whose observation an update may have replaced.
// The added ones join it by their dates. start is the plan's, in seconds since 1970.
func sightingsAfter(was, is *fieldValues, added []sighting, start int64) (string, *fault.Error) {
	last, next := was.sighting(), is.sighting()
	if len(added) == 0 && (last == next || last == (sighting{}) && was[value.SeenBefore] == "") {
		return was[value.SeenBefore], nil
	}
	seen, plain := sightingsIn(was[value.SeenBefore])
	if !plain || len(seen)+len(added) >= value.MaxItems {
		return "", fault.BadInputf("seen_before is drawn or full, so the last observation cannot be added to it").
			WithFix("give seen_before too")
	}
	if last == next {
		return encodeSightings(mergedByDate(seen, added, start)), nil
	}
	if last != (sighting{}) && !was.datesFilesOnly() {
		seen = append(seen, last)
	}
	seen = mergedByDate(seen, added, start)
	// An observation that is dated no later than another corrects it.
	now, dated := next.date(start)
	return encodeSightings(slices.DeleteFunc(seen, func(s sighting) bool {
		if at, ok := s.date(start); ok && dated {
			return at >= now
		}
		return s.at == next.at && !next.hasTimer() // Otherwise each resolver leaves it out as it is drawn.
	})), nil
}

// mergedByDate puts each added sighting in its place. It corrects one of the same date.
func mergedByDate(seen, added []sighting, start int64) []sighting {
	if len(added) == 0 {
		return seen
	}
	dateOf := func(s sighting) int64 {
		at, _ := s.date(start) // One that is drawn comes first.
		return at
	}
	seen = slices.DeleteFunc(seen, func(s sighting) bool {
		return slices.ContainsFunc(added, func(other sighting) bool { return other.at == s.at })
	})
	seen = append(seen, added...)
	slices.SortStableFunc(seen, func(a, b sighting) int { return cmp.Compare(dateOf(a), dateOf(b)) })
	return seen
}

// LoggedMark is what an importer lists in the "assumed" of a row whose seen_before has only the days of one log.
// An update adds those to the stored observations, which any other list replaces.
const LoggedMark = "seen_before"

// takeLoggedLooks returns such a list, and leaves the update neither that nor its mark.
func (v *fieldValues) takeLoggedLooks() []sighting {
	looks, plain := sightingsIn(v[value.SeenBefore])
	if !plain || v[value.SeenBefore] == noItems || !v.takeMark(LoggedMark) {
		return nil
	}
	v[value.SeenBefore] = ""
	return looks
}

// withSighting returns a stored seen_before that ends with s, unless it is drawn or full.
func withSighting(stored string, s sighting) string {
	seen, plain := sightingsIn(stored)
	if !plain || len(seen) == value.MaxItems || slices.Contains(seen, s) {
		return stored
	}
	return encodeSightings(append(seen, s))
}

// date returns the one that drawing.observation gives, unless that is drawn.
func (s sighting) date(start int64) (seconds int64, ok bool) {
	if s.at != "" {
		seconds, ok = secondsOf(s.at, start)
		if !ok {
			return 0, false
		}
	}
	entries, plain := recordsIn(s.learned, value.LearnedEntry)
	if !plain {
		return seconds, !s.hasTimer()
	}
	for i, entry := range entries {
		if slices.ContainsFunc(entries[:i],
			func(e []string) bool { return e[value.LearnedKey] == entry[value.LearnedKey] }) {
			continue // Only a key's first entry counts.
		}
		since, ok := secondsOf(entry[value.LearnedPendingSince], start)
		if !ok && entry[value.LearnedPendingSince] != "" {
			return 0, false
		}
		seconds = max(seconds, since)
	}
	return seconds, true
}

// hasTimer reports whether a pending key may put its date off.
func (s sighting) hasTimer() bool {
	var isTimer func(n value.Node) bool
	isTimer = func(n value.Node) bool {
		return n.Name == value.LearnedEntry.Fields[value.LearnedPendingSince].Name ||
			slices.ContainsFunc(n.Children, isTimer)
	}
	learned, err := value.DecodeCell(value.Learned, cmp.Or(s.learned, noItems))
	return err != nil || isTimer(learned)
}

// secondsOf reads a stored time that is not drawn.
func secondsOf(stored string, start int64) (seconds int64, ok bool) {
	in := value.CursorAt(stored)
	switch value.Op(in.Byte()) {
	case value.OpNumber:
		return in.Int(), true
	case value.OpDate:
		return in.Int() - start, true
	default:
		return keyset.Always, false
	}
}

// recordsIn splits a stored list of records into their stored fields. plain is false if it holds anything else.
func recordsIn(stored string, k *value.Kind) (records [][]string, plain bool) {
	if stored == "" {
		return nil, true
	}
	in := value.CursorAt(stored)
	if value.Op(in.Byte()) != value.OpList {
		return nil, false
	}
	for range in.Small(value.MaxItems) {
		if value.Op(in.Byte()) != value.OpRecord {
			return nil, false
		}
		record := make([]string, len(k.Fields))
		for f := range in.Small(len(k.Fields)) {
			before := in.Rest
			if _, written := value.DecodeValue(&in, k.Fields[f].Kind, 0); written {
				record[f] = before[:len(before)-len(in.Rest)]
			}
		}
		records = append(records, record)
	}
	return records, in.Done()
}

// sightingsIn reads a stored seen_before. plain is false if the list or a whole entry is drawn.
func sightingsIn(stored string) (seen []sighting, plain bool) {
	entries, plain := recordsIn(stored, value.EarlierLook)
	for _, entry := range entries {
		seen = append(seen,
			sighting{entry[value.InstallAt], entry[value.InstallAnchors], entry[value.InstallShare],
				entry[value.SightingLearned]})
	}
	return seen, plain
}

func encodeSightings(seen []sighting) string {
	if len(seen) == 0 {
		return ""
	}
	var e value.Encoder
	e.Number(value.OpList, int64(len(seen)))
	for _, s := range seen {
		fields := []string{s.at, s.anchors, s.share, s.learned}
		if s.learned == "" {
			fields = fields[:value.SightingLearned]
		}
		e.Number(value.OpRecord, int64(len(fields)))
		for _, stored := range fields {
			if stored == "" {
				stored = string(rune(value.OpAbsent))
			}
			e.Out = append(e.Out, stored...)
		}
	}
	return string(e.Out)
}
