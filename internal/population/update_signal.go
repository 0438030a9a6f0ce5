package population

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/value"
)

// A signal says which keys an address trusted on one day, and nothing else. So its row corrects no other look, answers
// no doubt but that about the keys, and is no evidence about a program that does not signal.

const (
	// SignalMark is what an importer lists in the "assumed" of such a row. Only an update heeds it.
	SignalMark = "signal"
	// SignalGroup is the group of such a row, unless the user names one. It takes no resolver out of another.
	SignalGroup = "signals"
)

// limitSignal takes from a signal's row whatever would replace more of a stored one than its keys.
// It returns those of the log's looks that join the earlier ones.
func (v *fieldValues) limitSignal(given *fieldValues, logged []sighting, p *updatePlan) []sighting {
	is := v.with(given)
	switch {
	case p.isSilent(v) && p.isSilent(&is):
		given.takeLook()
		given[value.Updates] = ""
		return nil
	case given[value.ObservedAt] == "" || p.isSilent(&is):
		v.doubtKeys(given)
		return nil
	case given[value.SeenBefore] == "" && v.outdates(given.sighting(), p.start):
		if look := given.takeLook(); look.at != v[value.ObservedAt] {
			logged = append(logged, look)
		}
	case v.hasUnreadFiles():
		v.stayUnread(given)
	default:
		v.keepOtherDoubts(given, p)
		v.doubtDisk(given, p)
	}
	seen, _ := sightingsIn(v[value.SeenBefore])
	seen = append(seen, v.sighting())
	return slices.DeleteFunc(logged, func(look sighting) bool {
		return slices.ContainsFunc(seen, func(s sighting) bool { return s.contradicts(look, p.start) })
	})
}

// isSilent reports whether a row's software sends no signals, whichever of its candidates it is.
func (p *updatePlan) isSilent(v *fieldValues) bool {
	return !slices.ContainsFunc(v.ways().Children, func(way value.Node) bool { return p.maySignal(v, way) })
}

func (p *updatePlan) maySignal(v *fieldValues, candidate value.Node) bool {
	own := fieldsOf(candidate)
	own[value.Software] = cmp.Or(own[value.Software], v[value.Software])
	return !p.isFixedProgram(own.value(value.Software).Text)
}

// ways returns a row's candidates, or else one that updates as the row does.
func (v *fieldValues) ways() value.Node {
	if v[value.Updates] == opaqueValue && v[value.Candidates] != "" {
		return v.value(value.Candidates)
	}
	how := cmp.Or(v.value(value.Updates).Text, "automatic")
	return value.Node{Shape: value.Sequence, Children: []value.Node{candidateThatUpdates(how)}}
}

// takeLook returns a signal's observation, and leaves its row only what the user has added.
func (v *fieldValues) takeLook() sighting {
	look := v.takeKeys()
	v[value.ObservedAt], v[value.Candidates] = "", ""
	if v[value.Updates] == opaqueValue {
		v[value.Updates] = ""
	}
	return look
}

// outdates reports whether a row has a look that a signal must not take the place of.
func (v *fieldValues) outdates(signal sighting, start int64) bool {
	last := v.sighting()
	if v.datesFilesOnly() {
		seen, _ := sightingsIn(v[value.SeenBefore])
		if len(seen) == 0 {
			return false
		}
		last = seen[len(seen)-1]
	}
	at, dated := last.date(start)
	day, _ := signal.date(start)
	if !dated || last.at == "" && !last.hasTimer() {
		return false
	}
	mayBeEarlier := isOnDay(at, day) && (at == day || signal.lacksKeyOf(last) && !last.lacksKeyOf(signal))
	return at >= day && (!mayBeEarlier || v.openChange() != (sighting{})) || last.contradicts(signal, start)
}

// contradicts reports whether a look that was no signal lacks a key which a signal of the same date has.
// Nothing shows which came first.
func (s sighting) contradicts(signal sighting, start int64) bool {
	at, dated := s.date(start)
	day, _ := signal.date(start)
	return dated && isOnDay(at, day) && s.at != "" && s.learned != noItems && s.lacksKeyOf(signal)
}

