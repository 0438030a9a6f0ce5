package facts

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// A mode says what a signal means for one way of a resolver.
type mode uint8

const (
	// silent is a program that sends none, so the signals from its address are a client's.
	silent mode = iota
	// tracking follows RFC 5011, and has the signalled keys in its state.
	tracking
	// fixed has them in its image.
	fixed
	// stuck is said to follow RFC 5011, but only ever holds the keys that it was last seen with.
	stuck
)

// A history is a resolver's looks, with what they leave open.
type history struct {
	*derivation
	mode mode
	// looks is in order. The first may have no date.
	looks []look
	// image is the last that any source gave, for a look that gives none.
	image string
	// changes holds keys that the resolver got at an unknown time.
	changes []look
	// doubt is set if the last signals may not be all that the address trusts, and lacking holds the keys in doubt.
	doubt   *event
	lacking keyset.Keys
	// stolen holds such keys as the last look lacks, and another shows that may be later.
	stolen keyset.Keys
}

func (d *derivation) history(facts []Fact, m mode) history { return d.follow(d.events(facts, m), m) }

func (d *derivation) follow(events []event, m mode) history {
	h := history{derivation: d, mode: m, looks: d.roomForLooks()}
	for _, e := range events {
		h.closeDay(midnight(e.at))
		switch {
		case e.isSignal():
			h.signal(e)
		case h.takesImage(e), h.onlyDates(e):
		case e.Field == fieldKeys && e.at != noDate && !e.isUndated():
			h.add(h.lookAt(e))
		default:
			h.addUndated(h.lookAt(e))
		}
	}
	h.closeDay(keyset.Never)
	h.doubtWavering()
	return h
}

func (h *history) last() *look {
	if len(h.looks) == 0 {
		return nil
	}
	return &h.looks[len(h.looks)-1]
}

// onlyDates reports whether an event is the date of a registered row without keys, after a look with a new key.
// That row was written without the look in mind. After any other look, it says what it would say alone.
func (h *history) onlyDates(e event) bool {
	return e.isBareDate() && h.last() != nil && h.hasNewKey(h.last().trusted) && !isFixed(h.row[value.Updates])
}

// lookAt completes a fact. Learned keys alone keep the image, and a date alone says that nothing has changed.
func (h *history) lookAt(e event) look {
	h.image = cmp.Or(e.Value, h.image)
	last := h.last()
	if last != nil && (e.Value+e.With == "" || last.anchors == h.image && last.learned == e.With) {
		l := *last
		l.event = e
		isAlone := e.isBareDate() && !isFixed(h.row[value.Updates])
		if e.Value+e.With == "" && last.isSignal() && !e.isUndated() && !isAlone { // It shows no more than that signal.
			l.Fact = last.Fact
		}
		if isAlone && l.pending == 0 && h.isItsImage(&l) { // Nobody has seen that it still lacks a key.
			return h.newLook(e, l.anchors, "")
		}
		return l
	}
	return h.newLook(e, h.image, e.With)
}

// takesImage reports whether an event only speaks of the image under a state that was seen before.
// A copy without that state can take keys out of the image, but shows none to be trusted.
func (h *history) takesImage(e event) bool {
	last := h.last()
	if last != nil && last.Source == Configuration && last.Field == fieldKeys && e.Field == fieldImage && !last.drawn {
		*last = h.newLook(last.event, last.anchors, h.asLearned(last.trusted, 0, 0)) // It made its state of that image.
	}
	hasState := last != nil && last.learned != "" && last.learned != value.NoItems
	switch {
	case h.mode != tracking && last != nil && last.Source == Signal && last.Field == fieldKeys && e.Field == fieldImage:
	case !hasState || e.With != "":
		return false
	case e.Source == Configuration:
		was, plain := h.anchors(last.anchors)
		if is, alsoPlain := h.anchors(e.Value); plain && alsoPlain && e.Value != "" && was&^is != 0 {
			*last = h.newLook(last.event, h.asAnchors(h.orOther(was&is)), last.learned)
		}
		if h.isReplaced(last.Fact, e.Fact) {
			return false
		}
	case e.Source == Operator && e.isUndated(), e.Source == Signal:
		*last = h.newLook(last.event, e.Value, last.learned)
	default:
		return false
	}
	h.image = cmp.Or(e.Value, h.image)
	h.changes = slices.DeleteFunc(h.changes, func(change look) bool { return change.Field == fieldImage })
	return true
}

