package resolver

import "halvard.example/rollcall/keyset"

// A forwarder takes its TTLs from its cache, so its fetches have no period of their own. These are its ways to skip them.

// followExpiries passes over a forwarder's fetches by following them through its cache's history, if it can.
func (r *Resolver) followExpiries(a *asker, now int64, got *reply, c cycle) bool {
	cache, recorded := r.env.Upstream.(*History)
	switch {
	case !recorded || now != a.began:
		return false
	case a.kind == refetch && (r.profile.ClientFetchesAreSeen && r.store.TimersMove() || r.env.History != nil):
		return false // it needs its last fetch
	case r.env.History != nil && !r.mayRecordProbesOnly(a, c):
		return false
	}
	client := &r.askers[refetch]
	if horizon := r.horizon(a, client, now); a.due.Second() < horizon {
		life := r.profile.CappedTTL(r.env.World.Sets[got.set].TTL)
		refetches := chain{cache: cache, life: life, next: client.due.Second(), left: client.untilLoss}
		if a.kind == refetch {
			refetches.follow(horizon)
		} else {
			r.followProbes(a, got, c, &refetches, horizon)
		}
		client.due, client.untilLoss, client.background = r.firstTry(refetches.next), refetches.left, false
	}
	r.cache.inheritedAt = keyset.Always
	if a.kind == probe || !r.lossless() {
		a.calm = 0
	}
	return true
}

// mayRecordProbesOnly reports whether a forwarding cache's History may work out its refetches on demand.
func (r *Resolver) mayRecordProbesOnly(a *asker, c cycle) bool {
	const deepest = 2 // working out an offer takes several from the cache above
	return r.env.Depth <= deepest && r.lossless() && a.due.Second() == a.began+c.period
}

func (r *Resolver) followProbes(a *asker, got *reply, c cycle, refetches *chain, horizon int64) {
	first := a.due.Second()
	end := min(horizon, first+min(a.untilLoss, horizon)*c.period)
	if r.store.TimersMove() || r.env.History != nil {
		end -= c.period // the last leaves more behind than its timers
	}
	next := refetches.followProbes(first, end, probing{c, r.budget()})
	a.due, a.untilLoss = r.firstTry(next), a.untilLoss-(next-first)/c.period
	if r.env.History != nil && next > first {
		refetches.follow(next)
		r.env.History.repeat(r, a.began, got, series{first: a.began, last: next - c.period, period: c.period, life: refetches.life, refetches: true})
	}
}

// inheritedCycle returns the period of a forwarder whose expiries cannot be followed, or zero if it has none yet.
func (r *Resolver) inheritedCycle(a *asker, now int64, got *reply, c cycle) int64 {
	held, outlook := &r.cache, &got.outlook
	ownLife := r.profile.CappedTTL(r.env.World.Sets[got.set].TTL)

	if a.kind == probe {
		a.calm = min(a.calm, outlook.RhythmUntil)
		longestGap := max(c.period, a.due.Second()-a.began) // the first of a series is jittered
		if min(ownLife, outlook.LeastLife) > longestGap+r.budget() {
			return c.period
		}
		return 0
	}

	a.calm = min(a.calm, outlook.RhythmUntil)
	if ownLife <= outlook.LeastLife {
		return c.period
	}
	if held.expires != got.expires || held.expires <= now {
		return 0
	}
	// Two expiries in a row that are taken from one rhythm lie at the same point of it.
	previous, sameRhythm := held.inheritedExpiry, held.inheritedAt >= outlook.RhythmFrom
	held.inheritedExpiry, held.inheritedAt = held.expires, a.began
	if sameRhythm && previous == a.began {
		return held.expires - previous
	}
	return 0
}
