package observe

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A few large resolvers can make a lag by themselves, and no sample of other sources says whether they are mended.
// So a finding names them, and later ones say when each is heard of again.

// A resolver is large if it has over one part in largeParts of the users to spare. A finding names mostNamed of them.
const largeParts, mostNamed = 10, 32

// A witness is news of a large resolver on one of the compared days.
type witness struct {
	ID    string
	Users int64
	lack
	// settled is set if an observation is newer than the signals.
	settled bool
}

// findAwaited notes whom the run's saved lags wait for.
// A comparison may replace the finding that has lifted one, so those in all of its entries count.
func (c *comparing) findAwaited(entries []journal.Entry) {
	c.awaited, c.lagsFrom = map[string]int64{}, map[string]int64{}
	c.contradicted, c.postedPrefixes = map[signals.Day]int64{}, map[string]bool{}
	for _, l := range c.run.Whole.Lacks {
		c.awaited[l.ID] = l.Day.Unix() + input.Day - c.timeline.Start.Unix()
	}
	await := func(lag report.Signals) {
		from := lag.Day.Unix() - c.timeline.Start.Unix()
		c.unsure = c.unsure || lag.Lags() && !lag.AllLogs
		for _, id := range lag.Awaited {
			if population.PrefixIn(id).IsValid() && !lag.AllLogs {
				c.postedPrefixes[id] = true
			}
			c.awaited[id] = from + input.Day
			if first, known := c.lagsFrom[id]; !known || from < first {
				c.lagsFrom[id] = from
			}
		}
	}
	for _, entry := range entries {
		if entry.Signals.Lags() {
			await(*entry.Signals)
			c.inherited = c.inherited || entry.Model != c.run.Model
		}
	}
	if saved := c.run.Whole.Signals; saved.Lags() {
		for _, lag := range saved.Each() {
			c.noteLag(lag)
			await(lag)
		}
	}
}

func (c *comparing) noteLag(found report.Signals) {
	if day := signals.DayOf(found.Day); found.Users > 0 {
		c.contradicted[day] = max(c.contradicted[day], found.Users)
	}
}

// isObservedFrom reports whether a resolver was observed at some second or later, whichever candidate it is.
// A neighbour's signal is no observation of it, and neither are facts that cannot be read.
func (c *comparing) isObservedFrom(l sender, second int64) bool {
	if l.ObservedAt < second {
		return false
	}
	whole, err := c.run.Job.Roster().SpeaksForAll(l.ID, second)
	return whole && err == nil
}

func (c *comparing) isPostedPrefix(l sender) bool {
	return len(c.postedPrefixes) > 0 && c.postedPrefixes[l.ID]
}

// owed returns the keys that an awaited resolver must signal on a day, whatever an amendment has made of its forecast:
// the needed ones that were published when it first lagged.
func (c *comparing) owed(l sender, day int) keyset.Keys {
	if len(c.lagsFrom) == 0 {
		return 0
	}
	from, lagged := c.lagsFrom[l.ID]
	if !lagged || c.second(day) < from {
		return 0
	}
	return c.needed[day] & l.publishedThroughout(max(from, 0), c.second(day+1))
}

// mayBeWitness reports whether a resolver is large or awaited.
func (c *comparing) mayBeWitness(l sender) bool {
	_, awaited := c.awaited[l.ID]
	return awaited || l.served.Users > c.spare/largeParts
}

// hearSignal takes what one day of a resolver's own signals lack. A later observation outranks that.
func (c *comparing) hearSignal(t *tally, l sender, today lack) {
	if !c.mayBeWitness(l) {
		return
	}
	w := witness{l.ID, l.served.Users, today, c.isObservedFrom(l, c.second(today.day+1))}
	if w.settled {
		w.keys = 0
	}
	t.witnesses = append(t.witnesses, w)
}

// hearObservation counts an awaited resolver as heard on every day, if an observation is newer than its lag.
func (c *comparing) hearObservation(t *tally, l sender) {
	if since, awaited := c.awaited[l.ID]; awaited && c.isObservedFrom(l, since) {
		for day := range c.days {
			t.witnesses = append(t.witnesses, witness{l.ID, l.Users, lack{day: day}, true})
		}
	}
}

// name returns those of a day's witnesses that lack any of some keys, and those that lack none at all.
func (c *comparing) name(witnesses []witness, lagging keyset.Keys) (awaited, heard []string) {
	slices.SortFunc(witnesses, func(a, b witness) int {
		return cmp.Or(cmp.Compare(b.Users, a.Users), strings.Compare(a.ID, b.ID), cmp.Compare(b.keys, a.keys))
	})
	for _, w := range slices.CompactFunc(witnesses, func(a, b witness) bool { return a.ID == b.ID }) {
		_, wasAwaited := c.awaited[w.ID]
		switch {
		case w.keys == 0 && (wasAwaited || len(heard) < mostNamed):
			heard = append(heard, w.ID)
		case w.keys&lagging != 0 && len(awaited) < mostNamed:
			awaited = append(awaited, w.ID)
			c.awaited[w.ID] = c.second(w.day + 1)
		}
	}
	return awaited, heard
}
