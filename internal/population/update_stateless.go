package population

import (
	"slices"
	"strings"

	"halvard.example/rollcall/profile"
)

// A copy of a host that lacks its state shows its settings and its image, but not what it trusts. So it may make a
// stored row worse by what it shows, and never better by what it leaves out.

// lacksState reports whether an update says that it comes from such a copy.
// An assumed "updates" says so even beside a value, unless that value fixes the anchors.
func (v *fieldValues) lacksState() bool {
	if v[fieldLearned] != "" || v[fieldAssumed] == "" {
		return false
	}
	listed := v.names(fieldAssumed)
	return slices.Contains(listed, fieldNames[fieldLearned]) ||
		slices.Contains(listed, fieldNames[fieldUpdates]) && !v.isFixed()
}

// keepsStateAgainst reports whether a stored state outlasts an update: a copy without one, unless that is understood
// and shows another program.
func (v *fieldValues) keepsStateAgainst(given *fieldValues) bool {
	return v[fieldLearned] != "" && given.lacksState() && (given.isUnread() || !v.isReplacedBy(given))
}

func (v *fieldValues) isReplacedBy(given *fieldValues) bool {
	was, is := v.value(fieldSoftware).text, given.value(fieldSoftware).text
	return was != "" && is != "" && profile.Program(strings.ToLower(was)) != profile.Program(strings.ToLower(is))
}

// limitCopy takes from such a copy whatever would pass for a new look at the keys of a stored row,
// and from the row whatever would pass for the answer that the copy lacks.
// It returns the copy's anchors if the row must leave open when it got them.
func (v *fieldValues) limitCopy(given *fieldValues, p *updatePlan) (changed sighting) {
	v.keepAssumedUpstream(given)
	if v.keepsStateAgainst(given) {
		if v.isReplacedBy(given) {
			given[fieldSoftware] = "" // The state stays with the program that wrote it.
		}
		v.keepObservation(given, v.image(p), given.names(fieldAnchors))
		v.keepStuckCandidate(given)
		return sighting{}
	}
	// An undated row stands for the start, so it cannot keep a look, which may have shown an outage.
	needsDate := v.wasSeenLacking(p)
	if needsDate && given[fieldObservedAt] == "" && v.wouldLendDate(given) && v.returnToLastLook() {
		v[fieldUpdates], v[fieldCandidates] = "", ""
	}
	stored, was := *v, v.image(p)
	image := given.names(fieldAnchors)
	isNew := func(key string) bool { return !slices.Contains(was, key) }
	replaced, misdated := v[fieldLearned] != "", v.wouldMisdate(given, p.signers)
	v[fieldLearned] = "" // Any that there is was another program's.
	switch opaque := v[fieldUpdates] == opaqueValue; {
	case !given.assumes(fieldUpdates):
	case opaque && replaced, slices.ContainsFunc(image, isNew) && (v.isFixed() || v.isFixedBehindForwarder(given)):
		v[fieldUpdates], v[fieldCandidates] = "", ""
	case opaque: // Its candidates stay, and would hide that new keys rest on an assumption.
		v.keepObservation(given, was, image)
	}
	switch is := v.with(given); {
	case !misdated || is.isFixed():
	case !needsDate:
		v[fieldObservedAt] = ""
	case given[fieldObservedAt] == "" && given[fieldUpdates] != "" && !given.isUnread():
		v.trustOnly(stored.trusted())
		return given.takeKeys()
	}
	if given[fieldObservedAt] == "" && v[fieldObservedAt] != "" {
		v.keepDatedLook(given, &stored, was)
	}
	return sighting{}
}

// image returns a row's anchors, or nil if they are drawn.
func (v *fieldValues) image(p *updatePlan) []string {
	if v[fieldAnchors] == "" {
		return p.signers
	}
	return v.names(fieldAnchors)
}

