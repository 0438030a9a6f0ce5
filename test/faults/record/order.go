package record

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkOrder checks that a run's journal is linearizable: that each sighting can be given a moment
// within its call, so that the journal only ever grows.
func (c *checker) checkOrder(h *history) {
	if earlier, later := narrow(h.sightings); earlier != nil {
		c.broke(Saved, "%v needs a journal of at least %d entries, but the later %v one of at most %d",
			earlier.call, earlier.lengths[0], later.call, later.ceiling())
	} else if result := linearize(h); result != porcupine.Ok {
		c.broke(Saved, "Porcupine finds no order for the calls on %s: %s", h.name, result)
	}
}

// ceiling returns the most entries that the journal can have had just before the sighting.
func (s *sighting) ceiling() int {
	if s.saves {
		return s.lengths[0] - 1
	}
	return s.lengths[len(s.lengths)-1]
}

// narrow drops from each sighting the lengths that a later one rules out, which spares Porcupine
// its dead ends. If that would leave none, it returns the two, which Porcupine could not name.
func narrow(sightings []*sighting) (earlier, later *sighting) {
	slices.SortFunc(sightings, func(a, b *sighting) int { return cmp.Compare(b.call.Sent, a.call.Sent) })
	for i, earlier := range sightings {
		for _, later := range sightings[:i] {
			if earlier.end >= later.call.Sent {
				break
			}
			possible, _ := slices.BinarySearch(earlier.lengths, later.ceiling()+1)
			if possible == 0 {
				return earlier, later
			}
			earlier.lengths = earlier.lengths[:possible]
		}
	}
	return nil, nil
}

// linearize checks the sightings against a journal that may grow at any moment, since coordinators write to it too.
func linearize(h *history) porcupine.CheckResult {
	start := progress{owed: make([]int, len(h.states))}
	operations := make([]porcupine.Operation, len(h.sightings))
	for i, s := range h.sightings {
		operations[i] = porcupine.Operation{Input: s, Call: int64(s.call.Sent), Return: int64(s.end)}
		start.owed[s.ceiling()]++
	}
	model := porcupine.Model{
		Init:  func() any { return start },
		Step:  func(before, input, _ any) (bool, any) { return before.(progress).after(input.(*sighting)) },
		Equal: func(a, b any) bool { return a.(progress).length == b.(progress).length },
	}
	return porcupine.CheckOperationsTimeout(model, operations, time.Minute)
}

// progress is the state of the sequential model.
type progress struct {
	length int
	// owed counts the sightings still to be placed, by their ceiling. The journal may not grow past one.
	// Otherwise the search would try every subset of twenty readers before it missed one left behind.
	owed []int
}

func (p progress) after(s *sighting) (bool, progress) {
	if p.length > s.ceiling() {
		return false, p
	}
	i, _ := slices.BinarySearch(s.lengths, p.length)
	next := progress{length: s.lengths[i], owed: slices.Clone(p.owed)}
	next.owed[s.ceiling()]--
	return !slices.ContainsFunc(next.owed[:next.length], func(n int) bool { return n > 0 }), next
}
