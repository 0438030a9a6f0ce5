package importer

import (
	"maps"
	"slices"
	"strings"
	"time"

	"halvard.example/rollcall/internal/base/input"
)

// A state whose oldest keys date from after a switch did not get the new signer by a hold-down. The host was new then,
// or had failed and was repaired by hand, and the file does not tell which.

// lookAtNewState returns a look at such a state as it was made: it has learned nothing, and its image has those keys.
// That confirms no earlier time. If the state came with the host, the look is at its birth.
func (s *stateReading) lookAtNewState(row *hostRow, copied time.Time) []string {
	if s.Plan == nil || len(s.trusted) == 0 || strings.EqualFold(row.given["state"], "lost") {
		return nil
	}
	oldest := s.oldestOf(slices.Sorted(maps.Keys(s.trusted)))
	first, made := s.cameWith(oldest), s.trusted[oldest].Since
	// Undated keys may have come just before the copy. A look in the same second would be taken for the copy itself.
	if made.Unix() <= 0 && signsWithout(s.states[0], first) || !copied.IsZero() && !made.Before(copied) {
		made = copied.Add(-time.Second)
	}
	if made.Unix() <= 0 || s.vouchersOf(row, oldest) != nil ||
		!within(s.stateAt(made).Signers, first) || !s.signedWithoutBy(made, s.states[0].Signers) {
		return nil
	}
	if listed := without(first, without(first, s.listed)); within(s.stateAt(made).Signers, listed) {
		first = listed // BIND takes the others from the first set.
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
	return []string{"{at: " + input.FormatDate(at) + ", anchors: " + jsonText(first) + ", learned: []}"}
}
