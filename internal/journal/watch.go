package journal

import (
	"slices"
	"strings"
	"time"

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
	case c.Watched.Of.Plan != b.Plan || c.Watched.Of.Saved != b.Saved,
		c.Format >= formatAllLooks && c.Watched.Looks.Of("") >= 0 && c.Watched.Of.Population != b.Population,
		slices.ContainsFunc(c.Watched.Looks, b.missesJumps):
		return ErrStale
	}
	was := b.departures(c.Shown.Before.Review)
	// A look without jumps can only lift a departure, so it changes nothing if there is none.
	matters := func(e Entry) bool {
		i := e.Watch.Of("")
		return i >= 0 && (len(was) > 0 || hasJumps(e.Watch[i]))
	}
	unsure := c.Watched.Looks.Of("") >= 0 && b.missed(c.Shown, matters)
	b.noteShown(c)
	b.appendEvidence(c, Entry{Kind: KindWatch, Actor: c.Actor, Note: c.Note, Watch: c.Watched.Looks})
	if c.Format >= formatAllLooks {
		b.Watch = standingLooks(b.looks())
	} else {
		b.watchedInFormat5(c)
	}
	alike := func(x, y report.Look) bool { return x.Site == y.Site && x.DepartsLike(y) }
	if unsure || !slices.EqualFunc(was, b.departures(c.Shown.After), alike) {
		b.revise(c)
	}
	l.changed(b, c)
	return nil
}

// missesJumps reports whether a look would take the place of jumps that were saved while it was made.
func (b *runRecord) missesJumps(look report.Look) bool {
	hasOthers := func(e Entry) bool {
		i := e.Watch.Of("")
		return i >= 0 && hasJumps(e.Watch[i]) && e.Watch[i].Jumped != look.Jumped
	}
	return look.Follows > len(b.Entries) || look.Follows > 0 && slices.ContainsFunc(b.Entries[look.Follows:], hasOthers)
}

func hasJumps(look report.Look) bool {
	return len(look.Departures) > 0 || look.Jumped != "" && look.Jumped != Hash([]byte(NoJumps))
}

// NoJumps is the empty list of them.
const NoJumps = "[]"

// departures returns the looks that stand against the record, apart from those that only show its next step.
// Each has the time at which its departures were first seen, so that seeing them again changes no objection.
func (b *runRecord) departures(review Review) report.Watch {
	looks := slices.DeleteFunc(slices.Clone(b.reviewedWatch(review)), func(look report.Look) bool {
		return len(look.Departures) == 0 || look.OnlyShows(b.next().Step)
	})
	if len(looks) == 0 {
		return nil
	}
	seen := unlifted(b.reviewedLooks(review))
	for i, look := range looks {
		alike := func(s savedLook) bool { return s.Site == look.Site && s.DepartsLike(look) }
		if first := slices.IndexFunc(seen, alike); first >= 0 {
			looks[i].At = seen[first].At
		}
	}
	slices.SortStableFunc(looks, func(x, y report.Look) int { return strings.Compare(x.Site, y.Site) })
	return looks
}

// ceremonySlack is how long before a step's date the root may show it, since people note the time once they are done.
const ceremonySlack = 30 * time.Minute

// No report's seal covers this subject, since the looks that only show the next step leave the seal as it is.
const subjectSeenTooEarly = "seen too early"

// seenTooEarly words the looks that showed a step before its date.
func (b *runRecord) seenTooEarly(c Command) string {
	var early report.Watch
	for _, look := range unlifted(b.looks()) {
		tooEarly := look.At.Add(ceremonySlack).Before(c.Step.PerformedAt)
		if look.OnlyShows(b.next().Step) && tooEarly && early.Of(look.Site) < 0 {
			early = append(early, look.Look)
		}
	}
	if early == nil {
		return ""
	}
	return early.String()
}
