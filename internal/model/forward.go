package model

import "halvard.example/rollcall/internal/root"

// followExpiries passes over a forwarder's fetches by following them through its cache's history, if it can.
func (r *Resolver) followExpiries(a *asker, now int64, got *reply, c cycle) bool {
	cache, recorded := r.env.Upstream.(*History)
	switch {
	case !recorded || now != a.began:
		return false
	case a.kind == refetch && (r.store.TimersMove() || r.env.History != nil):
		return false // it needs its last fetch
	case r.env.History != nil && !r.mayRecordProbesOnly(a, c):
		return false
	}
	client, horizon := &r.askers[refetch], r.horizon(a, now, c)
	if a.due.Second() < horizon {
		life := r.profile.CappedTTL(r.env.World.Sets[got.set].TTL)
		refetches := chain{cache: cache, life: life, next: client.due.Second(), left: client.untilLoss}
		if a.kind == refetch {
			refetches.follow(horizon)
		} else {
			r.followProbes(a, got, c, &refetches, horizon)
		}
		client.due, client.untilLoss = r.firstTry(refetches.next), refetches.left
	}
	r.cache.inheritedAt = root.Always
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
