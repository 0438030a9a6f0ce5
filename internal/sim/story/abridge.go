package story

import "slices"

// eventsAtEachEnd is how many events a long phase keeps at its start, at its first failure and at its end.
const eventsAtEachEnd = 4

// A Passage is a run of events that are all worth showing, or all Folded away.
type Passage struct {
	Events []Event
	Folded bool
}

// Abridge folds the middle of each long phase, where a resolver that restarts every week repeats itself.
func Abridge(events []Event) []Passage {
	var passages []Passage
	for len(events) > 0 {
		length := 1
		for length < len(events) && events[length].Kind != Step && events[length].Kind != Unplayed {
			length++
		}
		phase := events[:length]
		failure := slices.IndexFunc(phase, func(e Event) bool { return e.Kind == Failure })
		for i, event := range phase {
			nearAnEnd := i <= eventsAtEachEnd || i >= length-eventsAtEachEnd
			nearFailure := i > failure-eventsAtEachEnd && i <= failure+1
			folded := length > 4*eventsAtEachEnd && !nearAnEnd && !nearFailure
			if len(passages) == 0 || passages[len(passages)-1].Folded != folded {
				passages = append(passages, Passage{Folded: folded})
			}
			last := &passages[len(passages)-1]
			last.Events = append(last.Events, event)
		}
		events = events[length:]
	}
	return passages
}