// isOnDay takes the midnight by which a signal is dated, although it may be from any time of that day.
func isOnDay(at, midnight int64) bool { return midnight <= at && at < midnight+24*60*60 }

// lacksKeyOf reports whether another look has a key of the plan that this one has not.
func (s sighting) lacksKeyOf(other sighting) bool {
	held := append(s.trusted(), OtherKey)
	return slices.ContainsFunc(other.trusted(), func(key string) bool { return !slices.Contains(held, key) })
}

// doubtKeys is for news that the stored keys may not be a resolver's own. It gives the row a candidate that has none
// of the plan's, until the next look.
func (v *fieldValues) doubtKeys(given *fieldValues) {
	given.takeLook()
	is := v.with(given)
	if is.isUnread() {
		return
	}
	keyless := fieldValues{value.Learned: noItems}
	keyless.set(value.Anchors, listOfNames([]string{OtherKey}))
	ways := is.ways()
	if ways.Shape != value.Sequence {
		given[value.Updates] = opaqueValue
		return
	}
	given.setCandidates(append(ways.Children, keyless.addedTo(candidateThatUpdates("manual"))))
}

// disownsSignals reports whether an answer leaves a program that does not signal with keys that came from a signal.
func (v *fieldValues) disownsSignals(given *fieldValues, p *updatePlan) bool {
	isMarked := slices.Contains(v.names(value.Assumed), SignalMark)
	if v[value.ObservedAt] == "" || !isMarked && (v[value.Learned] != noItems || v[value.Candidates] == "") {
		return false
	}
	program := given.value(value.Software).Text
	if !isMarked && given[value.Software] == v[value.Software] {
		return false // Its keys were given, or doubted, for that very program.
	}
	if isMarked && given[value.Software] == "" && given[value.Updates] != "" {
		program = v.value(value.Software).Text
	}
	return given.sighting() == (sighting{}) && given[value.Candidates] == "" && given[value.Updates] != opaqueValue &&
		!given.lacksState() && p.isFixedProgram(program)
}

// markSignalled records that a row's keys are a signal's. Its candidates show that only until an answer drops them.
func (v *fieldValues) markSignalled() {
	if listed := v.names(value.Assumed); !slices.Contains(listed, SignalMark) {
		v.set(value.Assumed, listOfNames(append(listed, SignalMark)))
	}
}

// hasUnreadFiles tells a host whose files were not understood from one of which nobody has said how it updates.
func (v *fieldValues) hasUnreadFiles() bool {
	wasSeen := v[value.Software]+v[value.Validation] != "" && v[value.ObservedAt]+v[value.Learned] != ""
	return v.isUnread() && (wasSeen || v[value.Validation] != "" && v.lacksState())
}

// stayUnread leaves a signal only its look. No candidate can then say that the keys may be only in a state.
func (v *fieldValues) stayUnread(given *fieldValues) {
	given[value.Updates], given[value.Candidates] = opaqueValue, ""
	if v[value.Learned] != "" && v[value.Learned] != noItems || v.lacksState() {
		given.set(value.Learned, listOfNames(given.trusted()))
		given[value.Anchors] = v[value.Anchors]
	}
}

// keepOtherDoubts gives a signal's candidates whatever a row's own say of other things than its keys and updates.
func (v *fieldValues) keepOtherDoubts(given *fieldValues, p *updatePlan) {
	if v[value.Updates] != opaqueValue || v[value.Candidates] == "" {
		return
	}
	stored, signalled := v.value(value.Candidates), given.ways().Children
	if stored.Shape != value.Sequence {
		given[value.Updates], given[value.Candidates] = opaqueValue, "" // A drawn list cannot be joined to another.
		return
	}
	var kept []value.Node
	for _, candidate := range stored.Children {
		settings := fieldsOf(candidate)
		switch {
		case standsForForwarder(&candidate):
			if given[value.Upstream] == "" {
				kept = append(kept, candidate)
			}
		case settings == fieldValues{}: // It is drawn, or has nothing of its own.
			kept = append(kept, candidate)
		case given[value.Software] == "" && !p.maySignal(v, candidate):
			image := fieldValues{value.Anchors: v[value.Anchors]}
			if image[value.Anchors] == "" {
				image.set(value.Anchors, listOfNames(p.signers))
			}
			kept = append(kept, image.addedTo(candidate))
		default:
			kept = append(kept, settings.joinedTo(signalled, given)...)
		}
	}
	if all := distinct(slices.Concat(signalled, kept)); len(all) > len(signalled) {
		given.setCandidates(all)
	}
}

