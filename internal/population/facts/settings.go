package facts

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/value"
)

// settings gives the row, for each field, the value of the latest fact.
func (d *derivation) settings() {
	for i := range d.facts {
		d.note(&d.facts[i])
	}
	for field, f := range &d.latest {
		if f != nil {
			d.row[field] = f.Value
		}
	}
	if d.ownTCP != nil && (d.ownTCP.Value == tcpOff || d.row[value.TCP] == "") {
		d.row[value.TCP] = d.ownTCP.Value
	}
	if f := d.latest[value.Updates]; f != nil {
		d.row[value.Candidates] = f.With
	}
	if d.unknown[value.Software] != nil && d.registered == nil && d.row[value.Software]+d.row[value.Updates] == "" {
		d.row[value.Updates] = opaque
	}
}

func (d *derivation) note(f *Fact) {
	d.signalled = d.signalled || f.Field == fieldKeys && f.Source == Signal
	switch {
	case f.isLook():
		d.lastLook = later(d.lastLook, f)
		d.keysGiven = d.keysGiven || f.Source != Signal && f.Value+f.With != "" || f.Field == fieldImage
	case f.Field == fieldGroup && f.Value != "":
		d.group = later(d.group, f)
	case f.Field == fieldOwnTCP:
		d.ownTCP = d.replace(d.ownTCP, f)
	case f.Field == fieldTCPDoubt:
		d.tcpDoubt = later(d.tcpDoubt, f)
		d.replaced |= 1 << value.TCP
	case f.Field >= value.FieldCount:
	case f.Value == "" && f.Field != value.Assumed:
		d.unknown[f.Field] = later(d.unknown[f.Field], f)
	case f.Field == value.Updates && f.Source == Signal && f.Value != opaque:
		d.answer = later(d.answer, f)
		d.replaced |= 1 << value.Updates
	default:
		d.latest[f.Field] = d.replace(d.latest[f.Field], f)
	}
}

// replace is standingOf, and notes whether the two differ.
func (d *derivation) replace(known, f *Fact) *Fact {
	if known != nil && known.Value != f.Value {
		d.replaced |= 1 << f.setting()
	}
	return standingOf(known, f)
}

// standingOf returns the later of two facts. Of two with one date, the one that says more or weighs more stands.
// A guess stands only against another.
func standingOf(a, b *Fact) *Fact {
	if a != nil && a.isGuess() != b.isGuess() {
		if a.isGuess() {
			return b
		}
		return a
	}
	if byRank(a, b) != 0 {
		return later(a, b)
	}
	if weight(b) > weight(a) {
		return b
	}
	return a
}

func weight(f *Fact) int64 {
	switch in := value.CursorAt(f.Value); {
	case f.lacksOnlyState():
		return -1
	case f.Field == value.Updates && f.Value == opaque && f.With == "": // It may be anything.
		return math.MaxInt64
	case f.Field == value.Assumed:
		return int64(listedIn(f.Value))
	case value.Op(in.Byte()) == value.OpNumber:
		return in.Int()
	}
	return 0
}

// lacksOnlyState reports whether a copy is opaque only because no state came with it. That is the one doubt which a row
// of the same date can answer. Any other may be about something that this row does not have.
func (f *Fact) lacksOnlyState() bool {
	if f.Field != value.Updates || f.Source != Configuration {
		return false
	}
	ways, _ := waysIn(f.With)
	return len(ways) > 0 && !slices.ContainsFunc(ways, func(way value.Row) bool {
		way[value.ObservedAt] = ""
		return !saysOnlyUpdates(&way)
	})
}

// contradicts reports whether a fact differs from the one that stands, although nothing shows that it is earlier:
// both have one date, or it came later with a date that the undated one may lie before.
func (f *Fact) contradicts(standing *Fact) bool {
	switch {
	case standing == nil || f.turn() != 0 || f.Value == "" || f.Value == standing.Value && f.With == standing.With:
		return false
	case f.isGuess() && !standing.isGuess():
		return false
	case standing.isUndated():
		return f.Dates.Last() > standing.Dates.Last() && byRank(f, standing) < 0
	}
	return byRank(f, standing) == 0 && (!f.lacksOnlyState() || standing.lacksOnlyState())
}

// rivals returns the facts about the resolver's behaviour that may be true instead of those that stand.
func (d *derivation) rivals() (rivals []*Fact) {
	for i := range d.facts {
		f := &d.facts[i]
		if f.Field >= value.KnownBefore || isLabel(f.Field) || f.Field == value.Assumed || f.Field == value.SeenBefore {
			continue
		}
		standing := d.latest[f.Field]
		if f.Field == value.Updates {
			standing = later(standing, d.answer)
		}
		if f.contradicts(standing) {
			rivals = append(rivals, f)
		}
	}
	if d.doubtsTCP() {
		rivals = append(rivals, &blockedPath)
	}
	return rivals
}

