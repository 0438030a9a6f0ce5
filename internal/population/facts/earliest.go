package facts

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// EarliestDerived bounds the times in derived rows, given a bound on those in their facts. A key that a signal lacks
// may have been pending for a hold-down by then, though not since before it was published.
func (o *Outline) EarliestDerived(inFacts int64, signals bool) int64 {
	earliest := inFacts
	for _, published := range o.Published {
		if signals && published > keyset.Always {
			earliest = min(earliest, max(inFacts-rfc5011.HoldDown, published))
		}
	}
	return earliest
}