func (h *history) signal(e event) {
	if last := h.last(); last != nil && last.Fact == e.Fact && last.whole && h.modeAt(last.at) == h.modeAt(e.at) {
		l := *last
		l.at = e.at
		h.add(l)
		return
	}
	held, _ := h.anchors(e.Value)
	if h.hasNewKey(held) && h.mayHaveBeenSilent(e.at) { // That may be a client's.
		return
	}
	if h.ofPlan(held) == 0 { // That may be another resolver at the address, so it is no look at this one.
		h.doubt, h.lacking = new(e), ^keyset.Keys(0)
		return
	}
	l := look{event: e, anchors: e.Value, trusted: held, whole: true}
	if h.modeAt(e.at) == tracking {
		l.anchors, l.learned = h.image, h.asLearned(held, 0, 0)
		l.accepted = held
	}
	h.add(l)
}

// add appends a dated look. Looks stay in order, with one for each moment: of two that may be of the same moment, the
// worse stands. Equal looks in a row are one span, of which the first and the last are kept.
func (h *history) add(l look) {
	if h.doubt != nil && midnight(l.at) > h.doubt.at {
		h.doubt, h.lacking = nil, 0
	}
	h.changes = slices.DeleteFunc(h.changes, func(change look) bool {
		return change.Field == fieldImage || change.trusted == l.trusted
	})
	if last := h.last(); last != nil && last.Field == fieldImage {
		h.looks = h.looks[:0]
	}
	// A look that is dated at midnight may be from any time of that day.
	if last := h.last(); last == nil || last.at < midnight(l.at) {
		h.stolen = 0
	}
	shown := l.trusted
	for _, earlier := range slices.Backward(h.looks) {
		if earlier.at < midnight(l.at) {
			break
		}
		if earlier.at == l.at || earlier.at == midnight(l.at) {
			shown |= earlier.trusted
		}
		if at := l.at; earlier.at == at || earlier.at == midnight(at) && h.lacks(&earlier, &l) {
			l = h.worse(earlier, l)
			l.at = at
		}
	}
	h.stolen = (h.stolen | shown&h.plan.Stolen) &^ l.trusted
	n := len(h.looks)
	if n > 0 && h.looks[n-1].at == l.at ||
		n > 1 && l.repeats(&h.looks[n-1]) && l.repeats(&h.looks[n-2]) && h.looks[n-1].at != midnight(l.at) {
		n--
	}
	h.looks = append(h.looks[:n], l)
}

// closeDay leaves out a look inside a span that was kept only because more of its day could follow.
func (h *history) closeDay(today int64) {
	if n := len(h.looks); n > 2 && h.looks[n-2].at < today &&
		h.looks[n-1].repeats(&h.looks[n-2]) && h.looks[n-1].repeats(&h.looks[n-3]) {
		h.looks = slices.Delete(h.looks, n-2, n-1)
	}
}

// addUndated takes keys without a date. Before any dated look they stand for the plan's start. Otherwise the
// resolver got them at some time between that look and their saving.
func (h *history) addUndated(l look) {
	last := h.last()
	if last == nil || last.at == noDate || last.Field == fieldImage {
		if l.Source == Files && l.isUndated() {
			h.changes = append(h.changes[:0], l) // A look that is entered later may still be the older one.
		}
		if l.Source != Configuration || l.isUndated() || l.written == value.Default {
			l.at = noDate
		}
		h.looks = append(h.looks[:0], l)
		return
	}
	// Only the latest copy can speak for a key that was gained, but any of them for one that was lost.
	for i, earlier := range h.changes {
		if earlier.Turn != l.Turn || earlier.at != l.at {
			h.changes[i] = h.holding(earlier, earlier.trusted&last.trusted)
		}
	}
	h.changes = slices.DeleteFunc(h.changes, func(earlier look) bool {
		return earlier.Field == fieldImage || earlier.trusted == last.trusted
	})
	l.at = last.at
	switch {
	case !l.drawn && !last.drawn && l.trusted == last.trusted:
	case l.Field == fieldKeys && !l.drawn && h.hasNewKey(last.trusted) && !h.hasNewKey(l.trusted):
		l.at++ // It has fallen back, and the worse stands.
		h.looks = append(h.looks, l)
	default:
		h.changes = append(h.changes, l)
	}
}

