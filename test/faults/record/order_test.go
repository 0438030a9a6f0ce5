package record

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

const longestJournal = 8

// randomHistory makes sightings of a journal that grows by an entry each second. Some also fit
// other lengths, and up to `lies` do not fit the true one.
func randomHistory(random *rand.Rand, count, lies int) *history {
	h := &history{states: make([]state, longestJournal+1)}
	around := func() time.Duration { return time.Duration(random.Int64N(int64(3 * time.Second))) }
	for i := range count {
		length := random.IntN(longestJournal + 1)
		saves := i < longestJournal && random.IntN(2) == 0
		if saves {
			length = i + 1
		}
		at := time.Duration(length) * time.Second
		s := &sighting{call: &Call{Sent: at - around()}, end: at + around(), lengths: []int{length}, saves: saves}
		if !saves && i >= count-lies {
			s.lengths = []int{random.IntN(longestJournal + 1)}
		}
		if !saves && random.IntN(2) == 0 {
			s.lengths = append(s.lengths, random.IntN(longestJournal+1))
			slices.Sort(s.lengths)
		}
		h.sightings = append(h.sightings, s)
	}
	return h
}

// plainlyLinearizable asks Porcupine with the obvious model, which prunes nothing.
func plainlyLinearizable(h *history) bool {
	var operations []porcupine.Operation
	for _, s := range h.sightings {
		operations = append(operations, porcupine.Operation{Input: s, Call: int64(s.call.Sent), Return: int64(s.end)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(before, input, _ any) (bool, any) {
			s := input.(*sighting)
			for _, length := range s.lengths {
				if length > before.(int) || length == before && !s.saves {
					return true, length
				}
			}
			return false, before
		},
	}, operations)
}

func TestPruningChangesNoVerdict(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for i := range 2000 {
		h := randomHistory(random, 12, i%4)
		want := plainlyLinearizable(h)
		verdicts[want]++
		if got := linearize(h) == porcupine.Ok; got != want {
			t.Fatalf("history %d: the pruned model says %t", i, got)
		}
		var c checker
		c.checkOrder(h)
		if (c.violations == nil) != want {
			t.Fatalf("history %d: linearizable is %t, but the check says %v", i, want, c.violations)
		}
	}
	if min(verdicts[true], verdicts[false]) < 200 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

// The calls overlap, so neither rules the other out, and only Porcupine can object.
func TestTwoCallsThatSavedOneEntryHaveNoOrder(t *testing.T) {
	h := &history{states: make([]state, 2)}
	for range 2 {
		h.sightings = append(h.sightings, &sighting{call: new(Call), end: time.Second, lengths: []int{1}, saves: true})
	}
	var c checker
	c.checkOrder(h)
	doctoring{name: "both saved it", promise: Saved, says: "finds no order"}.expect(t, c.violations)
}

func TestHundredsOfOverlappingCallsAreOrdered(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		var c checker
		c.checkOrder(randomHistory(random, 400, 0))
		if c.violations != nil {
			t.Fatal(c.violations)
		}
	}
}
