package journal

import (
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/report"
)

// A comparison adds up the lacks in the logs that a run keeps. A finding that comes without its log names its own,
// and the ledger adds those up.

// standingLacks returns the lacks in some findings that no later day has news of, by id.
func standingLacks(findings []Entry) []report.Lack {
	byID := map[string]report.Lack{}
	for _, entry := range findings {
		for _, lack := range entry.Signals.Lacks {
			if !lack.Day.Before(byID[lack.ID].Day) {
				byID[lack.ID] = lack
			}
		}
	}
	for _, entry := range findings {
		for _, id := range entry.Signals.Heard {
			since := byID[id].Day
			if entry.Signals.Day.After(since) && (!entry.savedEarly() || IsAhead(since, entry.SavedAt)) {
				delete(byID, id)
			}
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b report.Lack) int { return strings.Compare(a.ID, b.ID) })
}

// summedLacks words the run's Lacks if they have more users than the last finding with any had to spare.
func (b *runRecord) summedLacks() string {
	var users, spare int64
	for _, lack := range b.Lacks {
		users += min(max(lack.Users, 0), b.Users)
	}
	for _, entry := range b.findings() {
		if len(entry.Signals.Lacks) > 0 {
			spare = max(entry.Signals.Spare, 0)
		}
	}
	if users <= spare {
		return ""
	}
	return "the saved signals together lag the forecast (registered resolvers with " + display.Plural(users, "user") +
		" contradict it)"
}
