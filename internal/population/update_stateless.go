package population

import (
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/profile"
)

// A copy of a host that lacks its state shows its settings and its image, but not what it trusts. So it may make a
// stored row worse by what it shows, and never better by what it leaves out.

// lacksState reports whether an update says that it comes from such a copy.
// An assumed "updates" says so even beside a value, unless that value fixes the anchors.
func (v *fieldValues) lacksState() bool {
	if v[value.Learned] != "" || v[value.Assumed] == "" {
		return false
	}
	listed := v.names(value.Assumed)
	return slices.Contains(listed, value.FieldNames[value.Learned]) ||
		slices.Contains(listed, value.FieldNames[value.Updates]) && !v.isFixed()
}

// keepsStateAgainst reports whether a stored state outlasts an update: a copy without one, unless that is understood
// and shows another program.
func (v *fieldValues) keepsStateAgainst(given *fieldValues) bool {
	return v[value.Learned] != "" && given.lacksState() && (given.isUnread() || !v.isReplacedBy(given))
}

func (v *fieldValues) isReplacedBy(given *fieldValues) bool {
	was, is := v.value(value.Software).Text, given.value(value.Software).Text
	return was != "" && is != "" && profile.Program(strings.ToLower(was)) != profile.Program(strings.ToLower(is))
}

// limitCopy takes from such a copy whatever would pass for a new look at the keys of a stored row,
// and from the row whatever would pass for the answer that the copy lacks.
// It returns the copy's anchors if the row must leave open when it got them.
func (v *fieldValues) limitCopy(given *fieldValues, p *updatePlan) (changed sighting) {
	v.keepAssumedUpstream(given)
	if v.keepsStateAgainst(given) {
		if v.isReplacedBy(given) {
			given[value.Software] = "" // The state stays with the program that wrote it.
		}
		v.keepObservation(given, v.image(p), given.names(value.Anchors))
		v.keepStuckCandidate(given)
		return sighting{}
	}
	// An undated row stands for the start, so it cannot keep a look, which may have shown an outage.
	needsDate := v.wasSeenLacking(p)
	if needsDate && given[value.ObservedAt] == "" && v.wouldLendDate(given) && v.returnToLastLook() {
		v[value.Updates], v[value.Candidates] = "", ""
	}
	stored, was := *v, v.image(p)
	image := given.names(value.Anchors)
	isNew := func(key string) bool { return !slices.Contains(was, key) }
	replaced, misdated := v[value.Learned] != "", v.wouldMisdate(given, p.signers)
	v[value.Learned] = "" // Any that there is was another program's.
	switch opaque := v[value.Updates] == opaqueValue; {
	case !given.assumes(value.Updates):
	case opaque && replaced, slices.ContainsFunc(image, isNew) && (v.isFixed() || v.isFixedBehindForwarder(given)):
		v[value.Updates], v[value.Candidates] = "", ""
	case opaque: // Its candidates stay, and would hide that new keys rest on an assumption.
		v.keepObservation(given, was, image)
	}
	switch is := v.with(given); {
	case !misdated || is.isFixed():
	case !needsDate:
		v[value.ObservedAt] = ""
	case given[value.ObservedAt] == "" && given[value.Updates] != "" && !given.isUnread():
		v.trustOnly(stored.trusted())
		return given.takeKeys()
	}
	if given[value.ObservedAt] == "" && v[value.ObservedAt] != "" {
		v.keepDatedLook(given, &stored, was)
	}
	return sighting{}
}

// image returns a row's anchors, or nil if they are drawn.
func (v *fieldValues) image(p *updatePlan) []string {
	if v[value.Anchors] == "" {
		return p.signers
	}
	return v.names(value.Anchors)
}