// joinedTo returns a signal's candidates, each with what a stored one says of things that the signal's row does not.
func (v *fieldValues) joinedTo(signalled []value.Node, given *fieldValues) (joined []value.Node) {
	forgets := v.losesState() && v[value.Learned] != "" && v.value(value.Updates).Text == "automatic"
	settings := *v
	for f := range settings {
		if given[f] != "" || f == value.SeenBefore {
			settings[f] = ""
		}
	}
	for _, way := range signalled {
		if !forgets || updatesBy(way, "automatic") { // Fixed anchors have no state to lose.
			joined = append(joined, settings.addedTo(way))
		}
	}
	return joined
}

// doubtDisk gives a signal's candidates twins that lose their state, if the row could not write the keys that they
// have learned. A signal shows only what is in memory. An importer adds such a candidate if it knows of the disk.
func (v *fieldValues) doubtDisk(given *fieldValues, p *updatePlan) {
	is, ways := v.with(given), given.ways()
	day, _ := given.sighting().date(p.start)
	var forgetful fieldValues
	forgetful.set(value.State, value.Node{Shape: value.Scalar, Text: "lost"})
	doubted := false
	var twins []value.Node
	for _, way := range ways.Children {
		own := fieldsOf(way)
		if own.losesState() {
			return
		}
		if standsForForwarder(&way) || !updatesBy(way, "automatic") {
			continue
		}
		whole := is.with(&own)
		hasLearned := whole[value.Learned] != "" && whole[value.Learned] != noItems
		doubted = doubted || hasLearned && !whole.sighting().hasTimer() && whole.mayBeReadOnly(day, p.start)
		twins = append(twins, own.addedTo(forgetful.addedTo(value.Node{Shape: value.Mapping})))
	}
	if doubted && given[value.Updates] != "" && !given.isUnread() && ways.Shape == value.Sequence {
		given.setCandidates(append(ways.Children, twins...))
	}
}

func (v *fieldValues) losesState() bool { return v.value(value.State).Text == "lost" }

func (v *fieldValues) mayBeReadOnly(day, start int64) bool {
	if v[value.ReadOnlyFrom] != "" {
		from, dated := secondsOf(v[value.ReadOnlyFrom], start)
		return !dated || from <= day
	}
	state := v.value(value.State)
	return strings.Contains(state.Flow(), "read-only")
}

// setCandidates makes a row opaque. If they are too many, it is so in every way.
func (v *fieldValues) setCandidates(candidates []value.Node) {
	v[value.Updates] = opaqueValue
	v.set(value.Candidates, value.Node{Shape: value.Sequence, Children: distinct(candidates)})
}

func distinct(candidates []value.Node) []value.Node {
	seen := map[string]bool{}
	return slices.DeleteFunc(candidates, func(candidate value.Node) bool {
		encoded, _ := encodeValue(value.Candidates, &value.Node{Shape: value.Sequence,
			Children: []value.Node{candidate}})
		again := seen[encoded]
		seen[encoded] = true
		return again
	})
}

// keepAssumed adds what a stored row assumes to an updated one's list.
func (v *fieldValues) keepAssumed(was *fieldValues) {
	if v[value.Assumed] == was[value.Assumed] {
		return
	}
	listed := was.names(value.Assumed)
	for _, name := range v.names(value.Assumed) {
		if !slices.Contains(listed, name) {
			listed = append(listed, name)
		}
	}
	v.set(value.Assumed, listOfNames(listed))
}
