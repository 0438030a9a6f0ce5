package population

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// An updatePlan is what an update needs to know of the plan: its start in seconds since 1970, and the default anchors.
type updatePlan struct {
	start    int64
	signers  []string
	timeline *keyset.Timeline

	isFixedProgram func(software string) bool
}

// publishedAt returns the keys that are published and not revoked at an observation, or ever if its date is drawn.
func (p *updatePlan) publishedAt(s sighting) []string {
	sets := p.timeline.Sets
	if at, dated := s.date(p.start); dated {
		sets = sets[p.timeline.SetAt(max(at, 0)):][:1]
	}
	var published keyset.Keys
	for i := range sets {
		published |= sets[i].Published
	}
	return p.timeline.Names(published)
}

// lastSigning returns the last key set that any of some keys signs, or -1.
func (p *updatePlan) lastSigning(names []string) int {
	keys := p.timeline.Named(names...)
	for i := len(p.timeline.Sets) - 1; i >= 0; i-- {
		if set := &p.timeline.Sets[i]; set.Signers&^set.Revoked&keys != 0 {
			return i
		}
	}
	return -1
}

// updatedBy returns the row with the fields that another gives, and which of its fields that changed.
//
// No series of imported rows may make a host better than its dated looks and its latest copy show, and nothing that
// was seen may be dropped. Only a row of the operator's own, or a copy that is dated no later, corrects a look.
func (r row) updatedBy(update row, p *updatePlan) (updated row, differing fieldSet, err *fault.Error) {
	was, given := r.byField(), update.byField()
	if update.unanswered {
		given[value.Updates] = "" // The stored row has the answer.
	}
	if was.mayBeUnanswered() && given[value.Software] != "" && given[value.Updates] == "" &&
		!given.assumes(value.Updates) {
		return r, 0, fault.BadInputf("%s is opaque, and its software alone does not say whether it still is",
			input.Quote(r.id)).WithFix("give `updates` too: automatic for the program's own way, or opaque")
	}
	logged := given.takeLoggedLooks()
	open := cmp.Or(was.takeParkedChange(), was.openChange())
	signalled := given.takeMark(SignalMark)
	if !signalled && given.sighting() != (sighting{}) {
		was.takeMark(SignalMark)
	}
	stored := was
	switch {
	case signalled:
		logged = was.limitSignal(&given, logged, p)
	case was.disownsSignals(&given, p):
		was.doubtKeys(&given)
	}
	was.keepHoldDown(&given)
	kept := was
	kept.yieldDefaults(&given)
	var changed, parked sighting // Keys that it has got at an unknown time. The second are for a row that is unread.
	isCopy := false
	switch {
	case given.lacksState():
		changed = kept.limitCopy(&given, p)
		parked = open
		isCopy = true
	case given.isUndatedCopy():
		changed = kept.limitUndatedCopy(&given, p)
		isCopy = true
	case given.sighting() != sighting{}:
	case given[value.Updates] != "" || given[value.Candidates] != "":
		changed = open // How it updates does not say when its keys changed.
	default:
		parked = open
	}
	is := kept.with(&given)
	if signalled {
		is.keepAssumed(&was)
	}
	is.dropAnsweredAssumptions(&was)
	seen := is[value.SeenBefore]
	if given[value.SeenBefore] == "" {
		seen, err = sightingsAfter(&was, &is, slices.Concat(was.regainedBy(&given, &is, open), logged), p.start)
		if given[value.ObservedAt] != "" && !given.lacksState() && is.datesFilesOnly() {
			seen = withSighting(seen, is.sighting()) // Nothing else would show that this was a look.
		}
	}
	switch {
	case given[value.Candidates] != "" || kept[value.Candidates] == "" || err != nil:
	case given[value.Updates] != "":
		if given[value.Anchors] == "" && given[value.Learned] == "" {
			is.keepLearned()
		}
		is[value.Candidates] = "" // They say in what way it is opaque, and a row without any knows of none.
	default:
		is[value.Candidates], err = (&rowUpdate{&was, &given, logged, seen, p.start}).candidates()
	}
	said := is[value.SeenBefore]
	is[value.SeenBefore] = seen
	var lost sighting
	if isCopy && is[value.ObservedAt] == was[value.ObservedAt] && is.openChange() == (sighting{}) {
		lost = was.lossHiddenBy(cmp.Or(changed, is.sighting()), open)
	}
	is.mayHaveChanged(lost)
	is.mayHaveChanged(changed)
	if is.isUnread() && is[value.ObservedAt] == was[value.ObservedAt] {
		is.parkChange(cmp.Or(changed, parked, lost))
	}
	differing = is.differingFrom(&stored)
	if joined := signalled && given[value.ObservedAt] == ""; said == was[value.SeenBefore] && !joined {
		differing &^= 1 << value.SeenBefore // The new look's fields tell of that.
	}
	if signalled && given[value.ObservedAt] != "" && differing != 0 {
		is.markSignalled()
	}
	if !slices.Contains([]string{DefaultGroup, SignalGroup, r.group}, update.group) {
		r.group = update.group
		differing |= groupBit
	}
	r.cells, r.origin = is.encode(), update.origin
	return r, differing, err
}

