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
	r.awaitEvidence(keyset.Always)
	if r.tracksKeys() {
		r.life.image = b.Observation(max(r.lastLook(), 0)).Anchors
	}
	r.seed()
	var p past
	r.recall(&p)

	if r.life.born {
		r.starts = 1
		if r.life.on && !r.life.crashed {
			p.warmUp()
			r.joinRace(before)
		}
		r.life.crashed = r.life.crashed || r.life.crashAt != keyset.Never
		r.freezeIfReadOnly(0)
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
