package overload

import (
	"math/bits"

	"halvard.example/rollcall/keyset"
)

// lapse enters some probes that failed in a tick, of a class whose caches outlive that. Their resolvers probe
// again now and then, and any that has had no answer when its Grace is over fetches for its clients.
// Those whose probes failed together expire together, so they are a wave of their own, which is kept in a slot.
func (s *solver) lapse(c *class, slot **wave, amount float64, tick keyset.Span, sharp bool) {
	const faint = 0x1p-256 // The share of its first members that is left must not underflow.
	if amount == 0 {
		return
	}
	if *slot == nil || (*slot).left < faint {
		*slot = &wave{class: c, lapsing: true, left: 1}
	}
	w := *slot
	s.activate(w)
	w.release(-amount)
	w.probing += amount

	next := arrival{Span: keyset.Span{From: tick.From + int64(c.Grace), To: tick.To + int64(c.Grace)}, wave: w, left: 1}
	if !sharp {
		// On a grid that all share, the ticks of one lapse do not breed more in the next.
		grid := int64(1) << bits.Len32(uint32(c.Grace)/32)
		next.From, next.To = next.From/grid*grid, (next.To+grid-1)/grid*grid
	}
	next.From = max(next.From, tick.To)
	s.expectEcho(&w.echoes[0], next, amount/w.left, tick)
}

// advanceProbes plays a tick of a wave of failed probes, and returns how many are answered.
func (w *wave) advanceProbes(missed, seconds float64) (answered float64) {
	w.probing = max(w.probing-times(w.arriving, seconds), 0)
	stay := decay(times(seconds, 1-missed) / w.class.reprobeGap())
	if times(w.probing, stay) < nobody && missed == 0 {
		stay = 0
	}
	answered, w.probing, w.left = times(w.probing, 1-stay), times(w.probing, stay), times(w.left, stay)
	return answered
}
