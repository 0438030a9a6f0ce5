package resolver

import (
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// spread is what is known of how a resolver's timers lie among those of all others. A timer that is spread evenly
// over its period is in step with nobody, and a census need not list it. Whenever that is in doubt, it is listed.
type spread struct {
	// over holds the time over which each timer is spread evenly, or zero. periods holds theirs in the present spell.
	over, periods [Fetches]int64
	// failedByChance is when it began to fail by chance, or zero.
	failedByChance int64
}

// set says of both timers whether they are spread over any period that they may have.
func (s *spread) set(even bool) {
	s.over = [Fetches]int64{}
	if even {
		s.over = [Fetches]int64{keyset.Never, keyset.Never}
	}
}

// fit gives a timer its period, and reports whether it is spread over all of that, to within an eighth.
// A shorter period folds the spread, and the part that is left over lies on top of the rest from then on.
func (s *spread) fit(kind Event, period int64) (even bool) {
	over := s.over[kind]
	if period > over+over/8 || period < over && period > over/8 && over%period != 0 {
		s.over[kind] = 0
	}
	s.over[kind], s.periods[kind] = min(s.over[kind], period), period
	return s.over[kind] > 0
}

// byChance reports whether the present event is a start at a random time, or an ordinary fetch that loss defeated.
func (r *Resolver) byChance(event Event, now int64) bool {
	if event < Fetches {
		lost := r.outcomes[event].trouble == verdict.PacketLoss && r.Timers.Fetch[event].Stage == Idle
		return lost && r.entry.spread.over[event] > 0
	}
	return r.started == now && (r.entry.atRandom || event == Restart && len(r.restarts.Cycles) == 0)
}

// spreadIfOnTime is for an event that has set both timers. A set that was about to expire brings them into step.
func (r *Resolver) spreadIfOnTime(atRandom bool, now int64) {
	r.entry.spread.set(atRandom)
	for kind := range Fetches {
		if r.entry.answer.got && !r.onTime(kind, now, true) {
			r.entry.spread.over[kind] = 0
		}
	}
}

// followSpread keeps a timer's spread through an event that begins a spell, if the event left the timer alone or set it
// a period after its own usual time. Anything else may have brought it into step with others.
// It reports whether the event's own second was a random one.
func (r *Resolver) followSpread(event Event, now int64, before *[Fetches]Fetch) (atRandom bool) {
	e, s := &r.entry, &r.entry.spread
	if now >= e.spell.Restart {
		s.over = [Fetches]int64{}
		if len(r.restarts.Cycles) == 0 {
			s.over = s.periods
		}
	}
	a, failedAt := &e.answer, s.failedByChance
	// Those who wait out an outage are answered together.
	waited := a.took > 0 && a.site == r.route.Home && r.outcomes[a.kind].snag != verdict.FragmentsLost
	s.failedByChance = 0
	switch {
	case r.byChance(event, now):
		r.spreadIfOnTime(true, now)
		if e.demand.Period == 0 {
			s.failedByChance = now
		}
		return true
	case r.started == now:
		s.set(false)
		return false
	case failedAt != 0:
		atRandom = now-failedAt < overload.Brief && !waited && r.cache.trouble == verdict.NoCause
		r.spreadIfOnTime(atRandom, now)
		return atRandom
	}
	atRandom = event < Fetches && s.over[event] > 0 && !a.drawn && !waited
	for kind := range Fetches {
		switch timer := r.Timers.Fetch[kind]; {
		case timer == before[kind], kind == event && timer.Stage == Trying:
		case atRandom && a.got && r.onTime(kind, now, a.first) && kind <= event:
			s.over[kind] = s.over[event]
		default:
			s.over[kind] = 0
		}
	}
	return atRandom
}
