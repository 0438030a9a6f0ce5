package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// Near a signature's end, a resolver's own clock brings its timers forward (RFC 4035 section 5.3.3, RFC 5011 section
// 2.3). One that is hurried so in each signing cycle can follow no edge. But it can coast, since a lull needs only a
// bound on each timer. So its stand-in plays as if the signatures of a set that it accepts lasted for ever.
//
// Besides the timers, hurry changes only the cache's period, probeGap, probeRetry, hurried, ttlEnds and repeatsExpired.
// Those decide no more than when a Leaf fetches, unless it may lose a whole fetch.

// isHurried reports whether it is such a resolver, and usually accepts all that the root serves.
func (r *Resolver) isHurried() bool {
	if r.standIn != nil {
		return r.standIn.hurried
	}
	w, c := r.World, &r.clock
	spare := w.Foresight.Spare
	meetsEnds := r.meetsEnds() || len(r.Upstreams) > 0 && c.offset > spare // Its cache may keep a set for longer.
	return meetsEnds && r.allLostPPB == 0 && !r.startsWithWrongClock() &&
		c.slowestSafe(w, w.Fastest) <= c.offset && c.offset < spare+w.Sets[0].TTL+c.late
}

// onlyBounds reports whether it is the stand-in of such resolvers.
func (r *Resolver) onlyBounds() bool { return r.standIn != nil && r.standIn.hurried }

// Hurried reports whether the class's edges only bound its members' timers.
func (c *Class) Hurried() bool { return c.hurried }

// blur takes what hurry has left out of a copy of the resolver's cache.
func (r *Resolver) blur(c *cache) {
	c.ttlEnds, c.repeatsExpired = keyset.Always, false
	if r.tracksKeys() {
		c.probeRetry, c.hurried = rfc5011.RetryTime(keyset.Never, keyset.Never), false
	}
}

// watchRenewal follows a stand-in's probe that got a valid set with its whole TTL. Whether probes then keep the cache
// fresh must not turn on hurry.
func (r *Resolver) watchRenewal(got *reply, now int64) {
	set := &r.World.Sets[got.set]
	least := max(shortestHeeded, r.probeInterval(r.probedTTL(set.TTL), shortestHeeded))
	if r.profile.ProbeIgnoresExpiry {
		least = r.probeInterval(r.probedTTL(set.TTL), keyset.Never)
	}
	if got.retried || !r.hasLeft(set, now, least) {
		r.particular()
	}
}

// overwritesHurry reports whether a start that has just been played leaves nothing of earlier hurry.
func (r *Resolver) overwritesHurry() bool {
	return r.cache.secure() && (!r.tracksKeys() || r.Timers.Fetch[Probe].Due != keyset.Never)
}
