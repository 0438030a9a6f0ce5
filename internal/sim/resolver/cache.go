package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// cache is the key set that a resolver validates with.
type cache struct {
	// set is the set held, or noSet. seen is the last one received, held or not.
	set, seen int32
	// trouble is why there is no valid set. It stays as it was while a fetch is under way.
	trouble verdict.Cause
	// filled is set once any fetch has ended since the cache was emptied.
	filled         bool
	since, expires int64
	// Before oldDataUntil it holds zone data, and from newDataFrom receives
	// zone data, that no key of the set signs.
	oldDataUntil, newDataFrom int64
	// probeRetry is RFC 5011's retryTime, from the last validated set.
	probeRetry int64
	// inheritedExpiry is the last expiry taken over from the upstream cache, at inheritedAt.
	inheritedExpiry, inheritedAt int64
}

func (c *cache) empty() {
	c.set, c.filled = noSet, false
	c.oldDataUntil, c.newDataFrom, c.inheritedAt = keyset.Always, keyset.Never, keyset.Always
}

func (c *cache) secure() bool { return c.set != noSet && c.trouble == verdict.NoCause }

// cycle is how an asker goes on for as long as its fetches end as the last one did.
type cycle struct {
	period int64
	// interval is a probe's period before jitter.
	interval int64
	// renews is set if each fetch replaces the cached set, and secure if that set is valid.
	renews, secure bool
	// contended is set if the last fetch was not background load.
	contended bool
}

// conclude acts on the end of a fetch, and sets the timers.
func (r *Resolver) conclude(a *asker, now int64, got *reply) cycle {
	if a.kind == flood {
		return r.concludeFlood(a, now, got)
	}
	trouble := r.validate(a, now, got)
	if got.set != noSet {
		r.cache.seen = got.set
		r.startFlood(now, got)
	}
	if a.kind == probe {
		return r.concludeProbe(a, now, got, trouble)
	}

	recovered := trouble == verdict.NoCause && r.cache.trouble != verdict.NoCause
	next := r.hold(a, now, got, trouble)
	a.due = r.firstTry(next)
	if recovered && r.automatic && r.profile.ClientFetchesAreSeen && !r.store.Off {
		r.reschedule(probe, now, r.nextProbe(a.began, now, r.refreshInterval(got, now), true))
	}
	return cycle{period: next - a.began, renews: true, secure: trouble == verdict.NoCause}
}

// validate shows a reply to the anchors, and returns why it cannot be used, if it cannot.
func (r *Resolver) validate(a *asker, now int64, got *reply) verdict.Cause {
	w := r.env.World
	a.calm = min(a.calm, r.life.zoneChange)
	if got.set == noSet {
		a.calm = min(a.calm, w.era(w.setAt(now)).keysUntil)
		r.missKeys(now)
		return a.trouble
	}
	set := &w.Sets[got.set]
	// A cache may keep a bogus set for any time, so even a punctual clock checks what it hands on.
	timely := r.clock.punctual && !got.inherited || r.clock.timely(set, now)
	if r.observe(a, set, timely, now) {
		r.unsettleOthers(a)
		// One that has stopped validating may ask its cache differently.
		a.learned = r.automatic && (r.store.Off || r.life.frozen != nil || !r.store.Settled(set, timely, r.clock.elapsed(a.began)))
	}
	switch {
	case r.store.Off:
		r.reschedule(probe, now, keyset.Never)
	case !timely && now > set.Expiration+r.clock.late:
		return verdict.SignatureExpired
	case !timely:
		r.blame.missed |= set.Published &^ r.store.Trusted
		return verdict.ClockError
	case !r.store.Verifies(set):
		return r.blameUntrusted(got.set)
	}
	r.blame.untrusted = verdict.NoCause
	return verdict.NoCause
}

func (r *Resolver) observe(a *asker, set *keyset.KeySet, timely bool, now int64) (changed bool) {
	switch {
	case !r.automatic:
		return timely && r.store.DropRevoked(set)
	case a.kind == probe || r.profile.ClientFetchesAreSeen:
		r.writeState(now)
		if r.life.frozen != nil && r.profile.LearnsOnlyWhatItWrites {
			known := *set
			known.Published &= r.store.Trusted | r.store.Pending
			return r.store.Observe(&known, timely, r.clock.elapsed(a.began))
		}
		return r.store.Observe(set, timely, r.clock.elapsed(a.began))
	}
	return false
}

func (r *Resolver) concludeProbe(a *asker, now int64, got *reply, trouble verdict.Cause) cycle {
	first, wasSecure, secure := !r.cache.filled, r.cache.secure(), trouble == verdict.NoCause
	unverified, interval := !secure && got.set != noSet, r.cache.probeRetry
	switch {
	case secure:
		interval = r.refreshInterval(got, now)
	case unverified && r.profile.RetriesOnlySilence:
		interval = r.probeInterval(r.env.World.Sets[got.set].TTL, keyset.Never)
	case r.profile.ProbeRetry > 0:
		interval = r.profile.ProbeRetry
	}
	next := r.nextProbe(a.began, now, interval, first)
	a.due = r.firstTry(next)
	if r.store.Off || unverified && r.profile.StallsWithoutState && (r.store.Seeded() || r.life.frozen != nil) {
		a.due = Never
	}

	// A probe that comes sooner than the set expires keeps the cache fresh by itself.
	// One that comes later leaves the cache to its own timer.
	outlasts := secure && !r.store.Off && r.expiry(a.began, now, got, true)-a.began >= interval
	renews := outlasts || secure && got.inherited
	if first || renews || secure && !wasSecure || wasSecure && !secure && r.probeDisplaces(got) {
		again := r.hold(a, now, got, trouble)
		if outlasts {
			again = max(again, next+r.budget()+1)
		}
		r.cache.inheritedAt = keyset.Always
		r.reschedule(refetch, now, again)
	}
	return cycle{period: r.meanInterval(interval), interval: interval, renews: renews, secure: secure}
}

