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
	return DayOf(slices.MaxFunc(dates, time.Time.Compare))
}

// DayOf returns the start of a moment's day in UTC. Questions that give it for the time stay the same all day.
func DayOf(moment time.Time) time.Time { return moment.UTC().Truncate(24 * time.Hour) }

// OverdueAt lists the steps that are not saved, although their day is over.
func (r Run) OverdueAt(now time.Time) (overdue []report.Overdue) {
	for _, p := range r.Phases[min(r.Saved+1, len(r.Phases)):] {
		if !p.From.IsZero() && p.From.Before(r.Today(now)) {
			overdue = append(overdue, report.Overdue{Step: p.Step, Planned: p.From})
		}
	}
	return overdue
}

// NamedLacks returns those that saved findings name, and of which no later finding has news.
func (r Run) NamedLacks() []report.Lack {
	lacks := slices.Clone(r.Lacks)
	if r.Signals.Lags() {
		for _, lag := range r.Signals.Each() {
			for _, id := range lag.Awaited {
				lacks = append(lacks, report.Lack{ID: id, Day: lag.Day})
			}
		}
	}
	return lacks
}

// LastSummary returns the newest one of the lacks against a forecast, or the zero SavedLog.
func (h History) LastSummary() (last SavedLog) {
	for _, log := range h.Logs() {
		if log.Covers > 0 && !log.AnyForecast && !log.Day.Before(last.Day) {
			last = log
		}
	}
	return last
}