// dropAnsweredAssumptions restores a stored row's list if an importer only had to assume what that row answers.
// The new list stays if nothing else shows that the host's files were not understood.
func (v *fieldValues) dropAnsweredAssumptions(was *fieldValues) {
	if v[value.Assumed] == was[value.Assumed] {
		return
	}
	unchanged := *v
	unchanged[value.Assumed] = was[value.Assumed]
	showsUnread := v.hasUnreadFiles() && !unchanged.hasUnreadFiles()
	if !showsUnread && slices.Equal(assumedIn(v.encode()), assumedIn(unchanged.encode())) {
		*v = unchanged
	}
}

func (v *fieldValues) differingFrom(other *fieldValues) (fields fieldSet) {
	for f := range v {
		if v[f] != other[f] {
			fields |= 1 << f
		}
	}
	return fields
}

// keepHoldDown is for an answer that a source follows RFC 5011. That does not tell whether a hold-down was running
// when it signalled, so if one may have been, the answer only chooses among the candidates.
func (v *fieldValues) keepHoldDown(given *fieldValues) {
	is := v.with(given)
	if given.value(value.Updates).Text != "automatic" || given.sighting() != (sighting{}) || given.lacksState() ||
		given[value.Candidates] != "" || v[value.Learned] != noItems || !MayTrack(is.value(value.Software).Text) {
		return
	}
	candidates := v.value(value.Candidates)
	disagrees := func(candidate value.Node) bool { return !updatesBy(candidate, "automatic") }
	candidates.Children = slices.DeleteFunc(candidates.Children, disagrees)
	isPending := func(candidate value.Node) bool {
		own := fieldsOf(candidate)
		return own[value.ObservedAt] == "" && own.sighting().hasTimer()
	}
	if candidates.Shape == value.Sequence && slices.ContainsFunc(candidates.Children, isPending) {
		v.set(value.Candidates, candidates)
		given[value.Updates] = ""
	}
}

// keepLearned is for a row that has become automatic, and whose anchors stood for all that it trusts, as a signal's do.
// If a candidate tells which of them it has only learned, they must not pass for its image.
func (v *fieldValues) keepLearned() {
	if v[value.Learned] != noItems || !MayTrack(v.value(value.Software).Text) {
		return
	}
	for _, candidate := range v.value(value.Candidates).Children {
		own := fieldsOf(candidate)
		agrees := own[value.Updates] == v[value.Updates] && own[value.Learned] != "" && own[value.ObservedAt] == ""
		if agrees && slices.Equal(own.trusted(), v.names(value.Anchors)) {
			v[value.Anchors], v[value.Learned] = own[value.Anchors], own[value.Learned]
			return
		}
	}
}

// MayTrack reports whether some software may follow RFC 5011. Only a built-in profile is known not to.
func MayTrack(software string) bool {
	p, builtIn := profile.Builtin(strings.ToLower(software))
	return !builtIn || p.TracksKeys
}

// fieldsOf returns a candidate's own values.
func fieldsOf(candidate value.Node) (own fieldValues) {
	for _, field := range candidate.Children {
		if f := slices.Index(value.FieldNames, field.Name); f >= 0 {
			own.set(f, field)
		}
	}
	return own
}

// mayBeUnanswered reports whether a stored row is like one that left its software blank.
// That is stored in the same way as one that was said to be opaque.
func (v *fieldValues) mayBeUnanswered() bool {
	return v[value.Updates] == opaqueValue && v[value.Software] == "" && v[value.Candidates] == ""
}

func (v *fieldValues) assumes(field int) bool {
	return v[value.Assumed] != "" && slices.Contains(assumedIn(v.encode()), value.FieldNames[field])
}

