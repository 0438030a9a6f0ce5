package journal

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
)

// A step that turns out to have been taken earlier raises the forecast for the days after it. Signals that did not
// lag the old forecast may lag the new one, and only their log can tell.

// outdates reports whether an entry dates a step before the day of a finding that was made under another plan.
func (e Entry) outdates(finding Entry) bool {
	return finding.Seq < e.Seq && finding.Plan != e.Plan && finding.Signals.Day.After(e.PerformedAt)
}

// backdatings returns the steps of a real rollover, and its corrections to an earlier date, that outdate a finding.
func (b *runRecord) backdatings() (entries []Entry) {
	dates, findings := map[string]time.Time{}, b.findings()
	for _, entry := range b.Entries {
		if !b.Actual || entry.Kind != KindStep && entry.Kind != KindCorrection {
			continue
		}
		earlier := entry.Kind == KindStep || entry.PerformedAt.Before(dates[entry.Step])
		if earlier && slices.ContainsFunc(findings, entry.outdates) {
			entries = append(entries, entry)
		}
		dates[entry.Step] = entry.PerformedAt
	}
	return entries
}

// sinceBackdating returns the findings that came after all of those.
func (b *runRecord) sinceBackdating() []Entry {
	findings := b.findings()
	for _, backdating := range b.backdatings() {
		findings = slices.DeleteFunc(findings, func(e Entry) bool { return e.Seq < backdating.Seq })
	}
	return findings
}

// outdatedSignals objects to a finding that is still outdated on the date of a step.
func (b *runRecord) outdatedSignals(c Command) objection {
	if c.Format < formatLagByKey {
		return objection{}
	}
	return objection{text: b.outdatedOn(c.Step.PerformedAt), dated: c.Format < formatWholeSeals || b.outdated() == ""}
}

// outdated words a finding that is outdated on any date.
func (b *runRecord) outdated() string { return b.outdatedOn(History{Entries: b.Entries}.LastSignals()) }

func (b *runRecord) outdatedOn(date time.Time) string {
	findings := b.findings()
	for _, backdating := range b.backdatings() {
		since := slices.DeleteFunc(slices.Clone(findings), func(e Entry) bool { return e.Seq < backdating.Seq })
		for _, old := range findings {
			if backdating.outdates(old) && !isRenewed(old, since, date) {
				return fmt.Sprintf("the signals of %s have not been saved again since %s got its date",
					display.Time(old.Signals.Day), backdating.Step)
			}
		}
	}
	return ""
}

// isRenewed reports whether each of a finding's keys has been compared again, with at least half as many sources:
// on its own day, or on a later one that could lift a lag by the date of a step.
func isRenewed(old Entry, findings []Entry, step time.Time) bool {
	keys := slices.Clone(old.Signals.Keys)
	for _, entry := range findings {
		found := entry.Signals
		same := found.Day.Equal(old.Signals.Day)
		later := found.Day.After(old.Signals.Day) && !found.Day.After(step) && (!entry.savedEarly() || old.savedEarly())
		keys = slices.DeleteFunc(keys, func(key string) bool {
			return slices.Contains(found.Keys, key) && 2*found.Sources >= old.Signals.Sources &&
				(same || later && !slices.Contains(found.Inconclusive, key))
		})
	}
	return len(keys) == 0
}
