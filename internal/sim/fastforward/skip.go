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
	if t.Restart.Next < horizon && !p.EveryRestart && p.history == nil && p.skipRestarts(now, horizon) {
		return
	}
	p.skipFetches(min(horizon, t.Restart.Next))
}

// skipRestarts goes to the last restart before anything can change, if there is one.
func (p *Player) skipRestarts(now, horizon int64) bool {
	t, restart := &p.r.Timers, &p.proofs.of[resolver.Restart]
	if horizon = min(horizon, restart.until); t.Restart.Next >= horizon {
		return false
	}
	horizon = min(horizon, restart.clearUntil(now))
	for kind := range t.Fetch {
		if f := &t.Fetch[kind]; f.Stage != resolver.Idle {
			return false
		} else if restart.sets[kind] || f.Due != keyset.Never {
			proof := &p.proofs.of[kind]
			if horizon = min(horizon, proof.until); horizon > now {
				horizon = min(horizon, proof.clearUntil(now))
			}
		}
	}
	if t.Restart.Next >= horizon {
		return false
	}
	p.restarts.SeekLast(&t.Restart, horizon)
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

// clearUntil returns the start of the first time to avoid that is not over.
func (p *proof) clearUntil(now int64) int64 {
	if p.drop(now); len(p.avoid) == 0 {
		return keyset.Never
	}
	return p.avoid[0].From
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
