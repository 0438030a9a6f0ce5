package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// concludeProbe sets the next probe (RFC 5011 section 2.3), and decides what this one does to the cache.
func (r *Resolver) concludeProbe(now int64, got *reply, trouble verdict.Cause) {
	c, p := &r.cache, r.profile
	first, secure := !c.filled, trouble == verdict.NoCause
	unverified, next := !secure && got.set != root.NoSet, interval{c.probeRetry, c.probeRetry}
	stalling := unverified && r.mayStall()
	stalled := (stalling && c.stalling || got.set == root.NoSet && r.stallsAtRemoval(now)) && !r.yetToBeSeenProbing(now)
	c.stalling = stalling
	if stalled {
		r.blame.missed |= r.supported &^ r.store.Trusted
	}
	switch {
	case secure:
		next = r.refreshInterval(now, got)
	case stalling:
		next = interval{input.Hour, input.Hour}
	case unverified && p.RetriesOnlySilence:
		usual := r.probeInterval(r.probedTTL(r.World.Sets[got.set].TTL), keyset.Never)
		next = interval{usual, usual}
	case p.ProbeRetry > 0:
		next = interval{p.ProbeRetry, p.ProbeRetry}
	}
	r.scheduleProbe(now, next, first)
	switch {
	case r.store.Off || stalled:
		r.Timers.Fetch[Probe] = Fetch{Due: keyset.Never}
	case got.drawn:
		r.retry(Probe, now, next.now, got)
	}

	// A probe that comes sooner than the set expires keeps the cache fresh by itself. One that comes
	// later, or that gets what is left of a cache's TTL, leaves an unchanged set to its own timer.
	byProbes := secure && !r.store.Off && got.hasWholeTTL() && p.CappedTTL(r.World.Sets[got.set].TTL) >= next.usual
	if secure && got.hasWholeTTL() && r.onlyBounds() {
		r.watchRenewal(got, now)
	}
	var lifetime int64
	if byProbes {
		lifetime = r.lifetime(now, got, trouble)
		byProbes = lifetime >= next.now
	}
	switch {
	case first, byProbes, secure &&
		(c.byProbes || !c.secure() || got.upstream != None && !r.World.Eras[c.era].SameKeys(&r.World.Sets[got.set])),
		!secure && c.secure() && r.probeDisplaces(got):
		if !byProbes {
			lifetime = r.lifetime(now, got, trouble)
		}
		r.hold(now, got, trouble, lifetime)
		if byProbes {
			r.Timers.Fetch[Refetch].Due = keyset.Never
			c.byProbes = true
			c.period = c.probeGap
		}
	case c.byProbes:
		c.byProbes, r.Timers.Fetch[Refetch] = false, Fetch{Due: max(r.Timers.Expires, now+1)}
	}
	if trouble == verdict.BadSignatures && p.KeepsFirstReply && got.repeatsFor > 0 && c.bogus() { // repeats_reply_for
		r.hold(now, got, trouble, r.lifetime(now, got, trouble))
		r.Timers.Fetch[Refetch] = Fetch{Due: now + max(min(int64(got.repeatsFor), r.World.Sets[got.set].TTL), 1)}
	}
}

// mayStall reports whether replies that it cannot verify stop its probes (stalls_without_state).
func (r *Resolver) mayStall() bool {
	return r.profile.StallsWithoutState && (r.store.Seeded() || r.life.frozen != nil)
}

// stallsAtRemoval reports whether a probe without a reply is its last before a restart (stalls_at_removal).
func (r *Resolver) stallsAtRemoval(now int64) bool {
	if !r.profile.StallsAtRemoval || r.store.Revoked == 0 {
		return false
	}
	r.watchHoldDowns(now)
	return r.store.RemovalDue(r.clock.elapsed(now))
}

// probeDisplaces reports whether a probe that failed takes the cached set with it (failed_probe).
func (r *Resolver) probeDisplaces(got *reply) bool {
	rule := r.profile.FailedProbe
	return rule == profile.EvictsCache || rule == profile.OverwritesCache && got.set != root.NoSet
}

// interval is the time until the next probe: now, and the one that repeats. They differ as a signature nears its end.
type interval struct{ now, usual int64 }

