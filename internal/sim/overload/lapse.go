package overload

import "halvard.example/rollcall/keyset"

// faint is the least share of its first members that a wave may have left, lest that underflow.
const faint = 0x1p-256

// lapse takes on the probes of a wave that failed in a tick, in a class whose caches outlive that. Their resolvers
// probe again now and then, and any that has had no answer when its Grace is over fetches for its clients.
// Those whose probes failed together expire together, so they are a wave of their own.
func (s *solver) lapse(from *wave, tick keyset.Span) {
	c, amount := from.class, from.failed
	if from.lapse == nil || from.lapse.left < faint {
		from.lapse = &wave{class: c, lapsing: true, left: 1}
	}
	w := from.lapse
	s.activate(w)
	w.release(-amount)
	w.probing += amount

	s.expire(from, w, tick)
}

// expire has those of a wave whose probes failed in a tick fetch for their clients, in another, when their Grace is over.
func (s *solver) expire(from, to *wave, tick keyset.Span) {
	s.expectEcho(&to.expiring, arrival{Span: from.afterPause(tick, from.class.Grace), wave: to}, from.failed, tick)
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
