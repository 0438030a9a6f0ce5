package record

import (
	"slices"
	"strings"
)

// Departure is the message of each look in a record.
const Departure = "it serves last month's keys"

// CheckFacts is CheckBooks for rollovers in which a watch has saved departures. The last report must show the latest,
// and a step that is due to be refused must be refused for that.
func CheckFacts(calls []*Call, replay func(saved []*Call) *Report) []Violation {
	return checkEachRun(calls, func(b books) {
		b.check(replay)
		if last := b.calls[len(b.calls)-1]; last.Report != nil && len(b.reads) > 0 {
			b.checkLooks(last)
		}
	})
}

func (b books) checkLooks(last *Call) {
	var latest []Look
	for _, entry := range b.reads[len(b.reads)-1].Journal.Entries {
		if entry.Kind == bookEntries[SaveLook] {
			latest = entry.Watch
		}
	}
	if !slices.Equal(last.Report.Watch, latest) {
		b.broke(Heeded, "%v shows the looks %v, and its journal %v", last, last.Report.Watch, latest)
	}
	for _, call := range b.calls {
		heeded := call.Outcome == Refused && strings.Contains(call.Message, Departure)
		if call.Due == Refused && call.Outcome != Unknown && !heeded {
			b.broke(Heeded, "%v", call)
		}
	}
}
