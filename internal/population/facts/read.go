package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// The groups of resolvers for which nobody has named one. No importer moves a resolver into either.
const (
	DefaultGroup = "inventory"
	SignalGroup  = "signals"
)

// A Row is one line of an inventory.
type Row struct {
	value.Row
	Group string
	// Unanswered is set if the row is opaque only because it left its software blank.
	Unanswered bool
	// Partial is set if an empty cell says nothing, as in an update. Otherwise it is the default.
	Partial bool
	// Grouped is set if the row names its group.
	Grouped bool
	// Sender is set for a signal that goes to the prefix of its address.
	Sender string
}

// A rowReader collects the facts of one row. Those without a date have no Dates yet.
type rowReader struct {
	*World
	row    *value.Row
	source Source
	dates  Dates
	facts  []Fact
}

// read appends a row's facts.
func (w *World) read(facts []Fact, row *Row) []Fact {
	r := rowReader{World: w, row: &row.Row, facts: facts}
	isTraffic := row.Row[value.Source] == trafficSource
	if isTraffic {
		r.source = Signal
	} else if in := value.CursorAt(row.Row[value.Source]); value.Op(in.Byte()) == value.OpNumber {
		r.source = Source(in.Small(int(sources) - 1))
	} else {
		r.readFormat2(!row.Partial)
	}
	r.dates = on(w.dateOfLook(r.row[value.ObservedAt], r.row[value.Learned]))
	if isTraffic {
		r.traffic()
	}
	isUsual := row.Group == DefaultGroup || row.Group == SignalGroup || isTraffic && row.Group == Traffic
	if !isUsual || row.Grouped && r.source == Operator {
		r.add(fieldGroup, row.Group, "")
	}
	for f, stored := range r.row {
		if stored != "" && (f != value.Updates || !row.Unanswered) {
			r.setting(uint8(f), stored)
		}
	}
	if AssumedIn(r.row)&AssumedNoTCP != 0 {
		r.add(fieldTCPDoubt, tcpBlocked, "")
	}
	if isTraffic {
		r.qualifyTraffic()
	}
	r.looks()
	r.assumptions()
	if len(r.facts) == len(facts) {
		r.add(fieldGroup, "", "")
	}
	if row.Unanswered {
		r.facts = append(r.facts, Fact{Field: value.Software})
	}
	if AssumedIn(r.row)&AssumedUsers != 0 {
		r.facts = append(r.facts, Fact{Field: value.Users})
	}
	for i := len(facts); i < len(r.facts); i++ {
		r.facts[i].Sender = row.Sender
	}
	return r.facts
}

// onlyDatesSettings reports whether a fact of a row is a look that nobody may have taken: the row gives no keys, and
// other things that its date may be for.
func (row *Row) onlyDatesSettings(look *Fact, facts []Fact) bool {
	isSetting := func(f Fact) bool { return !f.isLook() && !f.isTimeless() }
	return row.Partial && look.Field == fieldKeys && look.Source == Operator && look.Value == "" && look.With == "" &&
		row.Row[value.SeenBefore] == "" && !mayGiveLooks(row.Row[value.Candidates]) &&
		slices.ContainsFunc(facts, isSetting)
}

// dateOfLook returns noDate for a look that has none. A hold-down cannot have been seen before it began.
func (w *World) dateOfLook(observedAt, learned string) int64 {
	at, timer := w.date(observedAt), w.state(learned).timer
	if at == noDate && (observedAt != "" || timer <= w.start) {
		return noDate
	}
	return max(at, timer)
}

func (r *rowReader) add(field uint8, stored, with string) {
	r.facts = append(r.facts, Fact{Field: field, Source: r.source, Value: stored, With: with, Dates: r.dates})
}

func (r *rowReader) isCopy() bool { return r.source == Files || r.source == Configuration }

