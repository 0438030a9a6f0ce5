package stored_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"halvard.example/rollcall/internal/journal"
)

// It stores the merged rows anew, as facts.
func TestTheMoveToANewModelIsRoutine(t *testing.T) {
	for _, backup := range []string{withMergedRows, withUpdates} {
		data := filepath.Join(t.TempDir(), "data")
		rollcall(t, data, "restore", backup, "--replicas", "1")
		rollcall(t, data, "amend", "real", "--new-model")
		var history journal.History
		check(t, json.Unmarshal(rollcall(t, data, "journal", "real", "--json"), &history))
		i := slices.IndexFunc(history.Entries, func(e journal.Entry) bool { return e.Kind == journal.KindModelChange })
		if move := history.Entries[i]; !move.Routine || move.Population == history.Entries[i-1].Population {
			t.Errorf("%s: the entry is %+v", backup, move)
		}
	}
}
