package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// Derived is what a record makes of a resolver.
type Derived struct {
	// Row is the resolver as an inventory without sources would give it.
	value.Row
	Group  string
	Stated Stated
	// Signalled is set if any fact is a signal.
	Signalled bool
	// Dated is the latest date that an update gives any of its settings, in seconds since 1970, or zero.
	Dated int64
}

// Stated is what a newer dated look leaves as it is, although the row's candidates may change with that look.
type Stated struct {
	Updates, Candidates string
	Assumed             Assumed
	// Undated counts the looks without a date, and Retracted has the dates of all retracted looks.
	Undated   int32
	Retracted string
}

// StatedIn returns what a row that needs no deriving states.
func StatedIn(row *value.Row) Stated {
	return Stated{
		Updates: row[value.Updates], Candidates: row[value.Candidates],
		Assumed: AssumedIn(row) &^ (AssumedUsers | AssumedVolume),
	}
}

func (d *derivation) stated(added Set) Stated {
	s := StatedIn(&d.row)
	s.Assumed = d.assumed.openIn(&d.row) &^ (AssumedUsers | AssumedVolume)
	for i := range added {
		switch f := &added[i]; {
		case f.isLook() && f.Retracted:
			s.Retracted += string(f.Dates) + ";"
		case f.isLook() && f.isUndated():
			s.Undated++
		}
	}
	return s
}

var signalSource = number(int64(Signal))

// IsSignal reports whether a stored source is Signal or Traffic. Such a row must be derived even if it stands alone.
func IsSignal(source string) bool { return source == signalSource || source == trafficSource }

func (r *Row) isSignal() bool {
	return IsSignal(r.Row[value.Source]) || r.Row[value.Source] == "" && MarksSignal(r.Row[value.Assumed])
}

// IsCopy reports whether a stored source is Files or Configuration. Such a row must be derived if it has a helper.
func IsCopy(source string) bool { return source == filesSource || source == configurationSource }

func (r *Row) isCopyWithHelper() bool {
	return IsCopy(r.Row[value.Source]) && r.Row[value.AnchorRefresh] != "" || MarksHelper(r.Row[value.Assumed])
}

// A derivation is one resolver's row in the making.
type derivation struct {
	*World
	*room
	registered *Row
	facts      []Fact
	row        value.Row

	// latest holds the fact that stands for each field, and unknown the last source that had to assume the field.
	latest, unknown         [value.FieldCount]*Fact
	group, ownTCP, lastLook *Fact
	tcpDoubt                *Fact
	// answer is how the resolver updates, by the table of an import of signals. It settles no other doubt.
	answer  *Fact
	assumed Assumed
	// replaced has the fields for which the facts give several values.
	replaced value.FieldSet
	// earlier has the values that were replaced, those of each field in order.
	earlier []earlierValue
	// keysGiven is set if anything but a signal speaks of the keys.
	signalled, keysGiven bool
	// mayBeStuck is set if signals are all that shows how the resolver updates.
	mayBeStuck bool
}

// Derive returns the row that a record's facts give. Whatever they leave open becomes a candidate.
func (w *World) Derive(r Record) Derived { return w.deriveBelieving(r, nil) }

// deriveBelieving is Derive, with the disputes of a fact, which may be nil, settled in its favour.
func (w *World) deriveBelieving(r Record, winner *Fact) Derived {
	if own := r.Registered; own != nil && len(r.Facts) == 0 && !own.isSignal() && !own.isCopyWithHelper() {
		return Derived{Row: own.Row, Group: own.Group, Stated: StatedIn(&own.Row)}
	}
	d := derivations.Get().(*derivation)
	defer derivations.Put(d)
	d.begin(w, r)
	if winner != nil {
		d.settle(winner)
	}
	d.settings()
	d.earlierSettings()
	holdsNewKey := false
	if d.unknown[value.Updates] != nil {
		seen := d.history(d.facts, silent)
		holdsNewKey = slices.ContainsFunc(append(seen.changes, seen.looks[max(len(seen.looks)-1, 0):]...),
			func(l look) bool { return w.hasNewKey(l.trusted) })
	}
	d.assumptions(holdsNewKey)

	ways, plain := d.statedWays()
	if plain {
		d.setWays(ways)
	}
	stated := d.stated(r.Facts)
	isLook := func(f Fact) bool {
		return (f.isLook() || f.Field == value.SeenBefore) && (!f.Retracted || f.Row == ofRegistered || f.Row == 0)
	}
	// The registered keys stand as they were written only while nothing else speaks of keys or casts doubt on them.
	hasOwnLookOnly := r.Registered != nil && !r.Registered.isSignal() &&
		!d.signalled && !slices.ContainsFunc(r.Facts, isLook) && d.inTrueTime(d.facts) == nil
	hasUndatedLook := d.lastLook != nil && d.lastLook.isUndated()
	switch {
	case hasOwnLookOnly && !hasUndatedLook && !d.mayHoldHelpersKey(&value.Row{}, d.facts):
		for _, f := range lookFields {
			d.row[f] = r.Registered.Row[f]
		}
	case plain:
		ways = d.observe(d.trafficWays(d.signalledWays(ways)))
		d.setWays(ways)
		d.openFragments(ways)
	default: // Candidates that are drawn cannot be given the looks.
		d.observe(nil)
		d.row[value.Candidates] = ""
	}
	if d.assumed.openIn(&d.row)&AssumedRefresh != 0 && d.mayLoseState() {
		d.setWays(nil) // Nothing says what its image holds, or when the helper brings the rest back.
	}
	d.row[value.Assumed] = d.storedAssumed()
	return Derived{d.row, d.groupName(), stated, d.signalled, r.Facts.lastSetting()}
}

func (s Set) lastSetting() (at int64) {
	for i := range s {
		if f := &s[i]; f.Turn == 0 && !f.Retracted && f.Field != fieldKeys && !f.isTimeless() && !f.onlyNamesSender() {
			at = max(at, f.Dates.Last())
		}
	}
	return at
}

// storedAssumed keeps the registered list for as long as that means the same.
func (d *derivation) storedAssumed() string {
	names := d.assumed.openIn(&d.row)
	r := d.registered
	if r != nil && !MarksSignal(r.Row[value.Assumed]) && listedIn(r.Row[value.Assumed]).openIn(&d.row) == names {
		return r.Row[value.Assumed]
	}
	return names.stored()
}

// setWays makes the row one way if it can, and otherwise opaque. With no ways, every verdict is open.
func (d *derivation) setWays(ways []value.Row) {
	if len(ways) > 0 && saysOnlyUpdates(&ways[0]) &&
		!slices.ContainsFunc(ways[1:], func(way value.Row) bool { return way != ways[0] }) &&
		(d.row[value.Candidates] == "" || storedWays(ways) != d.row[value.Candidates]) {
		d.row[value.Updates], d.row[value.Candidates] = given(ways[0][value.Updates]), ""
		return
	}
	d.row[value.Updates], d.row[value.Candidates] = opaque, storedWays(ways)
}
