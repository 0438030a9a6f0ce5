package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// begin sets up the state that the resolver has in the last second before the plan.
func (r *Resolver) begin() {
	const before = -1
	b := r.behaviour
	r.cache.seen, r.cache.probeRetry = noSet, hour
	r.halt()
	r.life.image = b.Anchors
	r.seed()
	r.advanceSchedules(before)
	r.cache.since = b.Born

	if r.automatic && b.HasLearned {
		r.loadLearned()
	}
	if b.Born <= before {
		r.life.starts = 1
		r.warmUp()
		r.freezeIfReadOnly(0)
		r.life.crashed = r.life.frozen != nil && r.profile.WhenReadOnly != profile.Continues
		if !r.life.on || r.life.crashed {
			r.halt()
		}
	}
	r.scheduleLife(before)
}

func (r *Resolver) loadLearned() {
	r.store.Resume()
	for _, learned := range r.behaviour.Learned {
		if learned.PendingSince == keyset.Always {
			r.store.Trust(learned.Key)
		} else {
			r.store.Hold(learned.Key, &r.env.World.Sets[0], r.clock.elapsed(learned.PendingSince))
		}
	}
}

// warmUp gives a running resolver a cached key set of random age, and timers to match.
func (r *Resolver) warmUp() {
	w, ages := r.env.World, r.key.For(purposeAge)
	ttl := w.Sets[w.setAt(-1)].TTL
	first, cycle, probeCycle := &r.askers[refetch], r.profile.CappedTTL(ttl), int64(0)
	if r.automatic {
		probeCycle = r.meanInterval(r.probeInterval(ttl, keyset.Never))
		first, cycle = &r.askers[probe], min(cycle, probeCycle)
	}
	fetched := -1 - ages.Below(0, cycle)
	set := w.setAt(fetched - w.Sites[r.home].Propagation)
	if !r.life.on {
		// It has seen nothing since it went off, and has no cache to fill.
		fetched += r.behaviour.Outages[r.life.outage].From
	}
	if r.automatic && !r.behaviour.HasLearned {
		r.recall(w.Sets[set], fetched, probeCycle)
	}
	if !r.life.on {
		return
	}

	first.began = fetched
	r.conclude(first, fetched, &reply{set: set, expires: keyset.Never})
	if r.automatic && !r.store.Off && r.cache.secure() {
		// The first probe after a start is jittered, but this one is in a long series.
		if cycle < probeCycle {
			fetched = -1 - ages.Below(1, probeCycle)
		}
		first.due = r.firstTry(min(fetched+probeCycle, r.holdDownWake(fetched)))
	}
	for kind := range r.askers {
		// A timer that would have run out already is somewhere in its cycle.
		if a := &r.askers[kind]; a.due.Second() < 0 {
			a.due = r.firstTry(ages.Below(2+int64(kind), max(a.due.Second()-first.began, 1)))
		}
	}
	first.background = r.inBackground(first)
	first.rest()
	r.unsettle()
}
