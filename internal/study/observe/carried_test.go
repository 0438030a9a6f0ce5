package observe

import (
	"testing"

	"halvard.example/rollcall/internal/journal"
)

func TestANewModelAloneLeavesTheResolversOfAnOldLog(t *testing.T) {
	entry := func(model, population string, changes ...string) journal.Entry {
		return journal.Entry{Inputs: journal.Inputs{Model: model, Population: population}, Changes: changes}
	}
	log, carried := entry("5", "a"), entry("6", "b", "moved")
	log.Logs = make([]journal.SavedLog, 1)
	for name, c := range map[string]struct {
		entries []journal.Entry
		others  bool
	}{
		"a new model":         {[]journal.Entry{log, carried}, false},
		"an update with it":   {[]journal.Entry{log, entry("6", "b", "added", "moved")}, true},
		"an update before it": {[]journal.Entry{log, entry("5", "c", "added"), carried}, true},
		"an update after it":  {[]journal.Entry{log, carried, entry("6", "c", "added")}, true},
	} {
		if got := hasOtherResolvers(c.entries, hasLogs); got != c.others {
			t.Errorf("%s: %v", name, got)
		}
	}
}
