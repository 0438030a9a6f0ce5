package journal

import (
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
	switch {
	case found.Day.IsZero() || found.Sources <= 0 || len(found.Keys) == 0:
		return fault.BadInputf("a finding needs a day, its sources and the keys that were compared")
	case c.Observe.Of != b.Inputs:
		return fault.Refusedf("run %s has been amended since the signals were compared with it", b.Name).
			WithFix("compare them again")
	case b.lastSaved(c):
		l.changed(b, c) // It is remembered, so that a late copy cannot undo later news.
		return nil
	}
	b.Signals = b.Signals.Then(found)
	b.append(c.At, Entry{Kind: KindSignals, Actor: c.Actor, Note: c.Note, Signals: &found})
	l.changed(b, c)
	return nil
}

// lastSaved reports whether the run's last finding is the command's, in the same operator's words.
func (b *runRecord) lastSaved(c Command) bool {
	last := b.latest(KindSignals, "")
	return last.Signals != nil && last.Signals.Equal(c.Observe.Signals) && last.Actor == c.Actor && last.Note == c.Note
}
