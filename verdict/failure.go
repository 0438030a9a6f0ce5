package verdict

import "halvard.example/rollcall/keyset"

// Failure is a time in which a resolver fails of one cause.
type Failure struct {
	keyset.Span
	Cause Cause
	// MayBeUnserved is set if its caches may meanwhile give it no answers at all, which would then be the cause.
	MayBeUnserved bool
	// Otherwise is why it would fail even if its servers were sound, where the Cause lies with those, or Opaque if
	// that is open.
	Otherwise Cause
	// Lapse is what else it may meanwhile fail of. Where the Cause is Opaque and this is set, that is the only doubt.
	Lapse Lapse
}

// Lapse holds the causes of which only luck spares a resolver, by its own slow clock and by those of its caches.
type Lapse struct{ Own, Caches Cause }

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
