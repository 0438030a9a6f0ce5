package verdict

import "halvard.example/rollcall/keyset"

// Failure is a time in which a resolver fails of the same causes, or is in doubt.
type Failure struct {
	keyset.Span
	// Cause is the first thing that goes wrong for the resolver, or else why nobody knows whether anything does.
	Cause Cause
	// Movable is set if drops that were not played could move the failure out of this time. A record has it all the
	// same, but no decision may rest on it.
	Movable bool
	// Also holds the other causes of which each alone would fail the resolver meanwhile.
	Also CauseSet
	// Maybe holds the causes that might fail it, along with Opaque if more than timing leaves that open.
	// A doubt that lists none may be about any.
	Maybe CauseSet
}

// Spans returns the times of failures that are in order, whatever their causes. No two of them touch.
func Spans(failures []Failure) (spans []keyset.Span) {
	for _, failure := range failures {
		if last := len(spans) - 1; last >= 0 && spans[last].To == failure.From {
			spans[last].To = failure.To
		} else {
			spans = append(spans, failure.Span)
		}
	}
	return spans
}
