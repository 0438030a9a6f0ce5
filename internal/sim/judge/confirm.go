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
	lenient.excepted[verdict.Overload], lenient.excepted[verdict.UpstreamFailing] = true, true
	judged := f.empty()
	lenient.judge(&judged, t)
	return judged.Decision != report.NoGo
}

// The records under overload are estimates. They have been too gloomy by any factor where few resolvers fail, or
// through a cache. Where many fail at once, they have been by up to two and a half times.
const (
	manyAtOnce, gloomFactor = 1000, 4
	// aftermath is how long a cache's clients may go on failing once it is answered.
	aftermath = input.Hour
)

// BreaksLimitsClearly reports whether a no-go would be one however far its estimate of overload is out. That counts
// only in part, and only in minutes in which many fail of it. Near any such failure, those of clients do not count.
func (f *Frame) BreaksLimitsClearly(t *Tally) bool {
	gauge, calmFrom := limitGauge{frame: f}, keyset.Always
	for s := range f.stretches(t) {
		level := s.known()
		if s.overloaded.resolvers > 0 {
			calmFrom = s.To + aftermath
		}
		if s.To <= calmFrom && !f.excepted[verdict.UpstreamFailing] {
			level.total -= s.behindCaches
		}
		if !f.excepted[verdict.Overload] {
			many := s.overloaded.resolvers >= manyAtOnce*s.seconds
			level.total += count(many)*s.overloaded.users/gloomFactor - s.overloaded.users
		}
		gauge.pass(&s, level)
	}
	_, margin := gauge.tightest(t.Users)
	return margin.Sign() < 0
}
