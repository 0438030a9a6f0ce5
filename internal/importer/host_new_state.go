package importer

import (
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
)

// A state whose oldest keys date from after they had taken over did not get them by a hold-down. The host was new then,
// or had failed and was repaired by hand, and without an older key the file does not tell which.

// lookAtNewState returns a look at such a state. It has no older key even in its image, so it leaves the time before it
// open, unless an earlier copy speaks for that. If the state came with the host, the look is at its birth.
func (s *stateReading) lookAtNewState(row *hostRow, copied time.Time) []string {
	if s.Plan == nil || len(s.trusted) == 0 || strings.EqualFold(row.given["state"], "lost") {
		return nil
	}
	first := slices.Sorted(maps.Keys(s.trusted))
	made := s.trusted[slices.MinFunc(first, func(a, b string) int {
		return s.trusted[a].Since.Compare(s.trusted[b].Since)
	})].Since
	first = slices.DeleteFunc(first, func(name string) bool { return s.trusted[name].Since.Sub(made) >= time.Hour })
	if made.Unix() <= 0 { // The file does not date its keys, so they may have come just before the copy.
		made = copied.Add(-time.Second)
	}
	if made.Unix() <= 0 || s.vouchersOf(row, first[0]) != nil ||
		!within(s.stateAt(made).Signers, first) || !signsWithout(s.states[0], first) {
		return nil
	}
	born, err := input.ParseTime(row.given["born"])
	at, cameWithHost := made, err == nil && made.Sub(s.timeOf(born)) < 24*time.Hour && s.timeOf(born).Before(copied)
	if cameWithHost {
		at = s.timeOf(born)
	}
	for i, step := range s.Plan.Steps { // It may have had each key that has gone since.
		when := s.Plan.Time(step.At)
		if when.After(at) && signsWithout(s.states[i+1], first) { // It may have needed one of those.
			cameWithHost = false
		}
		if when.Before(copied) && !within(s.states[i].Published, s.states[i+1].Published) && !cameWithHost {
			at = latest(at, when)
		}
	}
	return []string{"{at: " + input.FormatDate(at) + ", anchors: " + jsonText(first) + ", learned: " +
		learnedRecords(first, nil) + "}"}
}
