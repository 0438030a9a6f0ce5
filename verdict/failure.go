package verdict

import "halvard.example/rollcall/keyset"

// Failure is a time in which a resolver fails of one cause.
type Failure struct {
	keyset.Span
	Cause Cause
	// MayBeUnserved is set if its caches may meanwhile give it no answers at all, which would then be the cause.
	MayBeUnserved bool
	// Otherwise is why it would fail even if its servers were sound, where the Cause lies with those, or Opaque if
	// that is open. Where the Cause is Opaque, it is the only one that it may have, if that is known.
	Otherwise Cause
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
