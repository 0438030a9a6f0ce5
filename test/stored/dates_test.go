package stored_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
)

// Release 33345c2 took any date for a real step. It wrote this backup, with three records of inputs/plan.yaml.
const anyDates = "testdata/any-dates.backup"

func TestARealRolloverWithStepsOutOfTurnGoesOn(t *testing.T) {
	for name, want := range map[string][]string{
		"one-date":     {"2027-03-02T00:00:00Z", "2027-03-02T00:00:01Z"}, // Both were recorded on 2 March.
		"reversed":     {"2027-03-05T00:00:00Z", "2027-03-05T00:00:01Z"}, // On 5 March, and then on 11 January.
		"before-start": {"2027-01-01T00:00:00Z", "2027-03-02T00:00:00Z"}, // The first on 11 January 2026.
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			data := filepath.Join(dir, "data")
			rollcall(t, data, "restore", anyDates, "--replicas", "1")
			for _, at := range []string{"publish", "switch", "revoke"} {
				rollcall(t, data, "branch", name, "--at", at, "--name", at)
			}
			rollcall(t, data, "amend", name, "--new-model")
			rollcall(t, data, "amend", name, "testdata/inputs/plan.yaml")

			var shown struct {
				Seal   string
				Phases []struct{ From string }
			}
			check(t, json.Unmarshal(rollcall(t, data, "report", name, "--json"), &shown))
			if got := []string{shown.Phases[1].From, shown.Phases[2].From}; !slices.Equal(got, want) {
				t.Errorf("the steps are at %v, want %v", got, want)
			}
			rollcall(t, data, "step", name, "revoke", "--performed", "2027-04-11T10:00:00Z",
				"--note", "Ceremony 3", "--reason", "agreed", "--seal", shown.Seal)
		})
	}
}