// doubtWavering doubts a key that an address signalled, lacked, and has signalled again for less than a hold-down.
// Several resolvers may share the address, or one may keep losing its state.
func (h *history) doubtWavering() {
	last := h.last()
	if last == nil || last.Source != Signal || h.doubt != nil {
		return
	}
	var had, dropped keyset.Keys
	for i := range h.looks {
		if l := &h.looks[i]; l.Source == Signal {
			if l.at > last.at-rfc5011.HoldDown {
				h.lacking |= dropped & l.trusted
			}
			had |= h.ofPlan(l.trusted)
			dropped = had &^ l.trusted
		}
	}
	if h.lacking != 0 {
		h.doubt = &last.event
	}
}

// with returns the looks, and one more at a second after the last that is no later than some moment.
func (h *history) with(l look, after int64) []look {
	i := len(h.looks)
	for i > 0 && h.looks[i-1].at > after {
		i--
	}
	if i == 0 || h.looks[i-1].at == noDate || i < len(h.looks) && h.looks[i].at == h.looks[i-1].at+1 {
		return h.looks
	}
	l.at = h.looks[i-1].at + 1
	return slices.Insert(slices.Clone(h.looks), i, l)
}

// endingWith returns the looks with another in the place of the last, or after it.
func (h *history) endingWith(l look) []look {
	looks := slices.Clone(h.looks)
	if last := h.last(); last != nil && last.at >= l.at {
		l.at, looks = last.at, looks[:len(looks)-1]
	}
	return append(looks, l)
}

// alternatives returns what the looks would be if each thing that they leave open were so.
func (h *history) alternatives() (all [][]look) {
	for _, change := range h.changes {
		all = append(all, h.with(change, change.at), h.with(change, max(change.at, change.until())))
		// If one key has replaced another, the resolver may have had both for a time.
		if last := h.last(); h.lacks(&change, last) && h.lacks(last, &change) {
			all = append(all, h.with(h.holding(change, change.trusted|last.trusted), change.at))
		}
	}
	if last := h.last(); h.stolen != 0 && !last.drawn {
		all = append(all, h.endingWith(h.holding(*last, last.trusted|h.stolen)))
	}
	if h.doubt != nil {
		l := look{}
		if last := h.last(); last != nil {
			l = *last
		}
		l.event = *h.doubt
		all = append(all, h.endingWith(h.holding(l, l.trusted&^h.lacking)))
	}
	return all
}

// write puts some looks into the fields of a row. The last is the row's own, and seen_before has the others.
func (h *history) write(looks []look, row *value.Row) {
	clearLook(row)
	entries, count := make([]byte, 0, 256), 0
	for i := range h.facts {
		if f := &h.facts[i]; f.Field == value.SeenBefore {
			items, _ := value.Split(nil, value.OpList, f.Value)
			entries, count = value.AppendParts(entries, items...), count+len(items)
		}
	}
	for i := range looks {
		l := &looks[i]
		at, anchors := h.storedDate(l), l.anchors
		if h.mode == stuck && l.accepted != 0 {
			anchors = h.asAnchors(l.accepted)
		}
		if i == len(looks)-1 {
			row[value.ObservedAt], row[value.Anchors] = at, anchors
			row[value.Learned] = l.learned
			break
		}
		fields := []string{at, anchors, "", l.learned}
		if l.learned == "" {
			fields = fields[:value.SightingLearned]
		}
		entries, count = value.AppendParts(value.AppendHead(entries, value.OpRecord, len(fields)), fields...), count+1
	}
	if count > 0 {
		row[value.SeenBefore] = string(value.AppendHead(make([]byte, 0, 8), value.OpList, count)) + string(entries)
	}
}
