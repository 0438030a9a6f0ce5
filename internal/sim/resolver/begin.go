package resolver

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// begin sets up the state that the resolver has in the last second before the plan.
func (r *Resolver) begin() {
	const before = -1
	b := r.behaviour
	r.set = NoSet
	r.seen = NoSet
	r.started = b.Born
	r.cache.probeRetry = input.Hour
	r.halt()
	r.life.image, r.Timers.Restart.Next = b.Anchors, keyset.Never
	r.life.clockSetAt, r.upkeep = keyset.Never, upkeep{repairAt: keyset.Never, refreshAt: keyset.Never}
	r.awaitEvidence(0)
	r.seed()
	r.advanceSchedules(before)

	if r.automatic && (r.startsFromLearned() || r.observedEarlier()) {
		r.loadLearned()
	}
	if b.Born <= before {
		r.life.born, r.starts = true, 1
		if b.ClockSetAfter > 0 && r.lastStart()+b.ClockSetAfter > 0 {
			r.awaitClock(r.lastStart())
		}
		r.warmUp()
		r.freezeIfReadOnly(0)
		r.life.crashed = r.life.frozen != nil && r.profile.WhenReadOnly != profile.Continues
		if !r.life.on || r.life.crashed {
			r.halt()
		} else if len(r.Upstreams) > 0 {
			r.followUpstreams(before)
		}
	}
	if r.life.on {
		r.restarts.Seek(&r.Timers.Restart, 0)
	}
	r.scheduleLife(before)
	r.planUpkeep(before)
}

func (r *Resolver) loadLearned() {
	r.store.Resume()
	for _, learned := range r.behaviour.Learned {
		if learned.PendingSince == keyset.Always {
			r.store.Trust(learned.Key)
		} else {
			firstSeen := &r.World.Sets[r.World.SetAt(min(learned.PendingSince, r.behaviour.ObservedAt-1))]
			r.store.Hold(learned.Key, firstSeen, r.clock.elapsed(learned.PendingSince))
		}
	}
}

// warmUp gives a running resolver a cached key set of random age, and timers to match.
func (r *Resolver) warmUp() {
	w := r.World
	ages := r.key.For(purposeAge)
	home := int(r.route.Home)
	ttl := w.Sets[r.served(home, -1)].TTL
	first := Refetch
	cycle := max(r.profile.CappedTTL(ttl), 1)
	probeCycle := int64(0)
	if r.automatic {
		probeCycle = meanInterval(r.profile, r.probeInterval(r.probedTTL(ttl), keyset.Never))
		first, cycle = Probe, min(cycle, probeCycle)
	}
	fetched := -1 - ages.Below(0, cycle)
	var got reply
	r.receive(home, fetched, &got)
	if !r.life.on {
		// It has seen nothing since it went off, and has no cache to fill.
		fetched += r.behaviour.Outages[r.schedules.outage].From
	}
	if r.automatic && (!r.startsFromLearned() || r.observedEarlier()) {
		r.recall(r.learnable(w.Sets[got.set]), fetched, probeCycle)
	}
	if !r.life.on {
		return
	}

	r.conclude(first, fetched, &got)
	timers := &r.Timers.Fetch
	// Copies that end with their signature are in step, whatever their age.
	r.entry.atRandom = r.cache.byProbes || timers[Refetch].Due == fetched+r.cache.period
	if r.automatic && !r.store.Off && r.cache.secure() {
		// The first probe after a start is jittered, but this one is in a long series.
		probed := fetched
		if cycle < probeCycle {
			probed = -1 - ages.Below(1, probeCycle)
		}
		timers[Probe].Due = min(probed+probeCycle, r.holdDownWake(probed))
		r.entry.atRandom = r.entry.atRandom && timers[Probe].Due == probed+probeCycle
	}
	for kind := range timers {
		// A timer that would have run out already is somewhere in its cycle.
		if f := &timers[kind]; f.Due < 0 {
			f.Due = ages.Below(2+int64(kind), max(f.Due-fetched, 1))
		}
	}
}
