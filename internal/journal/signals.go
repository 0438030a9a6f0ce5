package journal

import (
	"slices"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/report"
)

// Observe enters what a comparison of real signals with the forecast found.
type Observe struct {
	// Of are the inputs whose forecast was compared.
	Of      Inputs         `json:"of"`
	Signals report.Signals `json:"signals"`
}

func (l *Ledger) observe(b *runRecord, c Command) error {
	found := c.Observe.Signals
	nested := func(part report.Signals) bool { return len(part.Parts) > 0 }
	switch {
	case incomplete(found) || slices.ContainsFunc(found.Parts, incomplete) || slices.ContainsFunc(found.Parts, nested):
		return fault.BadInputf("a finding needs a day, its sources and the keys that were compared")
	case b.hasFinding(c):
		l.changed(b, c) // It is remembered, so that a late copy cannot undo later news.
		return nil
	case c.Observe.Of != b.Inputs:
		return fault.Refusedf("run %s has been amended since the signals were compared with it", b.Name).
			WithFix("compare them again")
	}
	b.append(c.At, Entry{Kind: KindSignals, Actor: c.Actor, Note: c.Note, Signals: &found})
	if c.Format > 3 {
		b.Signals = report.Standing(b.findings())
	} else {
		b.Signals = standingOfFormat3(b.Signals, found)
	}
	l.changed(b, c)
	return nil
}

func incomplete(found report.Signals) bool {
	return found.Day.IsZero() || found.Sources <= 0 || len(found.Keys) == 0
}

// findings returns all that are saved, oldest first.
func (b *runRecord) findings() (all []report.Signals) {
	for _, entry := range b.Entries {
		if entry.Signals != nil {
			all = append(all, *entry.Signals)
		}
	}
	return all
}

// hasFinding reports whether the run has the command's finding already, in the same operator's words.
// A lag that news of its own day has lifted is new again, since of those two the later one counts.
func (b *runRecord) hasFinding(c Command) bool {
	same := func(e Entry) bool {
		return e.Signals != nil && e.Signals.Equal(c.Observe.Signals) && e.Actor == c.Actor && e.Note == c.Note
	}
	switch current := c.Observe.Of == b.Inputs; {
	case c.Format < 4:
		return current && same(b.latest(KindSignals, ""))
	case !slices.ContainsFunc(b.Entries, same):
		return false
	case !current:
		return true
	}
	standing := report.Standing(b.findings())
	lifted := func(key string) bool { return !slices.Contains(standing.Lagging, key) }
	return !slices.ContainsFunc(report.Standing(append(b.findings(), c.Observe.Signals)).Lagging, lifted)
}

// standingOfFormat3 is the rule of the commands up to that format, which kept one finding for all keys.
func standingOfFormat3(so *report.Signals, next report.Signals) *report.Signals {
	switch {
	case so == nil:
		return &next
	case !so.Lags():
		if next.Day.Before(so.Day) && (!next.Lags() || 2*so.Sources >= next.Sources) {
			return so
		}
		return &next
	}
	unseen := func(key string) bool { return !slices.Contains(next.Keys, key) }
	if next.Day.Before(so.Day) || 2*next.Sources < so.Sources || slices.ContainsFunc(so.Lagging, unseen) {
		return so
	}
	return &next
}
