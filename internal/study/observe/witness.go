package observe

import (
	"cmp"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
)

// A few large resolvers can make a lag by themselves, and no sample of other sources says whether they are mended.
// So a finding names them, and later ones say when each is heard of again.

// A resolver is large if it has over one part in largeParts of the users to spare. A finding names mostNamed of them.
const largeParts, mostNamed = 10, 32

// A witness is news of a large resolver on one of the compared days.
type witness struct {
	records.Resolver
	lack
	// settled is set if an observation is newer than the signals.
	settled bool
}

// findAwaited notes whom the run's saved lags wait for.
// A review replaces findings that may have lifted others, so it gives the entries of all.
func (c *comparing) findAwaited(reviewed []journal.Entry) {
	c.awaited, c.lagsFrom, c.contradicted = map[string]int64{}, map[string]int64{}, map[signals.Day]int64{}
	for _, l := range c.run.Whole.Lacks {
		c.awaited[l.ID] = l.Day.Unix() + input.Day - c.timeline.Start.Unix()
	}
	await := func(lag report.Signals) {
		from := lag.Day.Unix() - c.timeline.Start.Unix()
		for _, id := range lag.Awaited {
			c.awaited[id] = from + input.Day
			if first, known := c.lagsFrom[id]; !known || from < first {
				c.lagsFrom[id] = from
			}
		}
	}
	for _, entry := range reviewed {
		if entry.Signals.Lags() {
			await(*entry.Signals)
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

// observedAt returns the date of a resolver's last observation, whichever candidate it is.
func observedAt(r *population.Resolver) int64 {
	at := keyset.Always
	for i, b := range r.Behaviours {
		if !b.Observed {
			return keyset.Always
		}
		if i == 0 || b.ObservedAt < at {
			at = b.ObservedAt
		}
	}
	return at
}

// owed returns the keys that an awaited resolver must signal on a day, whatever an amendment has made of its forecast:
// the needed ones that were published when it first lagged.
func (c *comparing) owed(l life, describe func() records.Resolver, day int) keyset.Keys {
	if len(c.lagsFrom) == 0 {
		return 0
	}
	from, lagged := c.lagsFrom[describe().ID]
	if !lagged || c.second(day) < from {
		return 0
	}
	return c.needed[day] & l.publishedThroughout(max(from, 0), c.second(day+1))
}

// hearSignal takes what one day of a resolver's own signals lack. A later observation outranks that.
func (c *comparing) hearSignal(t *tally, l life, describe func() records.Resolver, today lack) {
	if l.served.Users <= c.spare/largeParts && len(c.awaited) == 0 {
		return
	}
	w := witness{describe(), today, observedAt(l.Resolver) >= c.second(today.day+1)}
	w.Users = l.served.Users
	if w.settled {
		w.keys = 0
	}
	if _, awaited := c.awaited[w.ID]; awaited || l.served.Users > c.spare/largeParts {
		t.witnesses = append(t.witnesses, w)
	}
}

// hearObservation counts an awaited resolver as heard on every day, if an observation is newer than its lag.
func (c *comparing) hearObservation(t *tally, r *population.Resolver, describe func() records.Resolver) {
	if len(c.awaited) == 0 {
		return
	}
	who, at := describe(), observedAt(r)
	if since, awaited := c.awaited[who.ID]; awaited && at >= since {
		for day := range c.days {
			t.witnesses = append(t.witnesses, witness{who, lack{day: day}, true})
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
