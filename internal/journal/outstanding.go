package journal

import (
	"slices"
	"time"

	"halvard.example/rollcall/report"
)

// Today returns the day at whose start a real rollover stands: that of a clock, unless the record has a later date.
// It is zero for a rehearsal, whose dates are not real. No seal and no gate depends on it.
func (r Run) Today(now time.Time) time.Time {
	if !r.Actual {
		return time.Time{}
	}
	dates := []time.Time{now, r.LastObserved, r.Phases[r.Saved].From}
	return slices.MaxFunc(dates, time.Time.Compare).UTC().Truncate(24 * time.Hour)
}

// OverdueAt lists the steps that are not saved, although their day is over.
func (r Run) OverdueAt(now time.Time) (overdue []report.Overdue) {
	for _, p := range r.Phases[min(r.Saved+1, len(r.Phases)):] {
		if !p.From.IsZero() && p.From.Before(r.Today(now)) {
			overdue = append(overdue, report.Overdue{Step: p.Step, Planned: p.From})
		}
	}
	return overdue
}

// Contradicting returns the ids of the resolvers that saved findings name for lacking a key against their forecast,
// and of which there is no later news.
func (r Run) Contradicting() (ids []string) {
	for _, lack := range r.Lacks {
		ids = append(ids, lack.ID)
	}
	if r.Signals.Lags() {
		for _, lag := range r.Signals.Each() {
			ids = append(ids, lag.Awaited...)
		}
	}
	return ids
}