func (r *Resolver) probeDisplaces(got *reply) bool {
	rule := r.profile.FailedProbe
	return rule == profile.EvictsCache || rule == profile.OverwritesCache && got.set != noSet
}

// hold puts a reply in the cache, and returns when a client will next cause a fetch.
func (r *Resolver) hold(a *asker, now int64, got *reply, trouble verdict.Cause) (again int64) {
	c, secure := &r.cache, trouble == verdict.NoCause
	if trouble != c.trouble || !c.filled {
		r.unsettleOthers(a)
	}
	c.set, c.trouble, c.filled = got.set, trouble, true
	if got.set != noSet {
		c.expires = r.expiry(a.began, now, got, secure)
	}
	r.watchZoneKeys(now, secure)
	if !secure || !got.inherited {
		c.inheritedAt = keyset.Always
	}
	switch {
	case secure:
		return max(c.expires, now+1)
	case got.set == noSet:
		return now + r.profile.RetryWhenFailing
	}
	return max(a.began+max(r.profile.RetryWhenFailing, r.profile.BogusTTL), now+1)
}

// expiry returns when a received set leaves the cache. A valid one never outlives its signature.
func (r *Resolver) expiry(began, now int64, got *reply, secure bool) int64 {
	set := &r.env.World.Sets[got.set]
	expires := min(began+r.profile.CappedTTL(set.TTL), got.expires)
	if secure && !r.clock.punctual && !r.store.Off {
		expires = min(expires, now+set.Expiration+r.clock.late+1-r.clock.date(now))
	}
	return expires
}

// watchZoneKeys works out whether the held set will be out of step with the zone's data.
func (r *Resolver) watchZoneKeys(now int64, secure bool) {
	w, c := r.env.World, &r.cache
	if len(w.rough) == 0 {
		return
	}
	c.oldDataUntil, c.newDataFrom = keyset.Always, keyset.Never
	if secure {
		set := &w.Sets[c.set]
		if lastOldData := set.ZoneSince + w.slowest; c.since < lastOldData {
			c.oldDataUntil = lastOldData + r.profile.CappedTTL(w.DataTTL)
		}
		if newData := set.ZoneUntil + w.fastest; newData < c.expires {
			c.newDataFrom = newData
		}
	}
	r.scheduleLife(now)
}

// refreshInterval is RFC 5011's queryInterval after a validated fetch. It also notes the retryTime.
func (r *Resolver) refreshInterval(got *reply, now int64) int64 {
	set, left := &r.env.World.Sets[got.set], keyset.Never
	if !r.clock.punctual && !r.profile.ProbeIgnoresExpiry {
		left = set.Expiration - r.clock.date(now)
	}
	r.cache.probeRetry = max(hour, min(day, r.probedTTL(set.TTL)/10, left/10))
	return r.probeInterval(set.TTL, left)
}

func (r *Resolver) probeInterval(ttl, signatureLeft int64) int64 {
	if r.store.Missing != 0 && r.profile.ProbeWhileMissing > 0 {
		return r.profile.ProbeWhileMissing
	}
	return max(hour, min(15*day, r.probedTTL(ttl)/2, signatureLeft/2))
}

func (r *Resolver) probedTTL(ttl int64) int64 {
	if r.profile.ProbeUsesCappedTTL {
		return r.profile.CappedTTL(ttl)
	}
	return ttl
}

// nextProbe returns the time of the next probe. Jitter is drawn for the first of
// a series, and the later ones keep the mean interval, so that a series can be indexed.
func (r *Resolver) nextProbe(began, now, interval int64, first bool) int64 {
	gap := r.meanInterval(interval)
	if first {
		gap = r.firstGap(began, interval, gap)
	}
	return max(min(began+gap, r.holdDownWake(began)), now+1)
}

func (r *Resolver) firstGap(began, interval, mean int64) int64 {
	if interval <= mean {
		return mean
	}
	return interval - r.key.For(purposeJitter).Below(began, 2*(interval-mean)+1)
}

func (r *Resolver) meanInterval(interval int64) int64 {
	return interval - interval*r.profile.ProbeJitterPPB/(2*draw.Billion)
}

func (r *Resolver) holdDownWake(now int64) int64 {
	if r.store.Pending == 0 || !r.profile.WakesAtHoldDown {
		return keyset.Never
	}
	return r.clock.timeOf(r.store.HoldDownEnd(r.clock.elapsed(now))) + clockRounding
}

// reschedule moves an asker's timer, unless it has a fetch under way or starting in this second.
func (r *Resolver) reschedule(kind askerKind, now, at int64) {
	if a := &r.askers[kind]; !a.active && a.due.Second() > now {
		a.due, a.calm, a.background = r.firstTry(at), 0, r.inBackground(a)
	}
}

func (r *Resolver) startFlood(now int64, got *reply) {
	if gap := r.profile.FloodWhenRevoked; gap > 0 && r.askers[flood].due == Never && r.env.World.Sets[got.set].Revoked != 0 {
		r.reschedule(flood, now, now+gap)
	}
}

// concludeFlood goes on until a reply has no revoked key. The replies are not used.
func (r *Resolver) concludeFlood(a *asker, now int64, got *reply) cycle {
	next := max(a.began+r.profile.FloodWhenRevoked, now+1)
	a.due = r.firstTry(next)
	if got.set != noSet && r.env.World.Sets[got.set].Revoked == 0 {
		a.due = Never
		r.unsettle()
	}
	return cycle{period: next - a.began}
}
