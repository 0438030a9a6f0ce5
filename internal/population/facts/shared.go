package facts

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
)

// Signals returns the keys that were signalled of a resolver, with their dates.
func (w *World) Signals(record Record) Set {
	all := slices.Clone(record.Facts)
	if record.Registered != nil && record.Registered.isSignal() {
		all = w.read(all, record.Registered)
	}
	return slices.DeleteFunc(all, func(f Fact) bool { return !f.isSignal() || f.Retracted })
}

// IsOnlySignals reports whether nothing else has spoken of a resolver.
func (r Record) IsOnlySignals() bool {
	return (r.Registered == nil || r.Registered.isSignal()) &&
		!slices.ContainsFunc(r.Facts, func(f Fact) bool { return f.Source != Signal && !f.isTimeless() })
}

// Against returns what counts against a resolver of some signals that another at its address may have sent. They give
// it no key that it was not seen with otherwise, and take away no stolen one. But one that follows RFC 5011 may have
// learned the keys that come with a lack.
func (w *World) Against(record Record, signals Set) (heard Set) {
	record.Facts = slices.DeleteFunc(slices.Clone(record.Facts), func(f Fact) bool { return f.isSignal() })
	var row value.Row
	if record.Exists() {
		row = w.Derive(record).Row
	}
	own := w.newLook(event{}, row[value.Anchors], row[value.Learned]).trusted
	for _, f := range signals {
		held, _ := w.anchors(f.Value)
		switch {
		case w.ofPlan(held)&^own == 0:
		case w.newerThan(held, f.Dates.Last()) == 0:
			continue
		case row[value.Updates] != "" && row[value.Updates] != automatic:
			held &= own
		}
		if w.ofPlan(held) != 0 {
			held |= own & w.plan.Stolen
		}
		f.Value = w.asAnchors(w.orOther(held))
		heard = heard.With(f)
	}
	return heard
}

// SignalRows returns a row for each day of each of some signals.
func (w *World) SignalRows(signals Set) (rows []value.Row) {
	for _, f := range signals {
		for _, days := range f.Dates.appendRuns(nil) {
			for at := days.first; at <= days.last; at += day {
				rows = append(rows, value.Row{
					value.Source: signalSource, value.Updates: opaque,
					value.Anchors: f.Value, value.ObservedAt: value.Number(value.OpDate, at),
				})
			}
		}
	}
	return rows
}
