package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Upstream is a shared cache: a live Resolver, or a record of one.
type Upstream interface {
	// Offer fills in what the cache answers once its own events of that second are over.
	Offer(now int64, offer *Offer)
}

// Offer is what a shared cache can answer at one moment.
type Offer struct {
	Service
	// Set is NoSet if the cache has none. It may have expired, while the cache is fetching it again.
	Set     int32
	Expires int64
}

// Service is how a shared cache treats its clients. They must be given Notice when it changes.
type Service struct {
	// MaxReply is the most bytes that it sends over UDP (max_reply).
	MaxReply uint16
	// Down is set when it is not running.
	Down bool
	// Failing is set when it has no set to hand on, and Slow if that is because its own queries time out, as its clients' then do.
	Failing, Slow bool
	// Bogus is set when it hands on a set that it cannot validate, to those who disable checking (RFC 4035 section 3.2.2).
	Bogus bool
	// InDoubt is set when it depends on an opaque cache.
	InDoubt bool
}

// Offer is what the resolver answers as a shared cache.
func (r *Resolver) Offer(_ int64, offer *Offer) {
	*offer = Offer{Set: NoSet, Service: Service{MaxReply: uint16(r.profile.MaxReply), InDoubt: r.forwarding.inDoubt}}
	trouble := r.cache.trouble
	if r.forwarding.cutOff != verdict.NoCause && !r.behaviour.ForwardFirst {
		trouble = r.forwarding.cutOff
	}
	switch bogus := trouble == r.cache.trouble && r.cache.bogus() || trouble == verdict.NoCause && r.life.unreadable; {
	case !r.life.on || r.life.crashed:
		offer.Down = true
	case bogus && r.behaviour.Strict, !bogus && trouble != verdict.NoCause:
		offer.Failing = true
		offer.Slow = trouble == verdict.RootOutage || trouble == verdict.Overload || trouble == verdict.UpstreamDown
	default:
		if offer.Bogus = bogus; r.cache.held {
			offer.Set, offer.Expires = r.set, r.Timers.Expires
		}
	}
}

// Notice tells the resolver that the Service of one of its caches has changed in this second.
// Its clients ask for names that it has not cached, so it finds out at once.
func (r *Resolver) Notice(now int64) { r.Timers.Life = min(r.Timers.Life, now) }

// forwarding is how a resolver stands with its shared caches.
type forwarding struct {
	// silentSince is when they all fell silent, and shunsUntil when it will ask them again now that one is back.
	// Each is zero unless it applies (shuns_upstream_for).
	silentSince, shunsUntil int64
	// cutOff is why none of them serves it.
	cutOff verdict.Cause
	// inDoubt is set while it depends on one that is opaque.
	inDoubt bool
	// stranded is set once it will ask them only over TCP, which does not get through (stays_on_tcp).
	stranded bool
}

// askUpstreams fills in the reply of the first cache that serves the resolver, and notes if none does.
func (r *Resolver) askUpstreams(now int64, got *reply) {
	r.Consulted.Upstreams = true
	var offer Offer
	var errs, silent bool
	*got = noReply(verdict.UpstreamDown)
	inDoubt, opaque := false, false
	for i, upstream := range r.Upstreams {
		if upstream == nil {
			offer = Offer{Service: Service{InDoubt: true}, Set: r.served(int(r.route.Home), now), Expires: keyset.Never}
		} else {
			upstream.Offer(now, &offer)
		}
		opaque, silent = opaque || offer.InDoubt, silent || offer.Down || offer.Slow
		switch {
		case offer.Down:
		case offer.Failing, offer.Bogus && !r.disablesChecking():
			if errs = errs || offer.Bogus; got.trouble != verdict.NoCause {
				got.trouble = verdict.UpstreamFailing
			}
		case got.trouble != verdict.NoCause, inDoubt && !offer.InDoubt:
			*got = reply{set: offer.Set, upstream: i, expires: offer.Expires, maxReply: int(offer.MaxReply)}
			inDoubt = offer.InDoubt
		}
	}

	f := &r.forwarding
	switch f.stranded = f.stranded || silent && r.profile.StaysOnTCP && !r.behaviour.TCP; {
	case f.stranded:
		*got = noReply(verdict.UpstreamDown)
	case errs && r.profile.TakesFirstError:
		*got = noReply(verdict.UpstreamFailing)
	}
	if r.shuns(now, got.trouble) {
		*got = noReply(verdict.UpstreamDown)
	}
	f.cutOff, f.inDoubt = got.trouble, got.trouble == verdict.NoCause && (inDoubt || opaque && r.profile.TakesFirstError)
	if got.set != NoSet {
		got.timely = r.timely(&r.World.Sets[got.set], now)
	}
}

// disablesChecking reports whether it forwards with the CD bit (needs_valid_upstream, drops_cd_when_off).
func (r *Resolver) disablesChecking() bool {
	return !r.profile.NeedsValidUpstream && (!r.store.Off || !r.profile.DropsCDWhenOff)
}

// shuns reports whether the resolver is still not asking caches that are back. It waits as long as they were silent, up to a limit.
func (r *Resolver) shuns(now int64, trouble verdict.Cause) bool {
	f, longest := &r.forwarding, r.profile.ShunsUpstreamFor
	switch {
	case longest == 0:
	case trouble == verdict.UpstreamDown && !f.stranded:
		if f.shunsUntil != 0 {
			f.shunsUntil = 0
			r.scheduleLife(now)
		}
		if f.silentSince == 0 {
			f.silentSince = max(now, 1)
		}
	case f.silentSince != 0 && f.shunsUntil == 0 && trouble == verdict.NoCause && now > f.silentSince:
		f.shunsUntil = now + min(now-f.silentSince, longest)
		r.scheduleLife(now)
		return true
	case f.shunsUntil != 0 && !r.reached(now, f.shunsUntil):
		return trouble == verdict.NoCause
	default:
		f.silentSince, f.shunsUntil = 0, 0
	}
	return false
}

// followUpstreams finds out how its caches stand. If it was failing for want of them, it fetches as soon as one serves it.
func (r *Resolver) followUpstreams(now int64) {
	var got reply
	r.askUpstreams(now, &got)
	if lacking := r.cache.trouble == verdict.UpstreamDown || r.cache.trouble == verdict.UpstreamFailing; lacking && got.trouble == verdict.NoCause {
		r.Timers.Fetch[Refetch] = Fetch{Due: now}
	}
}
