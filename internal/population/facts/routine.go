package facts

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/population/value"
)

// A change of a resolver is routine if it only adds observations, gives other labels, and repeats what is in effect.
// The lists below name what an importer can observe. A field that they lack is somebody's word, whoever wrote the row.
const (
	seenInFiles value.FieldSet = 1<<value.Software | 1<<value.Validation | 1<<value.Updates | 1<<value.Anchors |
		1<<value.AnchorForm | 1<<value.EDNS | 1<<value.MaxTTL | 1<<value.MaxReply | 1<<value.Upstream |
		1<<value.ForwardFirst | 1<<value.Forwarding | 1<<value.Assumed
	seenInTraffic value.FieldSet = 1<<value.TCP | 1<<value.EDNS | 1<<value.Site | 1<<value.MaxTTL | 1<<value.MTU |
		1<<value.Restarts | 1<<value.Assumed
	// labels weigh or name a resolver, and change nothing that it or its clients do. A group chooses caches.
	labels value.FieldSet = 1<<value.Users | 1<<value.Owner
)

// GroupBit stands for the group, beside the fields.
const GroupBit value.FieldSet = 1 << value.FieldCount

// FleetPrefix begins the groups that an import of traffic makes of sources which fetch the keys in step.
const FleetPrefix = "fleet-"

// A sorting is the memory that one resolver after another is classed in.
type sorting struct{ before, after, observed, stated []Fact }

var sortings = sync.Pool{New: func() any { return new(sorting) }}

// NotRoutine returns the fields in which a record differs from an earlier one by more than routine changes.
func (w *World) NotRoutine(was, is Record) (fields value.FieldSet) {
	room := sortings.Get().(*sorting)
	defer sortings.Put(room)
	was.Facts = was.Facts.withoutHandedOver(is.Facts)
	before, after := w.standing(room.before[:0], was), w.standing(room.after[:0], is)
	room.before, room.after = before, after
	replaced := was.Registered != nil && is.Registered != nil && *was.Registered != *is.Registered
	for _, f := range before {
		mayGo := replaced && f.Turn == turnRegistered
		if f.beyond(after) && (!mayGo || !w.isRenewed(&f, after)) {
			fields |= f.bit()
		}
	}
	observed, stated := room.observed[:0], room.stated[:0]
	for _, f := range after {
		switch {
		case f.bit() == 0 || !f.beyond(before):
		case f.isObserved(after, w.markedDates(&f, was, is)):
			observed = append(observed, f)
		default:
			stated = append(stated, f)
		}
	}
	room.observed, room.stated = observed, stated
	if fields != 0 || len(stated) == 0 && !replaced {
		return fields
	}

	// What was stated must have been in effect, and for all time: the observations alone must give the same row.
	for i := range observed {
		observed[i].Turn = 0
	}
	fields = w.differing(new(w.Derive(was.with(observed))), new(w.Derive(is)))
	if replaced && !slices.ContainsFunc(stated, func(f Fact) bool { return f.isLook() }) {
		for _, f := range lookFields { // These still have the looks that were renewed.
			fields &^= 1 << f
		}
	}
	inEffect := sync.OnceValue(func() *Derived { return new(w.Derive(was)) })
	for _, f := range stated {
		known := func(other Fact) bool { return other.Field == f.Field && other.Value == f.Value }
		if f.Field < value.FieldCount && f.Field != value.Assumed && !slices.ContainsFunc(before, known) &&
			!w.spellsAlike(inEffect(), int(f.Field), f.Value) {
			fields |= f.bit()
		}
	}
	return fields
}

// withoutHandedOver leaves out the signals that a prefix has since given up to their senders' new rows. Unlike a
// retraction, that leaves it a note that they were sent.
func (s Set) withoutHandedOver(later Set) Set {
	if !s.hasSenders() {
		return s
	}
	notes := func(all Set, sender string) Set {
		return slices.DeleteFunc(slices.Clone(all.From(sender)), func(f Fact) bool {
			return f.Field != fieldGroup || f.Retracted
		})
	}
	return slices.DeleteFunc(slices.Clone(s), func(f Fact) bool {
		if f.Sender == "" || !f.isSignal() || f.Retracted {
			return false
		}
		had, has := notes(s, f.Sender), notes(later, f.Sender)
		isNew := func(note Fact) bool { return new(note).beyond(had) && !note.beyond(has) }
		return !slices.ContainsFunc(Set{f}.WithoutKeys(), func(note Fact) bool { return !isNew(note) })
	})
}

// bit returns the field that a fact gives a value for, or nothing for a label and for a fact about the row.
func (f *Fact) bit() value.FieldSet {
	switch {
	case f.isRemark(), f.Field == fieldGroup && f.Value == "":
		return 0
	case f.Field == fieldGroup:
		return GroupBit
	case f.isLook() && f.With != "":
		return 1 << value.Learned
	case f.isLook():
		return 1 << value.Anchors
	case f.Field == fieldTraffic:
		return 1 << value.Source
	}
	return 1 << f.setting() &^ labels
}

func (f *Fact) isCopied() bool { return f.Source == Files || f.Source == Configuration }

func (f *Fact) isDated() bool { return f.Dates != "" && !f.isUndated() }

