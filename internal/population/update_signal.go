package population

import (
	"cmp"
	"slices"
	"strings"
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
		given[fieldUpdates] = ""
		return nil
	case given[fieldObservedAt] == "" || p.isSilent(&is):
		v.doubtKeys(given)
		return nil
	case given[fieldSeenBefore] == "" && v.outdates(given.sighting(), p.start):
		if look := given.takeLook(); look.at != v[fieldObservedAt] {
			logged = append(logged, look)
		}
	case v.hasUnreadFiles():
		v.stayUnread(given)
	default:
		v.keepOtherDoubts(given, p)
		v.doubtDisk(given, p)
	}
	seen, _ := sightingsIn(v[fieldSeenBefore])
	seen = append(seen, v.sighting())
	return slices.DeleteFunc(logged, func(look sighting) bool {
		return slices.ContainsFunc(seen, func(s sighting) bool { return s.contradicts(look, p.start) })
	})
}

// isSilent reports whether a row's software sends no signals, whichever of its candidates it is.
func (p *updatePlan) isSilent(v *fieldValues) bool {
	return !slices.ContainsFunc(v.ways().children, func(way node) bool { return p.maySignal(v, way) })
}

func (p *updatePlan) maySignal(v *fieldValues, candidate node) bool {
	own := fieldsOf(candidate)
	own[fieldSoftware] = cmp.Or(own[fieldSoftware], v[fieldSoftware])
	return !p.isFixedProgram(own.value(fieldSoftware).text)
}

// ways returns a row's candidates, or else one that updates as the row does.
func (v *fieldValues) ways() node {
	if v[fieldUpdates] == opaqueValue && v[fieldCandidates] != "" {
		return v.value(fieldCandidates)
	}
	how := cmp.Or(v.value(fieldUpdates).text, "automatic")
	return node{shape: sequence, children: []node{candidateThatUpdates(how)}}
}

// takeLook returns a signal's observation, and leaves its row only what the user has added.
func (v *fieldValues) takeLook() sighting {
	look := v.takeKeys()
	v[fieldObservedAt], v[fieldCandidates] = "", ""
	if v[fieldUpdates] == opaqueValue {
		v[fieldUpdates] = ""
	}
	return look
}