func (r *rowReader) setting(field uint8, stored string) {
	switch field {
	case value.Source, value.Assumed, value.Anchors, value.Learned, value.ObservedAt, value.SeenBefore:
	case value.Stated:
		r.add(fieldStated, stored, "")
	case value.Updates:
		if r.source != Signal || !showsNoUpdates(r.row) {
			r.add(field, stored, r.row[value.Candidates])
		}
	case value.Candidates:
		if r.row[value.Updates] == "" {
			r.add(value.Updates, opaque, stored)
		}
	case value.Users:
		if AssumedIn(r.row)&AssumedVolume != 0 {
			r.add(field, stored, byVolume)
		} else {
			r.add(field, stored, "")
		}
	case value.Software: // Only the table of an import of signals speaks of one source.
		isSet := r.row[value.Source] == trafficSource || listedIn(r.row[value.Assumed])&assumedSoftware != 0
		if r.source == Signal && isSet {
			r.add(field, stored, wasSet)
		} else {
			r.add(field, stored, "")
		}
	case value.TCP:
		if stored == tcpOff {
			r.add(fieldOwnTCP, tcpOff, "")
			return
		}
		r.add(fieldOwnTCP, tcpOn, "")
		if stored != tcpOn || !r.isCopy() {
			r.add(field, stored, "")
		}
	default:
		r.add(field, stored, "")
	}
}

// showsNoUpdates reports whether the row of a signal is opaque only because no signal shows how a resolver updates.
func showsNoUpdates(row *value.Row) bool {
	return row[value.Updates] == opaque && row[value.Candidates] == ""
}

// assumptions adds what the source could not see. A copy's list replaces the last one even if it is empty.
func (r *rowReader) assumptions() {
	names := AssumedIn(r.row) &^ AssumedNoTCP
	if r.row[value.Source] == trafficSource {
		names &^= AssumedLearned | AssumedPath
	}
	if names&AssumedUpdates != 0 {
		r.add(value.Updates, "", "")
	}
	if names&AssumedUpstream != 0 {
		r.add(value.Upstream, "", "")
	}
	if r.isCopy() || r.source == Operator && r.row[value.Assumed] != "" || names&(AssumedLearned|AssumedDropIns) != 0 {
		r.add(value.Assumed, names.stored(), "")
	}
}

// looks adds the row's own look at the keys, and those of its seen_before.
func (r *rowReader) looks() {
	at, anchors := r.row[value.ObservedAt], r.row[value.Anchors]
	switch learned := r.row[value.Learned]; {
	case anchors == "" && learned == "" && (at == "" || r.source == Signal):
	case r.source == Configuration && learned == "" && (r.dates == "" || DatesOnlyFiles(r.row)),
		r.isCopy() && anchors == "" && learned == "":
		r.facts = append(r.facts,
			Fact{Field: fieldImage, Source: Configuration, Value: anchors, Dates: r.dates, written: at})
	default:
		r.look(r.dates, at, anchors, learned)
	}
	entries, plain := value.Split(nil, value.OpList, r.row[value.SeenBefore])
	if !plain {
		if r.row[value.SeenBefore] != "" {
			r.add(value.SeenBefore, r.row[value.SeenBefore], "")
		}
		return
	}
	var undated []string // These can be put in order only as each resolver is drawn.
	for _, entry := range entries {
		var fields [value.SightingUntil + 1]string
		_, plain := value.Split(fields[:0], value.OpRecord, entry)
		at, learned := given(fields[value.InstallAt]), given(fields[value.SightingLearned])
		if date := r.dateOfLook(at, learned); plain && date != noDate && fields[value.InstallShare] == "" {
			r.look(daily(date, r.date(fields[value.SightingUntil])), at, given(fields[value.InstallAnchors]), learned)
		} else {
			undated = append(undated, entry)
		}
	}
	if undated != nil {
		r.add(value.SeenBefore, value.Join(value.OpList, undated...), "")
	}
}

// look adds one. Beside the learned keys of a signal, the anchors are what the operator says of the image.
func (r *rowReader) look(dates Dates, at, anchors, learned string) {
	look := Fact{Field: fieldKeys, Source: r.source, Value: anchors, With: learned, Dates: dates, written: at}
	if r.source == Signal && dates == "" {
		look.Source = Operator
	} else if r.source == Signal {
		look.With = ""
		if accepted := r.state(learned).accepted; accepted != 0 {
			look.Value = r.asAnchors(accepted)
			if anchors != "" && dates == r.dates {
				r.add(fieldImage, anchors, "")
			}
		}
	}
	r.facts = append(r.facts, look)
}

// DatesOnlyFiles reports whether the image of a copy without a state may be less than the host trusted on its date.
// An importer dates any other such copy only if the image has every published key.
func DatesOnlyFiles(row *value.Row) bool {
	if row[value.Updates] != opaque || row[value.Learned] != "" {
		return false
	}
	ways, _ := waysIn(row[value.Candidates])
	for i := range ways {
		if ways[i][value.ObservedAt] == value.Default {
			return true
		}
	}
	return len(ways) == 0
}
