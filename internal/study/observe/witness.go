package observe

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/internal/journal"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/study/records"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// A few large resolvers can make a lag by themselves, and no sample of other sources says whether they are mended.
// So a finding names them, and later ones say when each is heard of again.

// A resolver is large if it has over one part in largeParts of the users to spare. A finding names mostNamed of them.
const largeParts, mostNamed = 10, 32

// A witness is news of a large resolver on one of the compared days.
type witness struct {
	records.Resolver
	lack
	// settled is set if an observation is newer than the signals, or the forecast itself has their lack for good.
	settled bool
}

// findAwaited notes whom the run's saved lags wait for.
// A review replaces findings that may have lifted others, so it gives the entries of all.
func (c *comparing) findAwaited(reviewed []journal.Entry) {
	c.awaited, c.contradicted = map[string]int64{}, map[signals.Day]int64{}
	for _, l := range c.run.Whole.Lacks {
		c.awaited[l.ID] = l.Day.Unix() + input.Day - c.timeline.Start.Unix()
	}
	await := func(lag report.Signals) {
		for _, id := range lag.Awaited {
			c.awaited[id] = lag.Day.Unix() + input.Day - c.timeline.Start.Unix()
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

// disprove returns the days whose saved lags give way to what the whole record shows. Added users disprove nothing,
// nor do dropped resolvers or users that no longer count, since an amendment can always bring those about.
func (c *comparing) disprove(ctx context.Context, days []Day, history journal.History) (disproved []time.Time) {
	for _, day := range days {
		var lags, standing int
		isGone := func(id string) bool {
			return !slices.ContainsFunc(day.witnesses, func(w witness) bool { return w.ID == id })
		}
		for _, entry := range history.Entries {
			if lag := entry.Signals; lag.Lags() && lag.Day.Equal(day.Date) {
				lags++
				if !lag.AllLogs || lag.Users == 0 || slices.ContainsFunc(lag.Awaited, isGone) ||
					day.accountsFor(lag.Awaited) < lag.Users || c.mayBeDiluted(ctx, entry, day) {
					standing++
				}
			}
		}
		if lags > 0 && standing == 0 {
			disproved = append(disproved, day.Date)
			delete(c.contradicted, signals.DayOf(day.Date))
		}
	}
	return disproved
}

// accountsFor counts the users that lack a key, and those of some resolvers that have been settled since.
func (d Day) accountsFor(awaited []string) (users int64) {
	for _, share := range d.Keys {
		users = max(users, share.UsersLacking)
	}
	for _, id := range awaited {
		i := slices.IndexFunc(d.witnesses, func(w witness) bool { return w.ID == id })
		if i >= 0 && d.witnesses[i].settled {
			users += d.witnesses[i].Users
		}
	}
	return users
}

// mayBeDiluted reports whether a day's lacks might still be too many without the users who have joined since an entry.
func (c *comparing) mayBeDiluted(ctx context.Context, since journal.Entry, day Day) bool {
	byLack := func(a, b Share) int { return cmp.Compare(a.UsersLacking, b.UsersLacking) }
	worst, limits := slices.MaxFunc(day.Keys, byLack), c.run.Job.Plan().Limits
	if worst.UsersLacking == 0 || c.lacksTooMany(worst) || since.Population == c.run.Population {
		return false
	}
	had, err := c.run.UsersWith(ctx, since.Population)
	return err != nil || limits == nil ||
		worst.UsersLacking > c.spare-(limits.UsersAllowed(c.run.Users)-limits.UsersAllowed(had))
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

// hearSignal takes one day of a resolver's own signals, with the keys that all of them show.
// A later observation outranks what they lack.
func (c *comparing) hearSignal(t *tally, l life, describe func() records.Resolver, today lack, shown keyset.Keys) {
	if l.served.Users <= c.spare/largeParts && len(c.awaited) == 0 {
		return
	}
	w := witness{describe(), today, observedAt(l.Resolver) >= c.second(today.day+1)}
	w.Users = l.served.Users
	if w.settled {
		w.keys = 0
	}
	missing := c.needed[w.day] & l.publishedThroughout(max(c.second(w.day), 0), c.second(w.day+1)) &^ (shown & c.known)
	w.settled = w.settled || w.keys == 0 && c.isStuckWithout(missing, l, w.day)
	since, awaited := c.awaited[w.ID]
	if awaited && w.keys == 0 && !w.settled && c.second(today.day) < since && !c.needsNoExcuse(w, missing) {
		return // These signals made its lag, so it is not heard if they have found an excuse since.
	}
	if awaited || l.served.Users > c.spare/largeParts {
		t.witnesses = append(t.witnesses, w)
	}
}

// isStuckWithout reports whether a resolver is forecast to validate on a day without some keys, and never to get them.
// That takes a lag's place only if the decisions count it, so never while they are a go.
func (c *comparing) isStuckWithout(keys keyset.Keys, l life, day int) bool {
	p := c.run.Job.Plan()
	if keys == 0 || c.run.IsGoFrom(c.run.Saved) ||
		p.Limits != nil && slices.Contains(p.Limits.Except, verdict.StaleAnchor.String()) {
		return false
	}
	mayGetThem := func(b population.Behaviour) bool {
		last := b.At(p.End)
		return last.Updates != population.Manual || last.AnchorRefresh != population.AnchorRefresh{} ||
			last.RepairAfter > 0 || len(b.Installs)+len(b.Mends) > 0
	}
	held := l.during(c.second(day), c.second(day+1), c.known, false).ever
	return held != 0 && held&keys == 0 && !slices.ContainsFunc(l.Behaviours, mayGetThem)
}

// needsNoExcuse reports whether the kept signals that made a witness's lag show every needed key after all, as they do
// once a mistyped tag is corrected.
func (c *comparing) needsNoExcuse(w witness, missing keyset.Keys) bool {
	posted := slices.ContainsFunc(c.run.Whole.Lacks, func(lack report.Lack) bool { return lack.ID == w.ID })
	return c.second(w.day+1) == c.awaited[w.ID] && missing == 0 && !posted
}

// hearObservation counts an awaited resolver as heard on each day from an observation that is newer than its lag.
func (c *comparing) hearObservation(t *tally, r *population.Resolver, describe func() records.Resolver) {
	if len(c.awaited) == 0 {
		return
	}
	who, at := describe(), observedAt(r)
	if since, awaited := c.awaited[who.ID]; awaited && at >= since {
		for day := range c.days {
			if at < c.second(day+1) {
				t.witnesses = append(t.witnesses, witness{who, lack{day: day}, true})
			}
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
