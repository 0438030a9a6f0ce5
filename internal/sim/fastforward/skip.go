package fastforward

import (
	"halvard.example/rollcall/internal/sim/resolver"
	"halvard.example/rollcall/keyset"
)

// skip moves the timers past the events that the proofs cover. The resolver is done with the given second.
func (p *Player) skip(now int64) {
	if p.proofs.present != p.proofs.proven {
		return
	}
	t := &p.r.Timers
	horizon := min(t.Life, p.notice, p.Scene.Until)
	if p.EveryRestart || p.history != nil || !p.skipLives(now, horizon) {
		p.skipFetches(min(horizon, t.Restart.Next))
	}
}

// skipLives goes to the last restart or halt before anything can change, if there is one.
func (p *Player) skipLives(now, horizon int64) bool {
	t, restart := &p.r.Timers, &p.proofs.of[resolver.Restart]
	if t.Restart.Next >= horizon && t.Halt > horizon {
		return false
	}
	repeats := t.Restart.Next < min(horizon, restart.until)
	for kind := range t.Fetch {
		if f := &t.Fetch[kind]; f.Stage != resolver.Idle {
			return false
		} else if repeats && restart.sets[kind] || f.Due != keyset.Never {
			horizon = min(horizon, p.proofs.of[kind].holdsUntil(now))
		}
	}
	if t.Restart.Next < horizon {
		horizon = min(horizon, max(restart.holdsUntil(now), t.Restart.Next))
	}
	switch {
	case t.Halt == horizon:
		t.Restart.Next = keyset.Never
	case t.Restart.Next <= horizon && t.Restart.Next < t.Life && t.Restart.Next < p.notice:
		p.restarts.SeekLast(&t.Restart, horizon)
	default:
		return false
	}
	t.Fetch = [resolver.Fetches]resolver.Fetch{{Due: keyset.Never}, {Due: keyset.Never}}
	return true
}

// skipFetches moves each fetch timer on by whole periods, to the first fetch of any kind that no proof covers.
func (p *Player) skipFetches(horizon int64) {
	t := &p.r.Timers
	var covered [resolver.Fetches]bool
	for kind := range t.Fetch {
		f, proof := &t.Fetch[kind], &p.proofs.of[kind]
		if f.Due >= horizon {
			continue
		}
		limit := min(proof.until, proof.steadyUntil) - proof.took
		if covered[kind] = f.Due < limit && f.Stage == resolver.Idle && (proof.onlyAt == keyset.Never || proof.onlyAt == f.Due); covered[kind] {
			horizon = min(horizon, limit)
		} else {
			horizon = f.Due
		}
	}
	for kind := range t.Fetch {
		if covered[kind] {
			horizon = p.proofs.of[kind].firstToAvoid(t.Fetch[kind].Due, horizon)
		}
	}
	for kind := range t.Fetch {
		f, proof := &t.Fetch[kind], &p.proofs.of[kind]
		if !covered[kind] || f.Due+proof.took >= horizon {
			continue
		}
		skipped := rhythm{first: f.Due + proof.took, period: proof.period, life: proof.life}
		skipped.more = (horizon - 1 - skipped.first) / proof.period
		if f.Due += (skipped.more + 1) * proof.period; proof.onlyAt != keyset.Never {
			proof.onlyAt = f.Due
		}
		if proof.renews {
			if t.Expires = skipped.last() + proof.life; p.history != nil {
				p.history.renew(skipped)
			}
		}
	}
}

// holdsUntil returns the first second from now on in which the proof may not hold.
func (p *proof) holdsUntil(now int64) int64 {
	if p.drop(now); len(p.avoid) == 0 {
		return p.until
	}
	return min(p.until, p.avoid[0].From)
}

// drop forgets the times to avoid that are over at a second.
func (p *proof) drop(now int64) { p.avoid = notOver(p.avoid, now) }

func notOver(spans []keyset.Span, now int64) []keyset.Span {
	if len(spans) == 0 || spans[0].To > now {
		return spans
	}
	return spans[1+gallop(0, len(spans), func(i int) bool { return spans[i].To <= now }):]
}

// firstToAvoid returns the first fetch from the one due on that falls in a time to avoid, or the horizon if that is sooner.
func (p *proof) firstToAvoid(due, horizon int64) int64 {
	p.drop(due)
	for spans := p.avoid; len(spans) > 0 && spans[0].From < horizon && due < horizon; spans = notOver(spans, due) {
		if spans[0].From <= due {
			return due
		}
		due += int64((uint32(spans[0].From-due-1)/uint32(p.period) + 1) * uint32(p.period))
	}
	return horizon
}