// with returns the values after some have been replaced.
func (v *fieldValues) with(given *fieldValues) fieldValues {
	is := *v
	if given.isWholeLook() {
		is[value.Learned] = "" // A new look that found nothing learned must not lend its date to an old one that did.
	}
	for f, value := range given {
		is[f] = cmp.Or(value, is[f])
	}
	return is
}

func (v *fieldValues) isWholeLook() bool { return v[value.ObservedAt] != "" && v[value.Anchors] != "" }

// A rowUpdate is what a row's candidates need to know of its update.
type rowUpdate struct {
	was, given *fieldValues
	logged     []sighting
	// seen is the row's own seen_before afterwards.
	seen  string
	start int64
}

// candidates returns the row's, without their own values for what the update now says of all.
func (u *rowUpdate) candidates() (string, *fault.Error) {
	candidates, err := value.DecodeCell(value.Candidates, u.was[value.Candidates])
	if err == nil {
		err = u.apply(&candidates)
	}
	if err != nil {
		return "", fault.From(err)
	}
	return encodeValue(value.Candidates, &candidates)
}

// apply takes a candidate, or a list or a mix of them.
func (u *rowUpdate) apply(n *value.Node) error {
	isField := func(child value.Node) bool { return slices.Contains(value.FieldNames, child.Name) }
	if n.Shape != value.Mapping || !slices.ContainsFunc(n.Children, isField) {
		for i := range n.Children {
			if err := u.apply(&n.Children[i]); err != nil {
				return err
			}
		}
		return nil
	}
	if standsForForwarder(n) {
		return nil // The row's fields say nothing of that.
	}
	own, given := *u.was, u.given
	own[value.Candidates] = noItems // What the others are says nothing of this one's observation.
	for i := range n.Children {
		child := &n.Children[i]
		f := slices.Index(value.FieldNames, child.Name)
		value, err := encodeValue(f, child)
		if err != nil {
			return err
		}
		own[f] = value
	}
	is := own.with(given)
	n.Children = slices.DeleteFunc(n.Children, func(child value.Node) bool {
		f := slices.Index(value.FieldNames, child.Name)
		return given[f] != "" || f == value.Learned && given.isWholeLook() || f == value.SeenBefore
	})
	if given[value.SeenBefore] != "" {
		return nil
	}
	seen, refusal := sightingsAfter(&own, &is, u.logged, u.start)
	if refusal != nil {
		return refusal
	}
	if seen == u.seen {
		return nil
	}
	list, err := value.DecodeCell(value.SeenBefore, cmp.Or(seen, noItems))
	n.Children = append(n.Children, list)
	return err
}

func standsForForwarder(candidate *value.Node) bool {
	isUpstream := func(name value.Node) bool { return name.Text == value.FieldNames[value.Upstream] }
	return slices.ContainsFunc(candidate.Children, func(field value.Node) bool {
		return field.Name == value.FieldNames[value.Assumed] && slices.ContainsFunc(field.Children, isUpstream)
	})
}

// noItems is how an empty list is stored.
const noItems = string(rune(value.OpList)) + "\x00"

// encodeValue returns how a field's value is stored, which is nothing for null.
func encodeValue(field int, n *value.Node) (string, *fault.Error) {
	e := value.NewEncoder()
	err := e.Cell(field, n)
	return row{cells: string(e.Out)}.byField()[field], err
}

// yieldDefaults lets a whole look, or a copy without its state, put an assumption in the place of a stored default.
// That was true of the old files, and would otherwise pass for the answer that the new ones lack.
func (v *fieldValues) yieldDefaults(given *fieldValues) {
	if !given.isWholeLook() && !given.lacksState() {
		return
	}
	assumed := assumedIn(given.encode())
	isLearned := func(key string) bool { return !slices.Contains(given.names(value.Anchors), key) }
	if slices.ContainsFunc(given.trusted(), isLearned) && v[value.Learned] == "" && given.assumes(value.Updates) &&
		v.hasOnlyFixedAnchors() {
		v[value.Updates], v[value.Candidates] = "", "" // A state shows that they are no longer fixed.
	}
	for _, a := range assumptions {
		answered := a.field == value.Updates && v.keepsStateAgainst(given)
		if a.hopeful && slices.Contains(assumed, a.name) && a.isDefault(v[a.field]) && !answered {
			v[a.field] = ""
		}
	}
}