// keepDatedLook lets a copy that takes the stored date bring no key that the host lacked on that date.
// If the row will no longer show that the date is a look's, the look goes to seen_before too.
func (v *fieldValues) keepDatedLook(given, stored *fieldValues, was []string) {
	if stored.showsNoKeys() {
		return
	}
	held, image := stored.trusted(), given.names(value.Anchors)
	if held == nil {
		held = was
	}
	if held != nil && slices.ContainsFunc(image, func(key string) bool { return !slices.Contains(held, key) }) {
		v.set(value.Anchors, listOfNames(held))
		v.keepObservation(given, held, image)
	}
	is := v.with(given)
	if (given.datesFilesOnly() || is.datesFilesOnly()) && !stored.datesFilesOnly() && given[value.SeenBefore] == "" {
		given[value.SeenBefore] = withSighting(stored[value.SeenBefore], stored.sighting())
	}
}

func (v *fieldValues) showsNoKeys() bool {
	return v.value(value.Validation).Text == "off" && v[value.Anchors] == "" && v[value.Learned] == ""
}

// wouldLendDate reports whether a row's date is only that of its files, and an update would make it a look's.
func (v *fieldValues) wouldLendDate(given *fieldValues) bool {
	return given[value.Updates] != "" && !given.isUnread() && v.datesFilesOnly()
}

// datesFilesOnly reports whether a row's date is not that of a look at what the host had learned.
func (v *fieldValues) datesFilesOnly() bool {
	return v.isUnread() && v.lacksState() || slices.ContainsFunc(v.value(value.Candidates).Children, isUndated)
}

// keepAssumedUpstream lets that assumption outlast a copy that says nothing of the upstream.
func (v *fieldValues) keepAssumedUpstream(given *fieldValues) {
	if v.assumes(value.Upstream) && given[value.Upstream] == "" && !given.assumes(value.Upstream) {
		given.set(value.Assumed, listOfNames(append(given.names(value.Assumed), value.FieldNames[value.Upstream])))
	}
}

// wouldMisdate reports whether the stored date, beside a copy's image, would say that the host lacked a new key
// although nobody saw that. Either it was seen with one, or the date was not that of a look at what it had learned.
func (v *fieldValues) wouldMisdate(given *fieldValues, signers []string) bool {
	if v.datesFilesOnly() {
		return v.wouldLendDate(given)
	}
	image := given.names(value.Anchors)
	return image != nil && slices.ContainsFunc(v.trusted(), func(key string) bool {
		return key != OtherKey && !slices.Contains(signers, key) && !slices.Contains(image, key)
	})
}

// wasSeenLacking reports whether some dated look may have found it without a key that was published then.
func (v *fieldValues) wasSeenLacking(p *updatePlan) bool {
	seen, plain := sightingsIn(v[value.SeenBefore])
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
	for _, entry := range v.value(value.Learned).Children {
		if entry.Shape == value.Scalar {
			keys = append(keys, entry.Text)
		} else if len(entry.Children) == 1 { // A pending key has its timer too.
			keys = append(keys, entry.Children[0].Text)
		}
	}
	if keys == nil {
		return v.names(value.Anchors)
	}
	return keys
}

// keepObservation leaves a copy no date, and only those anchors that the stored image has too.
// was or image is nil if it is drawn.
func (v *fieldValues) keepObservation(given *fieldValues, was, image []string) {
	given[value.ObservedAt] = ""
	if was == nil || image == nil {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(was), func(key string) bool { return !slices.Contains(image, key) })
	switch len(shared) {
	case len(was):
		given[value.Anchors] = ""
		return
	case 0:
		shared = []string{OtherKey}
	}
	given.set(value.Anchors, listOfNames(shared))
	if v[value.Learned] == noItems { // Its anchors were what it was seen to trust.
		given.set(value.Learned, listOfNames(was))
	}
}

