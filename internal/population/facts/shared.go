package facts

import "halvard.example/rollcall/internal/population/value"

// SignalIn returns as much of a dated signal's row as holds for every resolver at its address: the keys that were seen.
func SignalIn(row *value.Row) (seen value.Row) {
	for _, field := range [...]int{value.Anchors, value.Learned, value.ObservedAt, value.SeenBefore} {
		seen[field] = row[field]
	}
	seen[value.Source], seen[value.Updates] = signalSource, opaque
	return seen
}

// WithSignalsOf returns the set with the signals that another resolver at its address has.
func (s Set) WithSignalsOf(other Set) Set {
	for _, f := range other {
		if f.isSignal() && !f.Retracted {
			s = s.With(f)
		}
	}
	return s
}
