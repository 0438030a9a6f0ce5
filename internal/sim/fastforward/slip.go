package fastforward

import "halvard.example/rollcall/internal/sim/resolver"

// slip takes a resolver through fetches at a site that drops some of them. Where a later try does just what the first
// would have, a drop only delays the timer. It reports whether it has made any.
func (p *Player) slip(horizon int64) (moved bool) {
	const calmAfter = 6
	r, t := &p.r, &p.r.Timers
	var known [resolver.Fetches]int64 // until when each kind is delayed and no more
	for answered := 0; answered < calmAfter; {
		kind := resolver.Refetch
		if t.Fetch[resolver.Probe].Due <= t.Fetch[kind].Due {
			kind = resolver.Probe
		}
		f, proof := &t.Fetch[kind], &p.proofs.of[kind]
		now, over := f.Due, f.Due+r.LongestFetch()
		other := &t.Fetch[1-kind]
		if over >= min(horizon, p.end, proof.until, other.Due) || f.Stage|other.Stage != resolver.Idle {
			return moved
		}
		if known[kind] == 0 {
			known[kind] = p.onlyDelayedUntil(kind, now)
		}
		if over >= known[kind] {
			return moved
		}
		luck := r.TryLuck(kind, now, proof.period)
		if luck == resolver.Unusual || luck == resolver.Unanswered {
			return moved || luck == resolver.Unanswered
		}
		answered++
		if luck != resolver.Uncontested {
			answered = 0
		}
		if proof.renews {
			t.Expires = f.Due + proof.life
		}
		f.Due += proof.period
		p.Slips++
		moved = true
	}
	return true
}

// onlyDelayedUntil returns until when a fetch that has a borrowed proof does the same if it is answered late.
func (p *Player) onlyDelayedUntil(kind resolver.Event, now int64) int64 {
	proof := &p.proofs.of[kind]
	if p.class == nil || p.node == nil || p.proofs.node != p.node || now >= p.until ||
		proof.errand != p.r.UsualErrand() || proof.took != 0 || proof.postpones != 0 || len(p.r.Upstreams) > 0 {
		return now
	}
	cue := p.r.UsualCue(kind)
	dropped, droppedUntil := p.edge(cue+resolver.Defeated, now)
	late, lateUntil := p.edge(cue.Late(), now)
	if dropped == nil || dropped.to != p.node || !dropped.OnlyWaits() || late == nil || !late.steady || late.Shows ||
		int64(late.period) != proof.period || late.Renewed != proof.renews || int64(late.Lifetime) != proof.life ||
		late.Dating.Stamped != 0 {
		return now
	}
	return min(droppedUntil, lateUntil)
}
