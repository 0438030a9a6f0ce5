package judge

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/report"
	"halvard.example/rollcall/verdict"
)

// RestsOnOverload reports whether a no-go would be none without the failures that a lottery may be behind.
// That includes those of a cache's clients.
func (f *Frame) RestsOnOverload(t *Tally) bool {
	lenient := *f
	lenient.excepted |= verdict.SetOf(verdict.Overload, verdict.UpstreamFailing)
	judged := f.empty()
	lenient.judge(&judged, t)
	return judged.Decision != report.NoGo
}

// The records under overload are estimates. They have been too gloomy by any factor where few resolvers fail, or
// through a cache. Where many fail at once, they have been by up to 3.6 times, in height or in length.
const (
	manyAtOnce, gloomFactor = 1000, 4
	// aftermath is how long a cache's clients may go on failing once it is answered.
	aftermath = input.Hour
)

// AddCache notes whether overload fails a shared cache in the phase, given the failures of each of its behaviours.
func (t *Tally) AddCache(f *Frame, failures [][]verdict.Failure) {
	for _, behaviour := range failures {
		for _, one := range behaviour {
			t.cacheOverloads += count(one.Cause == verdict.Overload && one.From < f.phase.To && one.To > f.phase.From)
		}
	}
}

// BreaksLimitsClearly reports whether a no-go would be one even if its estimate of overload were far out.
// Either it is one without any overload, and without the failures of clients near that, if it reached a cache.
// Or it is one with a part of
// the overload of the minutes in which many fail, for several times as long as the limits allow.
func (f *Frame) BreaksLimitsClearly(t *Tally) bool {
	patient, limits := *f, *f.limits
	limits.For *= gloomFactor
	patient.limits, patient.graceEnd = &limits, f.graceEnd+(gloomFactor-1)*limits.After
	without, withPart := limitGauge{frame: f}, limitGauge{frame: &patient}
	calmFrom := keyset.Always
	for s := range f.stretches(t) {
		level, overloaded := s.known(), count(!f.excepted.Has(verdict.Overload))*s.overloaded.users
		if s.overloaded.resolvers > 0 && t.cacheOverloads > 0 {
			calmFrom = s.To + aftermath
		}
		if s.To <= calmFrom && !f.excepted.Has(verdict.UpstreamFailing) {
			level.total -= s.behindCaches
		}
		level.total -= overloaded
		without.pass(&s, level)
		level.total += count(s.overloaded.resolvers >= manyAtOnce*s.seconds) * overloaded / gloomFactor
		withPart.pass(&s, level)
	}
	withPart.atEnd = reading{} // A storm that is still on may really have been over.
	breaks := func(g *limitGauge) bool {
		_, margin := g.tightest(t.Users)
		return margin.Sign() < 0
	}
	return breaks(&without) || breaks(&withPart)
}
