package observe

import (
	"slices"
	"time"

	"halvard.example/rollcall/internal/journal"
)

// firstUnlogged returns the first day whose finding was posted without a log that the gate needs, or the zero time.
//
// Such a finding does not say which addresses it has heard, or under which names. So it is believed only while there
// is no lag or lack for it to lift, and the resolvers are those with which it was compared.
func firstUnlogged(entries []journal.Entry) (first time.Time) {
	troubled := slices.ContainsFunc(entries, func(e journal.Entry) bool {
		return e.Signals.Lags() || e.Signals != nil && len(e.Signals.Lacks) > 0
	})
	for _, entry := range entries {
		found := entry.Signals
		hasLog := func(e journal.Entry) bool { return e.Signals != nil && e.Signals.HasLogOf(*found) }
		if found == nil || found.AllLogs || slices.ContainsFunc(entries, hasLog) ||
			!first.IsZero() && !found.Day.Before(first) {
			continue
		}
		if troubled || hasOtherResolvers(entries, func(e journal.Entry) bool { return e.Seq == entry.Seq }) {
			first = found.Day
		}
	}
	return first
}
