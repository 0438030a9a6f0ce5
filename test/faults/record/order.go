package record

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkOrder checks that a run's journal is linearizable: that each sighting can be given a moment
// within its call, so that the journal only ever grows.
func (c *checker) checkOrder(h *history) {
	if newer, older := findStale(h.sightings); newer != nil {
		c.broke(Saved, "%v needs a journal of at least %d entries, but the later %v one of at most %d",
			newer.call, newer.lengths[0], older.call, older.longest())
		return
	}
	operations := make([]porcupine.Operation, len(h.sightings))
	for i, s := range h.sightings {
		operations[i] = porcupine.Operation{Input: s, Call: int64(s.call.Sent), Return: int64(s.end())}
	}
	if result := porcupine.CheckOperationsTimeout(growingJournal(h), operations, time.Minute); result != porcupine.Ok {
		c.broke(Saved, "Porcupine finds no order for the calls on %s: %s", h.name, result)
	}
}

// end returns the last moment at which the sighting can have been true.
func (s *sighting) end() time.Duration {
	if s.saves && s.call.Outcome == Unknown {
		return math.MaxInt64 // the request may still be on its way
	}
	return s.call.Answered
}

// findStale finds the simplest kind of disorder. Porcupine would too, but could not name the two calls.
func findStale(sightings []*sighting) (newer, older *sighting) {
	for _, newer := range sightings {
		for _, older := range sightings {
			if newer.end() < older.call.Sent && newer.lengths[0] > older.longest() {
				return newer, older
			}
		}
	}
	return nil, nil
}

// progress is the state of the sequential model.
type progress struct {
	length int
	// owed counts, for each length, the sightings still to be placed that fit no longer journal.
	// Without it, the search would try every order of twenty readers before it missed one left behind.
	owed []int
}

// growingJournal models a journal that may grow at any moment, since coordinators write to it too.
func growingJournal(h *history) porcupine.Model {
	return porcupine.Model{
		Init: func() any {
			owed := make([]int, len(h.states))
			for _, s := range h.sightings {
				owed[s.longest()]++
			}
			return progress{owed: owed}
		},
		Step: func(before, input, _ any) (bool, any) {
			return before.(progress).after(input.(*sighting))
		},
		Equal: func(a, b any) bool { return a.(progress).length == b.(progress).length },
	}
}

func (p progress) after(s *sighting) (bool, progress) {
	least := p.length
	if s.saves {
		least++
	}
	i, _ := slices.BinarySearch(s.lengths, least)
	if i == len(s.lengths) || slices.ContainsFunc(p.owed[:s.lengths[i]], func(n int) bool { return n > 0 }) {
		return false, p
	}
	next := progress{length: s.lengths[i], owed: slices.Clone(p.owed)}
	next.owed[s.longest()]--
	return true, next
}
