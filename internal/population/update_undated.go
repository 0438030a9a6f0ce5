package population

import (
	"encoding/binary"
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// A copy of a host without a date is no correction of the last look. If it shows other keys, they changed at some time
// after that look. The row then keeps the look, and has candidates for both extremes: at once, and not yet.
// But if the copy has lost the key that signs last, fixed anchors fail either way, and the row itself says so.

// UndatedMark is what an importer lists in the "assumed" of such a copy. Only an update heeds it.
const UndatedMark = "observed_at"

// isUndatedCopy reports whether an update says that its anchors come from such a copy.
func (v *fieldValues) isUndatedCopy() bool {
	return v[value.Anchors] != "" && v[value.ObservedAt] == "" && slices.Contains(v.names(value.Assumed), UndatedMark)
}

// limitUndatedCopy returns the copy's keys if the row must leave open when it got them.
func (v *fieldValues) limitUndatedCopy(given *fieldValues, p *updatePlan) (changed sighting) {
	if v.datesFilesOnly() && !v.returnToLastLook() || v[value.ObservedAt] == "" || v.showsNoKeys() {
		return sighting{}
	}
	held := v.trusted()
	if held == nil {
		held = v.image(p)
	}
	if slices.Equal(slices.Sorted(slices.Values(held)), slices.Sorted(slices.Values(given.trusted()))) {
		return sighting{}
	}
	at, dated := secondAfter(v[value.ObservedAt])
	if dated && p.lastSigning(given.trusted()) < p.lastSigning(held) {
		given[value.ObservedAt] = at
		v.yieldDefaults(given) // It is now a whole look, and that it learns the key again is only assumed.
		return sighting{}
	}
	if given[value.Learned] == "" {
		v.trustOnly(v.trusted())
	}
	return given.takeKeys()
}

// openChange returns the keys that a row's candidates may have had from a second after its date, if there are any.
func (v *fieldValues) openChange() sighting {
	at, dated := secondAfter(v[value.ObservedAt])
	for _, candidate := range v.value(value.Candidates).Children {
		if own := fieldsOf(candidate); dated && own[value.ObservedAt] == at {
			return own.sighting()
		}
	}
	return sighting{}
}

// parkChange keeps an open change for a row without candidates, at the end of seen_before. A simulation passes over
// it there, because it is dated after the row.
func (v *fieldValues) parkChange(to sighting) {
	if at, dated := secondAfter(v[value.ObservedAt]); dated && to != (sighting{}) {
		to.at = at
		v[value.SeenBefore] = withSighting(v[value.SeenBefore], to)
	}
}

// takeParkedChange undoes parkChange.
func (v *fieldValues) takeParkedChange() sighting {
	if !v.isUnread() {
		return sighting{}
	}
	at, dated := secondAfter(v[value.ObservedAt])
	seen, plain := sightingsIn(v[value.SeenBefore])
	last := len(seen) - 1
	if !dated || !plain || last < 0 || seen[last].at != at {
		return sighting{}
	}
	v[value.SeenBefore] = encodeSightings(seen[:last])
	return seen[last]
}

// regainedBy returns a row's open change if that took away a key which a new look, or a copy with a new date, shows
// again. The dates on either side would otherwise say that the host had it all along.
func (v *fieldValues) regainedBy(given, is *fieldValues, open sighting) []sighting {
	isDated := given.isWholeLook()
	if given.lacksState() {
		isDated = is[value.ObservedAt] != v[value.ObservedAt]
	}
	if !isDated || v.lossHiddenBy(is.sighting(), open) == (sighting{}) {
		return nil
	}
	return []sighting{open}
}

// lossHiddenBy returns a row's open change if that took away a key which the latest copy has. It leaves out any key
// that the change brought, for which only the latest copy can speak.
func (v *fieldValues) lossHiddenBy(latest, open sighting) sighting {
	held, left := v.trusted(), open.trusted()
	isBack := func(key string) bool { return slices.Contains(latest.trusted(), key) && !slices.Contains(left, key) }
	if open == (sighting{}) || !slices.ContainsFunc(held, isBack) {
		return sighting{}
	}
	isNew := func(key string) bool { return key != OtherKey && !slices.Contains(held, key) }
	if !slices.ContainsFunc(left, isNew) {
		return open
	}
	left = slices.DeleteFunc(left, isNew)
	if len(left) == 0 {
		left = []string{OtherKey}
	}
	var loss fieldValues
	loss.trustOnly(left)
	if open.learned != "" {
		loss.set(value.Learned, listOfNames(left))
	}
	return loss.sighting()
}

// returnToLastLook puts the last of seen_before in the place of a row's observation, and reports whether there is one.
func (v *fieldValues) returnToLastLook() bool {
	seen, _ := sightingsIn(v[value.SeenBefore])
	if len(seen) == 0 {
		return false
	}
	last := seen[len(seen)-1]
	v[value.ObservedAt], v[value.Anchors] = last.at, last.anchors
	v[value.Learned] = last.learned
	v.trustOnly(v.trusted())
	return true
}

// takeKeys returns an undated row's anchors and state, and leaves it neither.
func (v *fieldValues) takeKeys() sighting {
	keys := v.sighting()
	v[value.Anchors], v[value.Learned] = "", ""
	return keys
}

// trustOnly drops a row's state, and gives it some anchors unless they are nil.
func (v *fieldValues) trustOnly(keys []string) {
	v[value.Learned] = ""
	if keys != nil {
		v.set(value.Anchors, listOfNames(keys))
	}
}

// mayHaveChanged gives each of a row's candidates a twin, which has had other keys from a second after its date.
func (v *fieldValues) mayHaveChanged(to sighting) {
	candidates := v.ways()
	if to == (sighting{}) || v.isUnread() || candidates.Shape != value.Sequence {
		return
	}
	var remembers fieldValues // Its new image counts even if its state still has the old keys.
	if held := v.names(value.Anchors); held != nil && to.learned == "" {
		remembers[value.Anchors] = to.anchors
		remembers.set(value.Learned, listOfNames(held))
	}
	for i, candidate := range slices.Clone(candidates.Children) {
		if standsForForwarder(&candidate) {
			continue
		}
		if updatesBy(candidate, "automatic") {
			candidates.Children[i] = remembers.addedTo(candidate)
		}
		for _, twin := range v.changesTo(to) {
			candidates.Children = append(candidates.Children, twin.addedTo(candidate))
		}
	}
	v[value.Updates] = opaqueValue
	v.set(value.Candidates, candidates) // If they are too many, it is opaque in every way.
}

// changesTo returns the fields of such twins. If one key has replaced another, it may have had both for a time.
func (v *fieldValues) changesTo(to sighting) []fieldValues {
	atOnce := fieldValues{value.Anchors: to.anchors, value.Learned: to.learned}
	if at, dated := secondAfter(v[value.ObservedAt]); dated {
		atOnce[value.ObservedAt], atOnce[value.SeenBefore] = at, withSighting(v[value.SeenBefore], v.sighting())
	}
	was, is := v.trusted(), atOnce.trusted()
	keys := slices.Compact(slices.Sorted(slices.Values(slices.Concat(was, is))))
	if len(keys) == max(len(was), len(is)) {
		return []fieldValues{atOnce}
	}
	both := atOnce
	both.set(value.Anchors, listOfNames(keys))
	if to.learned != "" {
		both.set(value.Learned, listOfNames(keys))
	}
	return []fieldValues{atOnce, both}
}

// addedTo returns a candidate with those of the values for which it has none of its own.
func (v *fieldValues) addedTo(candidate value.Node) value.Node {
	candidate.Children = slices.Clone(candidate.Children)
	for f, name := range value.FieldNames {
		if v[f] != "" && !slices.ContainsFunc(candidate.Children,
			func(own value.Node) bool { return own.Name == name }) {
			candidate.Children = append(candidate.Children, v.value(f))
		}
	}
	return candidate
}

// secondAfter takes and returns a stored time, unless that is drawn.
func secondAfter(stored string) (later string, ok bool) {
	seconds, ok := secondsOf(stored, 0)
	if !ok {
		return "", false
	}
	return string(binary.AppendVarint([]byte(stored[:1]), seconds+1)), true
}
