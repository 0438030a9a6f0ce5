package model

import (
	"halvard.example/rollcall/internal/profile"
	"halvard.example/rollcall/internal/root"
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
		if learned.PendingSince == root.Always {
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
		probeCycle = r.meanInterval(r.probeInterval(ttl, root.Never))
		first, cycle = &r.askers[probe], min(cycle, probeCycle)
	}
	fetched := -1 - ages.Below(0, cycle)
	set := w.setAt(fetched - w.Sites[r.home].Propagation)
	if !r.life.on {
		// It has seen nothing since it went off, and has no cache to fill.
		if away := r.behaviour.Outages[r.life.outage].From; r.automatic && !r.behaviour.HasLearned {
			r.learnBeforeOutage(w.Sets[set], away-1-ages.Below(0, cycle), probeCycle)
		}
		return
	}
	if r.automatic && !r.behaviour.HasLearned {
		r.learnEarlierKeys(&w.Sets[set], fetched, probeCycle)
	}

	first.began = fetched
	r.conclude(first, fetched, &reply{set: set, expires: root.Never})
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

// learnBeforeOutage gives the store what it knew at its last fetch, which may lie before the timeline's first set.
func (r *Resolver) learnBeforeOutage(set root.KeySet, fetched, probeCycle int64) {
	for i, key := range r.env.World.Keys {
		if key.PublishedSince > fetched {
			set.Published &^= 1 << i
		}
	}
	if fetched >= r.behaviour.Born {
		r.learnEarlierKeys(&set, fetched, probeCycle)
		r.store.Observe(&set, true, fetched)
	}
}

// learnEarlierKeys gives the store what it would have learned before its last fetch.
func (r *Resolver) learnEarlierKeys(set *root.KeySet, fetched, probeCycle int64) {
	if !r.store.Verifies(set) {
		return
	}
	keys, born := r.env.World.Keys, r.behaviour.Born
	atBirth := *set
	for i := range keys {
		// An image of unknown age is taken to be no older than the published keys that it holds.
		inImage := born == root.Always && r.store.Trusted&(1<<i) != 0
		if keys[i].PublishedSince > born && !inImage {
			atBirth.Published &^= 1 << i
		}
	}
	r.store.Observe(&atBirth, true, born)
	if born == root.Always {
		r.store.MissingSince(fetched) // A key that was shipped early has not been waiting for ever.
	}
	for i := range keys {
		key := set.Published &^ atBirth.Published & (1 << i)
		seen := keys[i].PublishedSince + r.key.For(purposeAge).Below(-1, probeCycle)
		if away, back := root.Within(r.behaviour.Outages, seen); away && key != 0 {
			seen, r.blame.missed = back, r.blame.missed|key
		}
		if key != 0 && seen < fetched {
			r.store.Hold(key, set, seen)
		}
	}
}
