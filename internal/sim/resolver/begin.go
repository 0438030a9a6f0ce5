package resolver

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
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
	if r.tracksKeys() {
		r.life.image = b.Observation(max(r.lastLook(), 0)).Anchors
	}
	r.seed()
	slept := r.recall()

	if r.life.born {
		r.starts = 1
		if r.life.on && !r.life.crashed {
			r.warmUp(slept)
		}
		r.life.crashed = r.life.crashed || r.life.crashAt != keyset.Never
		r.freezeIfReadOnly(0)
		if !r.life.on || r.life.crashed {
			r.halt()
		} else if len(r.Upstreams) > 0 {
			r.followUpstreams(before)
			if r.forwarding.mayMiss && r.automatic && !b.HasLearned {
				r.evidence.unsure.begun = (r.store.Trusted | r.store.Pending) &^ r.life.image
			}
		}
	}
	if r.life.on {
		r.restarts.Seek(&r.Timers.Restart, 0)
	}
	r.scheduleLife(before)
	r.planUpkeep(before)
}

// lastStart returns the daemon's last start before the plan's.
func (r *Resolver) lastStart() int64 { return max(r.started, r.restarts.Before(0)) }

// oversleeps returns by how much each start puts its timers off, because its clock is ahead until it is set.
func (r *Resolver) oversleeps() int64 {
	if p := r.profile; r.behaviour.ClockSetAfter == 0 || !p.ProbesFollowClock && !p.CacheFollowsClock {
		return 0
	}
	return max(r.clock.offset, 0)
}

// probeCycle returns the mean gap between probes that get a set with some TTL.
func (r *Resolver) probeCycle(ttl int64) int64 {
	return meanInterval(r.profile, r.probeInterval(r.probedTTL(ttl), keyset.Never))
}

// warmUp gives a running resolver a cached key set of random age, and timers to match.
func (r *Resolver) warmUp(slept slumber) {
	w := r.World
	ages := r.key.For(purposeAge)
	home := int(r.route.Home)
	ttl := w.Sets[r.served(home, -1)].TTL
	first := Refetch
	cycle := max(r.profile.CappedTTL(ttl), 1)
	probeCycle := int64(0)
	if r.automatic {
		probeCycle = r.probeCycle(ttl)
		first, cycle = Probe, min(cycle, probeCycle)
	}
	fetched := -1 - ages.Below(0, cycle)
	wasAhead := r.life.clockSetAt == keyset.Never && r.oversleeps() > 0 && r.lastStart()+r.oversleeps() > 0 &&
		!slept.cacheAwake
	var got reply
	if wasAhead { // It still goes by the timers of its last start, which may lie before the first set.
		fetched = r.lastStart()
		r.awaitClock(fetched)
		r.receive(home, max(fetched, w.Sets[0].From), &got)
	} else {
		r.receive(home, fetched, &got)
	}
	recalled := r.store // That has had this fetch, and whatever came after it.
	r.conclude(first, fetched, &got)
	r.store = recalled
	timers := &r.Timers.Fetch
	if wasAhead {
		r.setClock(-1)
		r.cache.antique = r.cache.held && w.resigned(&w.Sets[0], fetched).Expiration < min(w.Sets[0].Expiration,
			r.Timers.Expires)
		for kind := range timers {
			timers[kind].Due = max(timers[kind].Due, 0)
		}
		return
	}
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
	if slept.stalled || slept.asleepUntil > 0 {
		r.putProbeOff(-1, max(slept.asleepUntil, 0))
	}
	if slept.stalled {
		timers[Probe].Due = keyset.Never
	}
}