// keepDatedLook lets a copy that takes the stored date bring no key that the host lacked on that date.
// If the row will no longer show that the date is a look's, the look goes to seen_before too.
func (v *fieldValues) keepDatedLook(given, stored *fieldValues, was []string) {
	if stored.showsNoKeys() {
		return
	}
	held, image := stored.trusted(), given.names(fieldAnchors)
	if held == nil {
		held = was
	}
	if held != nil && slices.ContainsFunc(image, func(key string) bool { return !slices.Contains(held, key) }) {
		v.set(fieldAnchors, listOfNames(held))
		v.keepObservation(given, held, image)
	}
	is := v.with(given)
	if (given.datesFilesOnly() || is.datesFilesOnly()) && !stored.datesFilesOnly() && given[fieldSeenBefore] == "" {
		given[fieldSeenBefore] = withSighting(stored[fieldSeenBefore], stored.sighting())
	}
}

func (v *fieldValues) showsNoKeys() bool {
	return v.value(fieldValidation).text == "off" && v[fieldAnchors] == "" && v[fieldLearned] == ""
}

// wouldLendDate reports whether a row's date is only that of its files, and an update would make it a look's.
func (v *fieldValues) wouldLendDate(given *fieldValues) bool {
	return given[fieldUpdates] != "" && !given.isUnread() && v.datesFilesOnly()
}

// datesFilesOnly reports whether a row's date is not that of a look at what the host had learned.
func (v *fieldValues) datesFilesOnly() bool {
	return v.isUnread() && v.lacksState() || slices.ContainsFunc(v.value(fieldCandidates).children, isUndated)
}

// keepAssumedUpstream lets that assumption outlast a copy that says nothing of the upstream.
func (v *fieldValues) keepAssumedUpstream(given *fieldValues) {
	if v.assumes(fieldUpstream) && given[fieldUpstream] == "" && !given.assumes(fieldUpstream) {
		given.set(fieldAssumed, listOfNames(append(given.names(fieldAssumed), fieldNames[fieldUpstream])))
	}
}

// wouldMisdate reports whether the stored date, beside a copy's image, would say that the host lacked a new key
// although nobody saw that. Either it was seen with one, or the date was not that of a look at what it had learned.
func (v *fieldValues) wouldMisdate(given *fieldValues, signers []string) bool {
	if v.datesFilesOnly() {
		return v.wouldLendDate(given)
	}
	image := given.names(fieldAnchors)
	return image != nil && slices.ContainsFunc(v.trusted(), func(key string) bool {
		return key != OtherKey && !slices.Contains(signers, key) && !slices.Contains(image, key)
	})
}

// wasSeenLacking reports whether some dated look may have found it without a key that was published then.
func (v *fieldValues) wasSeenLacking(p *updatePlan) bool {
	seen, plain := sightingsIn(v[fieldSeenBefore])
	if !v.datesFilesOnly() {
		seen = append(seen, v.sighting(), v.openChange())
	}
	return !plain || slices.ContainsFunc(seen, func(s sighting) bool {
		lacked := func(key string) bool { return !slices.Contains(s.trusted(), key) }
		return s.at != "" && slices.ContainsFunc(p.publishedAt(s), lacked)
	})
}

// trusted returns the accepted keys of a row's state, or else its anchors.
func (v *fieldValues) trusted() (keys []string) {
	for _, entry := range v.value(fieldLearned).children {
		if entry.shape == scalar {
			keys = append(keys, entry.text)
		} else if len(entry.children) == 1 { // A pending key has its timer too.
			keys = append(keys, entry.children[0].text)
		}
	}
	if keys == nil {
		return v.names(fieldAnchors)
	}
	return keys
}

// keepObservation leaves a copy no date, and only those anchors that the stored image has too.
// was or image is nil if it is drawn.
func (v *fieldValues) keepObservation(given *fieldValues, was, image []string) {
	given[fieldObservedAt] = ""
	if was == nil || image == nil {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(was), func(key string) bool { return !slices.Contains(image, key) })
	switch len(shared) {
	case len(was):
		given[fieldAnchors] = ""
		return
	case 0:
		shared = []string{OtherKey}
	}
	given.set(fieldAnchors, listOfNames(shared))
	if v[fieldLearned] == noItems { // Its anchors were what it was seen to trust.
		given.set(fieldLearned, listOfNames(was))
	}
}