// keepStuckCandidate lets a copy's candidates go by the stored state's date. It adds one that is stuck if the stored
// row may be, since only a newer state could show otherwise.
func (v *fieldValues) keepStuckCandidate(given *fieldValues) {
	if given[value.Updates] == "" && !v.isUnread() || given.isFixed() || given.isUnread() {
		return
	}
	candidates := given.value(value.Candidates)
	mayBeStuck := v.isUnread() ||
		v[value.Updates] == opaqueValue && slices.ContainsFunc(v.value(value.Candidates).Children, isStuck)
	if mayBeStuck && given[value.Updates] != opaqueValue {
		given[value.Updates] = opaqueValue
		candidates = value.Node{Shape: value.Sequence, Children: []value.Node{candidateThatUpdates("automatic")}}
	}
	if candidates.Shape != value.Sequence {
		return
	}
	for i := range candidates.Children {
		own := &candidates.Children[i].Children
		*own = slices.DeleteFunc(*own,
			func(field value.Node) bool { return field.Name == value.FieldNames[value.ObservedAt] })
	}
	if mayBeStuck && !slices.ContainsFunc(candidates.Children, isStuck) && len(candidates.Children) < value.MaxItems {
		candidates.Children = append(candidates.Children, candidateThatUpdates("manual"))
	}
	given.set(value.Candidates, candidates)
}

func candidateThatUpdates(how string) value.Node {
	return value.Node{Shape: value.Mapping, Children: []value.Node{{Shape: value.Scalar,
		Name: value.FieldNames[value.Updates], Text: how}}}
}

// isStuck reports whether a candidate stands for the resolver itself, and does not follow RFC 5011.
func isStuck(candidate value.Node) bool {
	return !standsForForwarder(&candidate) && updatesBy(candidate, "manual")
}

func updatesBy(candidate value.Node, how string) bool {
	return slices.ContainsFunc(candidate.Children, func(field value.Node) bool {
		return field.Name == value.FieldNames[value.Updates] && field.Text == how
	})
}

func isUndated(candidate value.Node) bool {
	return slices.ContainsFunc(candidate.Children, func(field value.Node) bool {
		return field.Name == value.FieldNames[value.ObservedAt] && field.Shape == value.Null
	})
}

// isFixedBehindForwarder reports whether a row with fixed anchors is opaque only for an upstream that an update gives.
func (v *fieldValues) isFixedBehindForwarder(given *fieldValues) bool {
	candidates := v.value(value.Candidates).Children
	return given[value.Upstream] != "" && len(candidates) == 2 && isStuck(candidates[0]) &&
		standsForForwarder(&candidates[1])
}

func (v *fieldValues) isFixed() bool {
	updates := v.value(value.Updates).Text
	return updates == "manual" || updates == "package"
}

// hasOnlyFixedAnchors reports whether a row's anchors are fixed, whichever of its candidates it is.
func (v *fieldValues) hasOnlyFixedAnchors() bool {
	candidates := v.value(value.Candidates).Children
	return v.isFixed() || len(candidates) > 0 && !slices.ContainsFunc(candidates, func(candidate value.Node) bool {
		own := fieldsOf(candidate)
		return !own.isFixed() || standsForForwarder(&candidate)
	})
}

// isUnread reports whether a row is opaque in every way.
func (v *fieldValues) isUnread() bool {
	return v[value.Updates] == opaqueValue && v[value.Candidates] == ""
}

// value is null if the field is not given. A damaged one is reported when it is bound.
func (v *fieldValues) value(field int) (n value.Node) {
	if v[field] != "" {
		n, _ = value.DecodeCell(field, v[field])
	}
	return n
}

// names returns those in a list, or nil if it is drawn or not given.
func (v *fieldValues) names(field int) []string {
	list := v.value(field)
	if list.Shape != value.Sequence {
		return nil
	}
	names := []string{}
	for _, item := range list.Children {
		if item.Shape != value.Scalar {
			return nil
		}
		names = append(names, item.Text)
	}
	return names
}

// set takes a value that is made of parts of valid ones, and so is valid too.
func (v *fieldValues) set(field int, n value.Node) { v[field], _ = encodeValue(field, &n) }

func listOfNames(names []string) value.Node {
	list := value.Node{Shape: value.Sequence}
	for _, name := range names {
		list.Children = append(list.Children, value.Node{Shape: value.Scalar, Text: name})
	}
	return list
}
