package fastforward

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// tellLives is skipLives for a resolver with a Wire, whose next event is a restart with an edge that repeats.
// It reports whether any life was passed over.
func (p *Player) tellLives(start *edge, until, now int64) bool {
	r, t := &p.r, &p.r.Timers
	p.borrow(resolver.Restart, start, until, now)
	until = p.prolong(resolver.Restarted, start, until)
	var periods [resolver.Fetches]int64
	horizon, sends := min(t.Life, p.notice, p.end, until, p.until-int64(start.lead)), start.Competed
	for kind, set := range start.sets {
		proof := &p.proofs.of[kind]
		switch {
		case t.Fetch[kind].Stage != resolver.Idle, set && proof.postpones != 0:
			return false
		case !set:
			continue
		case proof.errand == resolver.Errand{}:
		case proof.errand != r.UsualErrand() || proof.took > 0 || proof.onlyAt != keyset.Never:
			return false
		default:
			periods[kind], sends = proof.period, true
		}
		horizon = min(horizon, proof.until)
	}
	if sends && now < horizon {
		horizon = r.StraightUntil(now, min(horizon, r.NextRisk(now)))
	}
	lives := r.LivesLike(&start.Effect, periods)
	for t.Restart.Next < min(horizon, p.end) && r.PassLives(&lives, min(horizon, p.end)) {
		p.toldUntil, p.end = t.Restart.Next, max(p.end, t.Restart.Next) // The Wire may have called Shorten.
	}
	return t.Restart.Next > now
}