// keepStuckCandidate lets a copy's candidates go by the stored state's date. It adds one that is stuck if the stored
// row may be, since only a newer state could show otherwise.
func (v *fieldValues) keepStuckCandidate(given *fieldValues) {
	if given[fieldUpdates] == "" && !v.isUnread() || given.isFixed() || given.isUnread() {
		return
	}
	candidates := given.value(fieldCandidates)
	mayBeStuck := v.isUnread() ||
		v[fieldUpdates] == opaqueValue && slices.ContainsFunc(v.value(fieldCandidates).children, isStuck)
	if mayBeStuck && given[fieldUpdates] != opaqueValue {
		given[fieldUpdates] = opaqueValue
		candidates = node{shape: sequence, children: []node{candidateThatUpdates("automatic")}}
	}
	if candidates.shape != sequence {
		return
	}
	for i := range candidates.children {
		own := &candidates.children[i].children
		*own = slices.DeleteFunc(*own, func(field node) bool { return field.name == fieldNames[fieldObservedAt] })
	}
	if mayBeStuck && !slices.ContainsFunc(candidates.children, isStuck) && len(candidates.children) < maxItems {
		candidates.children = append(candidates.children, candidateThatUpdates("manual"))
	}
	given.set(fieldCandidates, candidates)
}

func candidateThatUpdates(how string) node {
	return node{shape: mapping, children: []node{{shape: scalar, name: fieldNames[fieldUpdates], text: how}}}
}

// isStuck reports whether a candidate stands for the resolver itself, and does not follow RFC 5011.
func isStuck(candidate node) bool {
	return !standsForForwarder(&candidate) && updatesBy(candidate, "manual")
}

func updatesBy(candidate node, how string) bool {
	return slices.ContainsFunc(candidate.children, func(field node) bool {
		return field.name == fieldNames[fieldUpdates] && field.text == how
	})
}

func isUndated(candidate node) bool {
	return slices.ContainsFunc(candidate.children, func(field node) bool {
		return field.name == fieldNames[fieldObservedAt] && field.shape == null
	})
}

// isFixedBehindForwarder reports whether a row with fixed anchors is opaque only for an upstream that an update gives.
func (v *fieldValues) isFixedBehindForwarder(given *fieldValues) bool {
	candidates := v.value(fieldCandidates).children
	return given[fieldUpstream] != "" && len(candidates) == 2 && isStuck(candidates[0]) &&
		standsForForwarder(&candidates[1])
}

func (v *fieldValues) isFixed() bool {
	updates := v.value(fieldUpdates).text
	return updates == "manual" || updates == "package"
}

// hasOnlyFixedAnchors reports whether a row's anchors are fixed, whichever of its candidates it is.
func (v *fieldValues) hasOnlyFixedAnchors() bool {
	candidates := v.value(fieldCandidates).children
	return v.isFixed() || len(candidates) > 0 && !slices.ContainsFunc(candidates, func(candidate node) bool {
		own := fieldsOf(candidate)
		return !own.isFixed() || standsForForwarder(&candidate)
	})
}

// isUnread reports whether a row is opaque in every way.
func (v *fieldValues) isUnread() bool {
	return v[fieldUpdates] == opaqueValue && v[fieldCandidates] == ""
}

// value is null if the field is not given. A damaged one is reported when it is bound.
func (v *fieldValues) value(field int) (n node) {
	if v[field] != "" {
		n, _ = decodeCell(field, v[field])
	}
	return n
}

// names returns those in a list, or nil if it is drawn or not given.
func (v *fieldValues) names(field int) []string {
	list := v.value(field)
	if list.shape != sequence {
		return nil
	}
	names := []string{}
	for _, item := range list.children {
		if item.shape != scalar {
			return nil
		}
		names = append(names, item.text)
	}
	return names
}

// set takes a value that is made of parts of valid ones, and so is valid too.
func (v *fieldValues) set(field int, n node) { v[field], _ = encodeValue(field, &n) }

func listOfNames(names []string) node {
	list := node{shape: sequence}
	for _, name := range names {
		list.children = append(list.children, node{shape: scalar, text: name})
	}
	return list
}
