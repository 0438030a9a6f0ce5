package journal

import (
	"slices"

	"halvard.example/rollcall/report"
)

// Watched enters what a look at the real root found.
type Watched struct {
	// Of is where the run stood when the root was held against it.
	Of    Position     `json:"of"`
	Looks report.Watch `json:"looks"`
}

func (l *Ledger) watched(b *runRecord, c Command) error {
	last := b.latest(KindWatch, "")
	switch {
	case slices.EqualFunc(last.Watch, c.Watched.Looks, report.Look.Equal) && (c.Note == "" || c.Note == last.Note):
		l.changed(b, c) // It is remembered, so that a late copy cannot undo later news.
		return nil
	case c.Watched.Of.Plan != b.Plan || c.Watched.Of.Saved != b.Saved:
		return ErrStale
	}
	b.append(c.At, Entry{Kind: KindWatch, Actor: c.Actor, Note: c.Note, Watch: c.Watched.Looks})
	standing := slices.Clone(b.Watch)
	for _, look := range c.Watched.Looks {
		i := standing.Of(look.Site)
		if i < 0 {
			i, standing = len(standing), append(standing, report.Look{})
		}
		// A reason that was written before a departure must not pass it, so the seal changes.
		if b.Actual && len(look.Departures) > 0 && !look.DepartsLike(standing[i]) {
			b.LastLag = b.Head
		}
		// A look from the future is right only in a drill, so it replaces none that was timely.
		isDrill := IsAhead(look.At, c.At) && !IsAhead(standing[i].At, c.At)
		if look.Replaces(standing[i]) && (!isDrill || len(standing[i].Departures) == 0) {
			standing[i] = look
		}
	}
	b.Watch = standing
	l.changed(b, c)
	return nil
}