// outdates reports whether a row has a look that a signal must not take the place of.
func (v *fieldValues) outdates(signal sighting, start int64) bool {
	last := v.sighting()
	if v.datesFilesOnly() {
		seen, _ := sightingsIn(v[fieldSeenBefore])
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
	keyless := fieldValues{fieldLearned: noItems}
	keyless.set(fieldAnchors, listOfNames([]string{OtherKey}))
	ways := is.ways()
	if ways.shape != sequence {
		given[fieldUpdates] = opaqueValue
		return
	}
	given.setCandidates(append(ways.children, keyless.addedTo(candidateThatUpdates("manual"))))
}

// disownsSignals reports whether an answer leaves a program that does not signal with keys that came from a signal.
func (v *fieldValues) disownsSignals(given *fieldValues, p *updatePlan) bool {
	isMarked := slices.Contains(v.names(fieldAssumed), SignalMark)
	if v[fieldObservedAt] == "" || !isMarked && (v[fieldLearned] != noItems || v[fieldCandidates] == "") {
		return false
	}
	program := given.value(fieldSoftware).text
	if !isMarked && given[fieldSoftware] == v[fieldSoftware] {
		return false // Its keys were given, or doubted, for that very program.
	}
	if isMarked && given[fieldSoftware] == "" && given[fieldUpdates] != "" {
		program = v.value(fieldSoftware).text
	}
	return given.sighting() == (sighting{}) && given[fieldCandidates] == "" && given[fieldUpdates] != opaqueValue &&
		!given.lacksState() && p.isFixedProgram(program)
}

// markSignalled records that a row's keys are a signal's. Its candidates show that only until an answer drops them.
func (v *fieldValues) markSignalled() {
	if listed := v.names(fieldAssumed); !slices.Contains(listed, SignalMark) {
		v.set(fieldAssumed, listOfNames(append(listed, SignalMark)))
	}
}

// hasUnreadFiles tells a host whose files were not understood from one of which nobody has said how it updates.
func (v *fieldValues) hasUnreadFiles() bool {
	wasSeen := v[fieldSoftware]+v[fieldValidation] != "" && v[fieldObservedAt]+v[fieldLearned] != ""
	return v.isUnread() && (wasSeen || v[fieldValidation] != "" && v.lacksState())
}

// stayUnread leaves a signal only its look. No candidate can then say that the keys may be only in a state.
func (v *fieldValues) stayUnread(given *fieldValues) {
	given[fieldUpdates], given[fieldCandidates] = opaqueValue, ""
	if v[fieldLearned] != "" && v[fieldLearned] != noItems || v.lacksState() {
		given.set(fieldLearned, listOfNames(given.trusted()))
		given[fieldAnchors] = v[fieldAnchors]
	}
}

// keepOtherDoubts gives a signal's candidates whatever a row's own say of other things than its keys and updates.
func (v *fieldValues) keepOtherDoubts(given *fieldValues, p *updatePlan) {
	if v[fieldUpdates] != opaqueValue || v[fieldCandidates] == "" {
		return
	}
	stored, signalled := v.value(fieldCandidates), given.ways().children
	if stored.shape != sequence {
		given[fieldUpdates], given[fieldCandidates] = opaqueValue, "" // A drawn list cannot be joined to another.
		return
	}
	var kept []node
	for _, candidate := range stored.children {
		settings := fieldsOf(candidate)
		switch {
		case standsForForwarder(&candidate):
			if given[fieldUpstream] == "" {
				kept = append(kept, candidate)
			}
		case settings == fieldValues{}: // It is drawn, or has nothing of its own.
			kept = append(kept, candidate)
		case given[fieldSoftware] == "" && !p.maySignal(v, candidate):
			image := fieldValues{fieldAnchors: v[fieldAnchors]}
			if image[fieldAnchors] == "" {
				image.set(fieldAnchors, listOfNames(p.signers))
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
func (v *fieldValues) joinedTo(signalled []node, given *fieldValues) (joined []node) {
	forgets := v.losesState() && v[fieldLearned] != "" && v.value(fieldUpdates).text == "automatic"
	settings := *v
	for f := range settings {
		if given[f] != "" || f == fieldSeenBefore {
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
	forgetful.set(fieldState, node{shape: scalar, text: "lost"})
	doubted := false
	var twins []node
	for _, way := range ways.children {
		own := fieldsOf(way)
		if own.losesState() {
			return
		}
		if standsForForwarder(&way) || !updatesBy(way, "automatic") {
			continue
		}
		whole := is.with(&own)
		hasLearned := whole[fieldLearned] != "" && whole[fieldLearned] != noItems
		doubted = doubted || hasLearned && !whole.sighting().hasTimer() && whole.mayBeReadOnly(day, p.start)
		twins = append(twins, own.addedTo(forgetful.addedTo(node{shape: mapping})))
	}
	if doubted && given[fieldUpdates] != "" && !given.isUnread() && ways.shape == sequence {
		given.setCandidates(append(ways.children, twins...))
	}
}

func (v *fieldValues) losesState() bool { return v.value(fieldState).text == "lost" }

func (v *fieldValues) mayBeReadOnly(day, start int64) bool {
	if v[fieldReadOnlyFrom] != "" {
		from, dated := secondsOf(v[fieldReadOnlyFrom], start)
		return !dated || from <= day
	}
	state := v.value(fieldState)
	return strings.Contains(state.flow(), "read-only")
}

// setCandidates makes a row opaque. If they are too many, it is so in every way.
func (v *fieldValues) setCandidates(candidates []node) {
	v[fieldUpdates] = opaqueValue
	v.set(fieldCandidates, node{shape: sequence, children: distinct(candidates)})
}

func distinct(candidates []node) []node {
	seen := map[string]bool{}
	return slices.DeleteFunc(candidates, func(candidate node) bool {
		encoded, _ := encodeValue(fieldCandidates, &node{shape: sequence, children: []node{candidate}})
		again := seen[encoded]
		seen[encoded] = true
		return again
	})
}

// keepAssumed adds what a stored row assumes to an updated one's list.
func (v *fieldValues) keepAssumed(was *fieldValues) {
	if v[fieldAssumed] == was[fieldAssumed] {
		return
	}
	listed := was.names(fieldAssumed)
	for _, name := range v.names(fieldAssumed) {
		if !slices.Contains(listed, name) {
			listed = append(listed, name)
		}
	}
	v.set(fieldAssumed, listOfNames(listed))
}