// assumptions lists in the row what its latest sources could not see. An assumption lifts no worse answer, and no
// hopeful answer about earlier files hides it. Only a list of the operator's own deletes one.
func (d *derivation) assumptions(holdsNewKey bool) {
	list := d.latest[value.Assumed]
	stands := func(field int) bool {
		f := d.unknown[field]
		return byRank(f, d.latest[field]) > 0 && (list == nil || list.Source != Operator || byRank(f, list) >= 0)
	}
	d.assumed = listedIn(d.row[value.Assumed]) &^ (AssumedVolume | AssumedNoTCP)
	if d.doubtsTCP() {
		d.assumed |= AssumedNoTCP
	}
	if users := d.latest[value.Users]; users != nil && users.With == byVolume {
		d.assumed |= AssumedVolume
	}
	if d.assumesSite() {
		d.assumed |= AssumedPath
	}
	if stands(value.Users) {
		d.assumed |= AssumedUsers
	}
	if stands(value.Upstream) {
		d.assumed |= AssumedUpstream
		if upstream := d.row[value.Upstream]; upstream == value.NoItems || strings.EqualFold(nameIn(upstream), "none") {
			d.row[value.Upstream] = ""
		}
	}
	if !stands(value.Updates) {
		return
	}
	d.assumed |= AssumedUpdates
	switch answer, unknown := d.latest[value.Updates], d.unknown[value.Updates]; {
	case answer == nil:
	case unknown.Source == Configuration && d.stateOutlasts(unknown) && !d.isReplaced(answer, unknown):
		wasUnread := answer.Value == opaque && (answer.With == "" || answer.Source == Configuration)
		if wasUnread && answer.Source != Operator { // The files that go with the state are now understood.
			understood := *unknown
			understood.Value, d.latest[value.Updates] = automatic, &understood
			d.row[value.Updates], d.row[value.Candidates] = automatic, ""
		}
	case answer.Value == automatic, holdsNewKey && answer.fixesAnchors(),
		answer.Value == opaque && (answer.Source == Configuration || d.isReplaced(answer, unknown)):
		d.row[value.Updates], d.row[value.Candidates] = "", ""
		d.latest[value.Updates] = nil
	}
}

// fixesAnchors reports whether a fact about updates leaves the resolver itself no way to follow RFC 5011.
func (f *Fact) fixesAnchors() bool {
	ways, _ := waysIn(f.With)
	tracks := func(way value.Row) bool { return !isFixed(way[value.Updates]) }
	return isFixed(f.Value) || len(ways) > 0 && !slices.ContainsFunc(ways, tracks)
}

// groupName returns the resolver's group.
func (d *derivation) groupName() string {
	switch {
	case d.group != nil:
		return d.group.Value
	case d.registered != nil:
		return cmp.Or(d.registered.Group, DefaultGroup)
	case d.signalled:
		return SignalGroup
	}
	return DefaultGroup
}

// Outranked returns a bit for each field of a row whose value does not stand in the derived row, because another
// fact is later or worse. For a look that is not the last, that field is observed_at.
func (w *World) Outranked(row *Row, is *Derived) (fields uint64) {
	for f, stored := range row.Row {
		standing := is.Row[f]
		switch f {
		case value.Source, value.Stated, value.Assumed, value.Candidates, value.KnownBefore,
			value.ObservedAt, value.Anchors, value.Learned:
			continue
		case value.SeenBefore:
			if stored != value.NoItems || standing == "" {
				continue
			}
		case value.Updates:
			if row.Unanswered || IsSignal(row.Row[value.Source]) && showsNoUpdates(&row.Row) {
				continue
			}
			standing = is.Stated.Updates
		}
		if stored != "" && stored != standing {
			fields |= 1 << f
		}
	}
	switch at := w.date(row.Row[value.ObservedAt]); {
	case at == noDate:
	case at < w.date(is.Row[value.ObservedAt]):
		fields |= 1 << value.ObservedAt
	case row.Row[value.Anchors] != "" || row.Row[value.Learned] != "":
		own := w.newLook(event{}, row.Row[value.Anchors], row.Row[value.Learned])
		if own.trusted == w.newLook(event{}, is.Row[value.Anchors], is.Row[value.Learned]).trusted {
			break
		}
		if own.accepted != 0 {
			return fields | 1<<value.Learned
		}
		fields |= 1 << value.Anchors
	}
	return fields
}