// No TTL or signature that is shorter than shortestHeeded changes RFC 5011's times any further.
const shortestHeeded = 2 * input.Hour

// refreshInterval is RFC 5011's queryInterval after a validated fetch. It also notes the retryTime
// (probe_ignores_expiry).
func (r *Resolver) refreshInterval(now int64, got *reply) interval {
	set := &r.World.Sets[got.set]
	ttl := r.probedTTL(set.TTL)
	usual := r.probeInterval(ttl, keyset.Never)
	if r.profile.ProbeIgnoresExpiry || ttl <= shortestHeeded || r.onlyBounds() || r.hasLeft(set, now, ttl) {
		r.cache.probeRetry, r.cache.hurried = rfc5011.RetryTime(ttl, keyset.Never), false
		return interval{usual, usual}
	}
	left := set.Expiration - r.date(now)
	if r.hasLeft(set, now, shortestHeeded) {
		r.unrepeatable()
	} else {
		usual = r.probeInterval(ttl, left)
	}
	r.cache.probeRetry = rfc5011.RetryTime(ttl, left)
	r.cache.hurried = r.cache.probeRetry > input.Hour
	return interval{r.probeInterval(ttl, left), usual}
}

func (r *Resolver) probeInterval(ttl, signatureLeft int64) int64 {
	if r.store.Missing != 0 && r.profile.ProbeWhileMissing > 0 {
		return r.profile.ProbeWhileMissing
	}
	return r.profile.Haste.OfProbes.Shorten(rfc5011.QueryInterval(ttl, signatureLeft))
}

// probedTTL returns the TTL by which the program times its probes (probe_uses_stored_ttl, probe_uses_capped_ttl).
func (r *Resolver) probedTTL(ttl int64) int64 {
	switch {
	case r.profile.ProbeUsesStoredTTL:
		return r.store.StoredTTL(r.World.Sets[0].TTL)
	case r.profile.ProbeUsesCappedTTL:
		return r.profile.CappedTTL(ttl)
	}
	return ttl
}

// scheduleProbe sets the next probe. Jitter is drawn for the first of a series,
// and the later ones keep the mean interval (probe_jitter, wakes_at_hold_down).
func (r *Resolver) scheduleProbe(now int64, next interval, first bool) {
	if r.standIn != nil {
		r.standIn.probe, r.standIn.firstProbe = next, first
	}
	r.cache.probeGap, r.cache.probeInterval = meanInterval(r.profile, next.usual), int32(next.usual)
	gap := meanInterval(r.profile, next.now)
	if first {
		gap = r.firstProbeGap(now, next.now)
	}
	due := now + gap
	if wake := r.holdDownWake(now); wake != keyset.Never {
		r.changesAt(wake - next.now)
		due = max(min(due, wake), now+1)
	}
	r.Timers.Fetch[Probe] = Fetch{Due: due}
}

func (r *Resolver) firstProbeGap(now, interval int64) int64 {
	return jitteredGap(r.key, r.World.Calendar(now-r.lateBy), interval, meanInterval(r.profile, interval))
}

func jitteredGap(key draw.Key, date, interval, mean int64) int64 {
	if mean == interval {
		return interval
	}
	return interval - key.For(purposeJitter).Below(date, 2*(interval-mean)+1)
}

// probeCycle returns the mean gap between probes that get a set with some TTL.
func (r *Resolver) probeCycle(ttl int64) int64 {
	return meanInterval(r.profile, r.probeInterval(r.probedTTL(ttl), keyset.Never))
}

func meanInterval(p *profile.Profile, interval int64) int64 {
	return interval - interval*p.Haste.OfJitter.Shorten(p.ProbeJitterPPB)/(2*draw.Billion)
}

func (r *Resolver) holdDownWake(now int64) int64 {
	return r.clock.holdDownWake(&r.store, r.profile, now)
}

func (c *clock) holdDownWake(store *rfc5011.Store, p *profile.Profile, now int64) int64 {
	if store.Pending == 0 || !p.WakesAtHoldDown {
		return keyset.Never
	}
	return min(c.timeOf(store.HoldDownEnd(c.elapsed(now)))+clockRounding, keyset.Never)
}
