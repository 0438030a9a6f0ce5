package resolver

import (
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// cache is the key set that a resolver validates with, and how it is renewed.
type cache struct {
	// period is the usual gap from one renewal to the next.
	period int64
	// probeGap is the usual gap to the next probe. probeRetry is RFC 5011's retryTime, from the last validated set.
	probeGap, probeRetry int64
	// Before oldDataUntil it holds zone data, and from newDataFrom receives
	// zone data, that no key of the set signs. oldData and newData are set in those times.
	oldDataUntil, newDataFrom int64
	// ttlEnds is when the TTL ends of a set whose signatures ran out first (keeps_first_reply, keeps_expired_set).
	ttlEnds int64
	// choice is what it may as well be holding, had it asked another server.
	choice Offers
	// era is that of a set inherited from a cache. probeInterval is probeGap before any jitter.
	era, probeInterval int32
	// trouble is why there is no valid set. It stays as it was while a fetch is under way.
	trouble verdict.Cause
	// filled is set once any fetch has ended since the cache was emptied, and held if that got a set.
	filled, held bool
	// byProbes is set while probes renew the set before it expires.
	byProbes         bool
	oldData, newData bool
	// outlastsSignatures is set if its clients may get the set that it hands on after the RRSIGs have expired.
	outlastsSignatures bool
	// mayStayOnUDP is that of the reply which brought its set.
	mayStayOnUDP bool
	// scrubbed is set if the last set that it received has more RRSIGs than it keeps (most_signatures).
	scrubbed bool
	// mayHaveHung is set if that set needed TCP, which one of its sites lacked.
	mayHaveHung bool
	// starved is set while it does not ask again, whoever could answer (failure_follows_clock).
	starved bool
	// repeatsExpired is set while a client's probe may get the set that has expired in it (repeats_reply_for).
	repeatsExpired bool
	// stalling is set if one more reply that it cannot verify stops its probes (stalls_without_state).
	stalling bool
	// hurried is set if probeRetry is by what was left of a signature.
	hurried bool
	// flooding is set if the last set that it received makes it repeat the query (flood_when_revoked).
	flooding bool
}

func (c *cache) empty() {
	c.choice = Offers{}
	c.filled, c.starved = false, false
	c.held, c.byProbes = false, false
	c.oldData, c.newData = false, false
	c.oldDataUntil = keyset.Always
	c.newDataFrom = keyset.Never
	c.ttlEnds = keyset.Always
	c.stalling, c.mayStayOnUDP = false, false
}

// gap returns the usual one between fetches of a kind that succeed.
func (c *cache) gap(kind Event) int64 {
	if kind == Probe {
		return max(c.probeGap, 1)
	}
	return max(c.period, 1)
}

func (c *cache) secure() bool { return c.held && c.trouble == verdict.NoCause }

// bogus reports whether its trouble lies in the set that it gets, and not in getting one.
func (c *cache) bogus() bool { return c.trouble != verdict.NoCause && !c.trouble.IsSilence() }

// hold puts a reply in the cache for a lifetime, and sets when a client will next cause a fetch.
func (r *Resolver) hold(now int64, got *reply, trouble verdict.Cause, lifetime int64) {
	c, p := &r.cache, r.profile
	c.filled, c.starved = true, false
	c.held, c.byProbes = got.set != root.NoSet, false
	c.trouble, c.mayStayOnUDP = trouble, got.mayStayOnUDP
	r.set = got.set
	r.Consulted.Renewed, c.choice = c.held, got.choice
	r.handsOn, c.repeatsExpired = got.set, false
	switch {
	case got.retried && now < c.ttlEnds:
		r.handsOn = got.rejected
	case !r.keepsExpired(now, trouble):
	case p.KeepsExpiredSet:
		r.handsOn = r.expired
	default:
		c.repeatsExpired = true
	}
	// A validator's copy ends with the RRSIGs, unless it lacks the key or hands on another.
	unchecked := r.store.Off || lackOfKey.Has(trouble) || r.handsOn != got.set
	c.outlastsSignatures = !r.Leaf && c.held && unchecked &&
		!r.atLeast(Expiration, &r.World.Sets[r.handsOn], now, lifetime)
	if c.outlastsSignatures {
		r.thisSet()
	}
	switch {
	case got.set == root.NoSet:
		r.retry(Refetch, now, p.RetryWhenFailing, got)
	case trouble != verdict.NoCause:
		// It hands a bogus set on until it next fetches, even if that is after the TTL.
		wait := max(p.RetryWhenFailing, p.BogusTTL)
		r.Timers.Expires, r.Timers.Fetch[Refetch] = now+max(lifetime, wait), Fetch{Due: now + wait}
	default:
		r.Timers.Expires = now + lifetime
		r.Timers.Fetch[Refetch] = Fetch{Due: now + max(lifetime, 1)}
		set, heedsEnd := &r.World.Sets[got.set], !r.store.Off && !r.onlyBounds()
		c.period = max(p.CappedTTL(set.TTL), 1)
		if heedsEnd && lifetime <= p.RetryWhenFailing && !r.hasLeft(set, now, 0) {
			c.period = min(c.period, p.RetryWhenFailing) // Only its tolerance lets the set through.
		}
		if heedsEnd && !r.hasLeft(set, now, lifetime+r.route.Budget()) && r.hasLeft(set, now, lifetime) {
			r.unrepeatable() // Its clients may have to wait for the next: see awaitsNewSignatures.
		}
	}
	if got.set != root.NoSet && got.upstream != None && (r.mayTrackKeys() || !r.Leaf) {
		c.era = r.World.EraOf[got.set]
	}
	r.watchZoneKeys(now)
}

// lifetime returns how long a reply stays in the cache. The TTL counts from the answer (RFC 1035 section 3.2.1,
// max_ttl), and a valid set never outlives its signatures (RFC 4035 section 5.3.3).
func (r *Resolver) lifetime(now int64, got *reply, trouble verdict.Cause) int64 {
	if got.set == root.NoSet {
		return 0
	}
	set := &r.World.Sets[got.set]
	lifetime := r.profile.CappedTTL(set.TTL)
	heedsEnd := trouble == verdict.NoCause && !r.store.Off && !r.onlyBounds()
	if heedsEnd && r.meetsEnds() && r.inheritsInAnyCase(got, lifetime, now) {
		lifetime, r.Consulted.TTLLeft = r.Inherit(lifetime, got.expires-now)
		r.Consulted.Inherited = got.upstream
		return lifetime
	}
	if heedsEnd && !r.hasLeft(set, now, lifetime) {
		inherited, alike := r.Inherit(lifetime, got.expires-now)
		switch {
		case !r.hasLeft(set, now, 0): // Only its tolerance lets it through.
			lifetime = min(lifetime, r.profile.RetryWhenFailing)
		case r.keepsExpired(now, trouble):
			lifetime = min(lifetime, set.Expiration+1-r.date(now))
		case r.profile.KeepsFirstReply && r.hasSeveralServers():
			r.unrepeatable()
			r.cache.ttlEnds, r.expired = now+lifetime, got.set
			lifetime = set.Expiration + 1 - r.date(now)
		case inherited == lifetime || !r.hasLeft(set, now, inherited):
			r.unrepeatable()
			if r.outlivesSignatures() {
				r.cache.ttlEnds, r.expired = now+inherited, got.set
			}
			lifetime = set.Expiration + 1 - r.date(now)
		default: // Its cache's copy ends first.
			r.Consulted.Inherited, r.Consulted.TTLLeft = got.upstream, alike
			return inherited
		}
	}
	if got.retried && now < r.cache.ttlEnds || r.keepsExpired(now, trouble) {
		// Its forwarders get the expired set until then.
		r.unrepeatable()
		lifetime = min(lifetime, r.cache.ttlEnds-now)
	}
	if got.expires == keyset.Never || trouble != verdict.NoCause {
		return lifetime
	}
	r.Consulted.Inherited, r.Consulted.Longest = got.upstream, lifetime
	lifetime, r.Consulted.TTLLeft = r.Inherit(lifetime, got.expires-now)
	return lifetime
}

// inheritsInAnyCase reports whether a copy ends with its cache's, whether or not the signatures last for a whole
// lifetime. A proof then need not end each time that that changes.
func (r *Resolver) inheritsInAnyCase(got *reply, lifetime, now int64) bool {
	left := got.expires - now
	return 0 < left && left < lifetime && now >= r.cache.ttlEnds &&
		(!r.profile.KeepsFirstReply || !r.hasSeveralServers()) && r.hasLeft(&r.World.Sets[got.set], now, left)
}

// keepsExpired reports whether its clients may get a set that has expired in its cache, although it has found a
// newer one, whether or not that validates. Probes replace such a set in time.
func (r *Resolver) keepsExpired(now int64, trouble verdict.Cause) bool {
	return now < r.cache.ttlEnds && r.outlivesSignatures() &&
		trouble != verdict.SignatureExpired && !trouble.IsSilence()
}

// outlivesSignatures reports whether it may serve a set until the TTL ends (keeps_expired_set, repeats_reply_for).
func (r *Resolver) outlivesSignatures() bool {
	return (r.profile.KeepsExpiredSet || r.profile.RepeatsReplyFor > 0) && !r.tracksKeys()
}

// hasSeveralServers reports whether it may ever have another server to ask after a bogus reply.
func (r *Resolver) hasSeveralServers() bool { return len(r.Upstreams) != 1 || r.behaviour.ForwardFirst }

// Inherit shortens a lifetime to what is left of a cache's TTL. It also returns all values of that which give the same.
func (r *Resolver) Inherit(longest, left int64) (lifetime int64, alike Range) {
	switch {
	case left >= longest:
		return longest, Range{longest, anything.Most}
	case left <= 0: // Its cache is fetching the set again.
		return min(longest, r.route.Budget()), Range{left, left}
	}
	return left, Range{left, left}
}
