package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/population"
	"halvard.example/rollcall/profile"
)

// A life of the daemon runs from a start to the next restart or outage. While the
// world stays calm, every life goes the same way: a fetch at once, then a series
// of the same asker's fetches, and perhaps a series of refetches beside the probes.
// So Run only counts those fetches, without making them.

// skipRestarts passes over whole lives that would go as this one does. It leaves the
// resolver idle until the event that ends the last of them, which starts it afresh.
//
// deadline is when the first of the anchors' timers runs out.
func (r *Resolver) skipRestarts(a *asker, now int64, got *reply, c cycle, deadline int64) bool {
	horizon := min(a.calm, r.skipUntil, r.env.Account.phaseOver())
	if r.life.planned >= min(horizon, deadline) || !r.fetchRepeats(a, now, got, c) || !r.anchorsRepeat(a, got, c) {
		return false
	}
	// Timers that are stored run on through restarts. Those that are lost start again in each life.
	longest := deadline - now
	if !r.forgets() {
		horizon, longest = min(horizon, deadline), keyset.Never
	}
	if b := r.behaviour; b.State == population.ReadOnly && b.ReadOnlyFrom > now {
		horizon = min(horizon, b.ReadOnlyFrom)
	}
	if r.life.planned >= horizon {
		return false
	}
	var lives lives // A literal would be built apart and copied.
	lives.r, lives.a, lives.cycle, lives.singles.Count = r, a, c, 1
	lives.lag, lives.horizon, lives.longest = now-a.began, horizon, longest
	if !lives.skipRest(got) {
		return false
	}
	for more := true; more; {
		more = lives.skipToUpheaval() && lives.skipOutage(now)
	}
	lives.flush()
	r.askers[probe].due, r.askers[refetch].due = Never, Never
	r.scheduleLife(now)
	return true
}

// fetchRepeats reports whether every fetch of a life would go as this one did, given the same anchors.
func (r *Resolver) fetchRepeats(a *asker, now int64, got *reply, c cycle) bool {
	l, lag, other := &r.life, now-a.began, &r.askers[refetch]
	switch {
	case !r.unwatched || r.env.History != nil || l.due.Second() != l.planned || r.askers[flood].due != Never:
		return false
	case got.inherited && (lag > 0 || !r.mayNotCount()), !got.inherited && !c.contended:
		return false
	case l.stranded && r.behaviour.State == population.Lost && !r.isFresh(a):
		return false // a restart makes it try its cache again
	case got.set == noSet && !a.background:
		return false // the trouble is not its own, and may send it to another site
	case a.kind != probe:
		return a.kind == refetch && (!r.automatic || r.isFresh(a)) && (got.set != noSet || r.isFresh(a))
	case other.active || other.due.Second() <= now || 2*c.period-c.interval <= lag:
		return false
	case r.store.Off && (lag > 0 || r.env.Upstream != nil):
		return false // it validates until its probe ends, and may ask differently after that
	}
	return r.isFresh(a) || c.renews && !r.store.Off
}

// isFresh reports whether the fetch was its life's first. Only that shows what a restart does to the anchors.
func (r *Resolver) isFresh(a *asker) bool { return a.began == r.cache.since }

// forgets reports whether a restart takes the anchors back to an earlier state.
func (r *Resolver) forgets() bool {
	return !r.automatic || r.behaviour.State == population.Lost || r.life.frozen != nil
}

// anchorsRepeat reports whether every life would end with the anchors as they are now.
func (r *Resolver) anchorsRepeat(a *asker, got *reply, c cycle) bool {
	store := &r.store
	switch {
	case r.life.frozen != nil && !r.reloadsAlike(a):
		return false
	case !r.automatic:
		return r.isFresh(a) || store.Trusted == r.life.image // or a restart would bring a dropped anchor back
	case r.forgets():
		return r.isFresh(a) && r.profile.AddHoldDown > 0
	case a.learned || !store.OutlivesRestart(r.clock.elapsed(a.began)) || store.Off && a.kind == probe:
		return false
	case store.Seeded() && (!r.isFresh(a) || store.Revoked != 0):
		return false // the next start may seed it again
	}
	return store.Pending == 0 || c.secure && store.Pending&^r.env.World.Sets[got.set].Published == 0
}

// reloadsAlike reports whether a read-only disk gives each life the same start, with no timer running.
func (r *Resolver) reloadsAlike(a *asker) bool {
	p, frozen := r.profile, r.life.frozen
	return p.WhenReadOnly == profile.Continues && !p.StatelessUntilVerified &&
		a.began > r.behaviour.ReadOnlyFrom && frozen.Pending|frozen.Missing|frozen.Revoked == 0
}
