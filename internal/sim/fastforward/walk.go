package fastforward

import (
	"halvard.example/rollcall/internal/sim/resolver"
)

// Near a signature's end, each fetch sets its timer by what is left on the resolver's own clock, so no two are alike.
// Looking for a proof among them costs as much as playing them. So from an event that cannot be repeated a Player
// walks: it plays events as the plain scheduler does, until one promises a skip that is worth the search.

const (
	// worthSkipping is how many fetches a proof must be likely to cover.
	worthSkipping = 4
	// patience is how many repeatable events in a row end a walk in any case, since the next key set may be alike.
	patience = 4
)

// walk goes on from the event that was just played, and returns the second of the last one.
// That one has been recorded, but not shown.
func (p *Player) walk(now int64) int64 {
	r := &p.r
	last := p.Steps + stepsPerInterruption
	for repeatable := 0; ; {
		r.Record(now)
		next := r.Next()
		if next >= min(p.notice, p.end, p.nextLook()) || p.Steps == last || repeatable == patience {
			return now
		}
		if next > now {
			p.show(now)
		}
		now, p.now = next, next
		event := r.Step()
		p.Steps++
		switch {
		case r.Consulted.Until <= now:
			repeatable = 0
		case promising(r, event, now):
			repeatable = patience
		default:
			repeatable++
		}
	}
}

// promising reports whether a repeatable event is likely to come many more times.
func promising(r *resolver.Resolver, event resolver.Event, now int64) bool {
	if event >= resolver.Fetches {
		return true
	}
	lasts := min(r.Consulted.Until, r.Consulted.SetsUntil) - now
	return lasts/worthSkipping > r.Timers.Fetch[event].Due-now
}
