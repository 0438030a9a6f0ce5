package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Signals returns the keys that were signalled of a resolver, with their dates, in order of their senders.
func (w *World) Signals(record Record) Set {
	var all Set
	if record.Registered != nil && record.Registered.isSignal() {
		all = w.read(all, record.Registered)
	}
	return slices.DeleteFunc(append(all, record.Facts...), func(f Fact) bool { return !f.isSignal() || f.Retracted })
}

// IsOnlySignals reports whether nothing else has spoken of a resolver.
func (r Record) IsOnlySignals() bool {
	return (r.Registered == nil || r.Registered.isSignal()) &&
		!slices.ContainsFunc(r.Facts, func(f Fact) bool { return f.Source != Signal && !f.isTimeless() })
}

// Against returns what counts against a resolver of some signals that another at its address may have sent. Good news
// of a new key does not. They give it no key that it had not been seen with by then, and take away no stolen one. But
// one that follows RFC 5011 may have learned the keys that come with a lack. Other bad news that comes with such a key
// leaves a doubt, and so does any with a new key that the resolver may have lost.
func (w *World) Against(record Record, signals Set) (heard Set) {
	record.Facts = slices.DeleteFunc(slices.Clone(record.Facts), func(f Fact) bool { return f.isSignal() })
	var row value.Row
	if record.Exists() {
		row = w.Derive(record).Row
	}
	learns := row[value.Updates] == "" || row[value.Updates] == automatic
	loses := mayLoseKeys(&row)
	for _, f := range signals {
		shown, _ := w.anchors(f.Value)
		for _, days := range f.Dates.appendRuns(nil) {
			for at := days.first; at <= days.last; at += day {
				if held, counts := w.against(shown, w.seenBy(record, &row, at), at, learns); counts {
					if loses && w.hasNewKey(held) {
						held = 0
					}
					f.Value, f.Dates = w.asAnchors(w.orOther(held)), on(at)
					heard = heard.With(f)
				}
			}
		}
	}
	return heard
}

// mayLoseKeys reports whether a resolver may lack a key that it has once been seen with.
func mayLoseKeys(row *value.Row) bool {
	return mayBe(row[value.State], lost) || mayBe(row[value.State], readOnly) ||
		given(row[value.ReadOnlyFrom])+given(row[value.Installs])+row[value.Candidates]+row[value.SettingsBefore] != ""
}

// seenBy returns the keys that a record, which gives a row, showed before a date.
func (w *World) seenBy(record Record, row *value.Row, at int64) keyset.Keys {
	trusted := func(row *value.Row) keyset.Keys {
		return w.newLook(event{}, row[value.Anchors], row[value.Learned]).trusted
	}
	if w.dateOfLook(row[value.ObservedAt], row[value.Learned]) < at {
		return trusted(row)
	}
	if before, exists := w.before(record, at, nil); exists {
		return trusted(new(w.Derive(before).Row))
	}
	return trusted(row) & w.plan.Image
}

// against returns the keys with which one day's signal counts, if it does. With none, it is a doubt.
func (w *World) against(held, own keyset.Keys, at int64, learns bool) (_ keyset.Keys, counts bool) {
	stolen := held & w.plan.Stolen
	lacks, verifies := w.newerThan(held, at) != 0, w.verifies(held, at)
	isSeen := w.ofPlan(held)&^own == 0
	switch {
	case !lacks && verifies && (stolen == 0 || w.verifies(stolen, at)):
		if !isSeen || w.hasNewKey(held) {
			return 0, false
		}
	case isSeen:
	case lacks:
		if !learns {
			held &= own
		}
	case !verifies || learns:
		held = 0
	default:
		held = held&own | stolen
	}
	if w.ofPlan(held) != 0 {
		held |= own & w.plan.Stolen
	}
	return held, true
}

// SignalRows returns a row for each day of each of some signals.
func (w *World) SignalRows(signals Set) (rows []Row) {
	for _, f := range signals {
		for _, days := range f.Dates.appendRuns(nil) {
			for at := days.first; at <= days.last; at += day {
				rows = append(rows, Row{Sender: f.Sender, Row: value.Row{
					value.Source: signalSource, value.Updates: opaque,
					value.Anchors: f.Value, value.ObservedAt: value.Number(value.OpDate, at),
				}})
			}
		}
	}
	return rows
}

// MayUndercutSignals reports whether a change can have taken a key from what a resolver had at one of its signals.
// added has the new facts, unless any was retracted.
func MayUndercutSignals(is Record, added Set, retracts bool) bool {
	return slices.ContainsFunc(is.Facts, func(f Fact) bool { return f.isSignal() && !f.Retracted }) &&
		(retracts || slices.ContainsFunc(added, func(f Fact) bool { return f.Source != Signal && !isLabel(f.Field) }))
}

// Reweighed returns the facts of a record whose address is shared, with its signals as they count after a change.
// One that did not count in full before that must have come under the resolver's own id, and stays.
func (w *World) Reweighed(was, is Record) Set {
	kept := slices.DeleteFunc(slices.Clone(is.Facts), func(f Fact) bool { return f.isSignal() && !f.Retracted })
	for _, f := range is.Facts {
		if !f.isSignal() || f.Retracted {
			continue
		}
		shown, _ := w.anchors(f.Value)
		shared := f
		shared.Dates = ""
		for _, heard := range w.Against(was, Set{f}) {
			if held, _ := w.anchors(heard.Value); held == shown {
				shared.Dates = heard.Dates
			}
		}
		for _, heard := range w.Against(is, Set{shared}) {
			if held, _ := w.anchors(heard.Value); held == shown {
				heard.Value = f.Value
			}
			kept = kept.With(heard)
		}
		f.Dates = f.Dates.without(shared.Dates)
		if f.Dates != "" {
			kept = kept.With(f)
		}
	}
	return kept
}