// beyond reports whether a fact says anything that some others do not, and takes from it the dates that they have.
func (f *Fact) beyond(others []Fact) bool {
	for i := range others {
		switch o := &others[i]; {
		case o.Field != f.Field || o.Source != f.Source || o.Value != f.Value || o.With != f.With:
		case f.isDated() && o.isDated():
			if f.Dates.within(o.Dates) {
				return false
			}
			f.Dates = f.Dates.without(o.Dates)
		case o.Turn == f.Turn && o.Dates == f.Dates && o.written == f.written:
			return false
		}
	}
	return true
}

// markedDates returns those of the rows that have just given a record one of its facts, and that say what was stated.
// An earlier release's importer did not say that, nor does a row by hand. No row says it for another.
func (w *World) markedDates(f *Fact, was, is Record) (marked Dates) {
	if own := is.Registered; f.Turn == turnRegistered && own.Row[value.Stated] != "" {
		return on(w.dateOfLook(own.Row[value.ObservedAt], own.Row[value.Learned]))
	}
	for _, mark := range is.Facts {
		if mark.Field != fieldStated || !mark.isDated() || mark.Retracted {
			continue
		}
		if i, known := was.Facts.find(&mark); known {
			mark.Dates = mark.Dates.without(was.Facts[i].Dates)
		}
		given := *f
		given.Row, given.Sender = mark.Row, mark.Sender
		if i, found := is.Facts.find(&given); found {
			marked = marked.with(mark.Dates.sharedWith(is.Facts[i].Dates))
		}
		given.Row |= cited
		if _, found := is.Facts.find(&given); found {
			marked = marked.with(mark.Dates)
		}
	}
	return marked
}

// isObserved reports whether one of a resolver's facts is dated, and is something that its source can see. On a date
// that is not marked, only the keys count. It errs towards false, which costs a reason and never opens the gate.
func (f *Fact) isObserved(all []Fact, marked Dates) bool {
	states := func(mark Fact) bool {
		if mark.Field != fieldStated || mark.Source != f.Source {
			return false
		}
		stated := StatedFields(&value.Row{value.Stated: mark.Value}) & f.givenBy()
		// The looks in seen_before have other dates than their row.
		return stated&(1<<value.SeenBefore) != 0 || stated != 0 && mark.Dates.sharedWith(f.Dates) != ""
	}
	// Captures give TCP its own days, before that of the row.
	isMarked := f.Dates.within(marked) ||
		f.Source == Signal && f.setting() == value.TCP && f.Dates.Last() <= marked.Last()
	switch {
	case !f.isDated() || f.With == wasSet || slices.ContainsFunc(all, states):
		return false
	case f.Field == fieldKeys, f.Field == fieldTraffic:
		return true
	case !isMarked:
		return f.isLook() && f.Source != Signal
	case f.isCopied():
		return f.Field == fieldOwnTCP || f.bit()&seenInFiles != 0
	}
	isCaptured := f.Source == Signal && slices.ContainsFunc(all, func(o Fact) bool { return o.Field == fieldTraffic })
	isFleet := f.Field == fieldGroup && strings.HasPrefix(f.Value, FleetPrefix)
	return isCaptured && (isFleet || f.bit()&seenInTraffic != 0)
}

// givenBy returns the cells of a row from which a fact may have been read.
func (f *Fact) givenBy() value.FieldSet {
	switch {
	case f.Field == fieldTCPDoubt:
		return 1 << value.Assumed
	case f.isSignal(): // Stated anchors are a fact of their own beside it.
		return 1<<value.Learned | 1<<value.SeenBefore
	case f.isLook():
		return 1<<value.Anchors | 1<<value.Learned | 1<<value.SeenBefore
	case f.Value == "": // It had to be assumed.
		return f.bit() | 1<<value.Assumed
	case f.Field == value.Updates:
		return 1<<value.Updates | 1<<value.Candidates
	}
	return f.bit()
}

// isRenewed reports whether nothing is lost with a fact of a registered row that a newer row replaces: it gave the
// default, a later date repeats it, or it is a look that lacked no key and a later one follows.
func (w *World) isRenewed(f *Fact, after []Fact) bool {
	if f.Field < value.FieldCount && f.Value == commonDefaults[int(f.Field)] {
		return true
	}
	seen := w.newLook(event{}, f.Value, f.With)
	isSound := f.isLook() && !seen.drawn && w.newerThan(seen.trusted, max(f.Dates.Last(), w.start)) == 0
	return slices.ContainsFunc(after, func(o Fact) bool {
		repeats := o.Field == f.Field && o.Value == f.Value && o.With == f.With && !f.isLook()
		return o.isDated() && o.Dates.Last() > f.Dates.Last() && (repeats || isSound && o.isLook())
	})
}

// differing compares two rows of a resolver by what they mean.
func (w *World) differing(a, b *Derived) (fields value.FieldSet) {
	for f, stored := range b.Row {
		if !w.spellsAlike(a, f, stored) {
			fields |= 1 << f
		}
	}
	if (AssumedIn(&a.Row)^AssumedIn(&b.Row))&^(AssumedUsers|AssumedVolume) == 0 {
		fields &^= 1 << value.Assumed
	}
	if a.Group != b.Group {
		fields |= GroupBit
	}
	return fields &^ (labels | value.Provenance)
}

// spellsAlike reports whether a row has a value for a field, if only as its default.
func (w *World) spellsAlike(row *Derived, field int, stored string) bool {
	own := row.Row[field]
	if own == stored {
		return true
	}
	d := derivation{World: w, row: row.Row}
	return !d.differ(&Fact{Field: uint8(field), Value: cmp.Or(own, value.Default)},
		&Fact{Field: uint8(field), Value: cmp.Or(stored, value.Default)})
}
