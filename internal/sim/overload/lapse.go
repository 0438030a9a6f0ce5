package overload

import "halvard.example/rollcall/keyset"

// lapse takes on the probes of a wave that failed in a tick, in a class whose caches outlive that. Their resolvers
// probe again now and then, and any that has had no answer when its Grace is over fetches for its clients.
// Those whose probes failed together expire together, so they are a wave of their own.
func (s *solver) lapse(from *wave, tick keyset.Span) {
	const faint = 0x1p-256 // The share of its first members that is left must not underflow.
	c, amount := from.class, from.failed
	if from.lapse == nil || from.lapse.left < faint {
		from.lapse = &wave{class: c, lapsing: true, left: 1}
	}
	w := from.lapse
	s.activate(w)
	w.release(-amount)
	w.probing += amount

	next := arrival{Span: keyset.Span{From: tick.From + int64(c.Grace), To: tick.To + int64(c.Grace)}, wave: w}
	next.From = max(next.From, tick.To)
	s.expectEcho(&w.echoes[0], next, amount, tick)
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
