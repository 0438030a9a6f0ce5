package observe

import (
	"slices"

	"halvard.example/rollcall/internal/importer/signals"
	"halvard.example/rollcall/report"
)

// Only later evidence lifts a saved lag. A later day's log does so in report.Standing. A comparison of the lag's own
// day does so only with a newer observation of each resolver that the lag awaits, or with more signals or a corrected
// tag. Any amendment can change the forecast or the margin, so after one those two count only as news of the awaited.

// heldLags returns, by day, the saved lags of which the comparison has no such evidence. It notes the disproved ones.
func (c *Comparison) heldLags(from *comparing) map[int64]report.Signals {
	held := map[int64]report.Signals{}
	retagged, amended := map[int64]bool{}, map[int64]bool{}
	for _, entry := range c.save.history.Entries {
		if found := entry.Signals; found != nil && found.AllLogs {
			on := found.Day.Unix()
			held[on], retagged[on] = *found, c.save.retags || entry.Seq <= from.run.Whole.Retagged
			amended[on] = found.Lags() && (amended[on] || entry.Inputs != from.run.Inputs)
		}
	}
	for _, day := range c.Days {
		on := day.Date.Unix()
		lag := held[on]
		bearsOnIt := func(fresh signals.List) bool { return fresh.Day <= signals.DayOf(day.Date) }
		hasNews := retagged[on] || slices.ContainsFunc(c.save.fresh, bearsOnIt)
		switch {
		case !lag.Lags() || hasNews && (!amended[on] || len(lag.Awaited) > 0):
		case lag.Users > 0 && day.hasObserved(awaitedBy(lag, from.run.Whole.Signals)):
			c.disproved = append(c.disproved, day.Date)
			delete(from.contradicted, signals.DayOf(day.Date))
		default:
			continue
		}
		delete(held, on)
	}
	return held
}

// awaitedBy returns whom a lag awaits, with those of the earlier standing lags, whose lacks it may only carry on.
func awaitedBy(lag report.Signals, standing *report.Signals) []string {
	awaited := slices.Clone(lag.Awaited)
	for _, earlier := range standing.Each() {
		if earlier.Lags() && earlier.Day.Before(lag.Day) {
			awaited = append(awaited, earlier.Awaited...)
		}
	}
	return awaited
}

// hasObserved reports whether there are some resolvers, and an observation of each outranks its lack.
func (d Day) hasObserved(ids []string) bool {
	var observed []string
	for _, w := range d.witnesses {
		if w.settled {
			observed = append(observed, w.ID)
		}
	}
	return len(ids) > 0 && isWithin(ids, observed)
}

func isWithin(some, all []string) bool {
	return !slices.ContainsFunc(some, func(one string) bool { return !slices.Contains(all, one) })
}
