package journal

import (
	"fmt"
	"slices"
	"time"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// A correction that moves a step to an earlier date raises the forecast for the days after it. Signals that did not
// lag the old forecast may lag the new one, and only their log can tell.

// backdatings returns the entries of such corrections.
func (b *runRecord) backdatings() (corrections []Entry) {
	dates := map[string]time.Time{}
	for _, entry := range b.Entries {
		if entry.Kind == KindCorrection && entry.PerformedAt.Before(dates[entry.Step]) {
			corrections = append(corrections, entry)
		}
		if entry.Kind == KindStep || entry.Kind == KindCorrection {
			dates[entry.Step] = entry.PerformedAt
		}
	}
	return corrections
}

// sinceBackdating drops the entries that came before the last such correction.
func (b *runRecord) sinceBackdating(entries []Entry) []Entry {
	for _, correction := range b.backdatings() {
		entries = slices.DeleteFunc(entries, func(e Entry) bool { return e.Seq < correction.Seq })
	}
	return entries
}

// outdatedSignals words a finding that such a correction has outdated.
func (b *runRecord) outdatedSignals(c Command) string {
	if c.Format < 4 {
		return ""
	}
	findings := b.findings()
	for _, correction := range b.backdatings() {
		since := slices.DeleteFunc(slices.Clone(findings), func(e Entry) bool { return e.Seq < correction.Seq })
		for _, old := range findings {
			if old.Signals.Day.After(correction.PerformedAt) && !isRenewed(*old.Signals, since) {
				return fmt.Sprintf("the signals of %s have not been saved again since %s was moved back",
					display.Time(old.Signals.Day), correction.Step)
			}
		}
	}
	return ""
}

// isRenewed reports whether each of a finding's keys is in one that is as recent, and has half as many sources.
func isRenewed(old report.Signals, findings []Entry) bool {
	keys := slices.Clone(old.Keys)
	for _, entry := range findings {
		if found := entry.Signals; !found.Day.Before(old.Day) && 2*found.Sources >= old.Sources {
			keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(found.Keys, key) })
		}
	}
	return len(keys) == 0
}
