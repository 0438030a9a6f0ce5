package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// warmUp gives a running resolver the key set and the timers that its past has left it with.
func (p *past) warmUp() {
	if p.life.clockSetAt == keyset.Never && p.oversleeps() > 0 && p.firstAt+p.oversleeps() > 0 && !p.cacheAwake {
		p.warmUpAsleep()
		return
	}
	if p.since >= 0 || p.since < -keepsStepFor { // Its timers count from a retry that is yet to come, or from no date.
		p.since = keyset.Always
	}
	home := int(p.route.Home)
	ttl := p.World.Sets[p.served(home, -1)].TTL
	fetched := p.lastRenewal(ttl, 0)
	if len(p.Upstreams) == 0 && !p.retrying && !p.unrenewed && !p.heldSpoilt {
		fetched = p.pastFault(fetched)
	}
	var got reply
	if len(p.Upstreams) == 0 || p.asksRoot(-1, &got) || got.set == NoSet {
		p.receive(home, fetched, &got)
	}
	got.expires = keyset.Never // Its cache has renewed its own copy since, or will.
	if p.unrenewed && p.heldKeys != 0 && p.life.clockSetAt == keyset.Never {
		p.recallHeld(fetched, &got)
	}
	p.recallFetch(fetched, &got)

	timers := &p.Timers.Fetch
	// Copies that end with their signature are in step, whatever their age.
	atRandom := p.cache.byProbes || timers[Refetch].Due == fetched+p.cache.period
	if p.automatic && !p.store.Off && p.cache.secure() {
		probed, probeCycle := p.lastProbe(ttl, 0), p.probeCycle(ttl)
		timers[Probe].Due = min(probed+probeCycle, p.holdDownWake(probed))
		atRandom = atRandom && timers[Probe].Due == probed+probeCycle
	}
	_ = atRandom
	if p.reprobing && timers[Probe].Due != keyset.Never {
		timers[Probe].Due = p.reprobeAt
	}
	p.recallFailure()
	for kind := range timers {
		// A timer that would have run out already is somewhere in its cycle.
		if f := &timers[kind]; f.Due < 0 {
			f.Due = p.key.For(purposeAge).Below(2+int64(kind), max(f.Due-fetched, 1))
		}
	}
	if p.stalled || p.asleepUntil > 0 {
		p.putProbeOff(-1, max(p.asleepUntil, 0))
	}
	if p.stalled {
		timers[Probe].Due = keyset.Never
	}
	if p.starvedAt(0) {
		p.hold(-1, new(noReply(p.starvedBy)), p.starvedBy, 0)
		p.starve(p.starvedUntil)
	}
}

// recallHeld puts the set that it last got in the place of a reply that it has yet to fetch, if only one is spoilt.
func (p *past) recallHeld(fetched int64, got *reply) {
	w := p.World
	spoilt := w.Sets[got.set].Signers == 0 || w.Sets[got.set].Expiration < 0
	switch {
	case p.heldSpoilt == spoilt:
		return
	case p.heldSpoilt:
		got.set = p.heldSet
	default:
		got.set = max(p.heldSet, int32(w.SetAt(fetched)))
		for got.set > p.heldSet && w.Sets[got.set].Signers == 0 {
			got.set--
		}
	}
	got.timely = p.timely(&w.Sets[got.set], fetched)
}

// warmUpAsleep is for one that still goes by the timers of its last start, which may lie before the first set.
func (p *past) warmUpAsleep() {
	w, fetched := p.World, p.firstAt
	got := p.first.chosen
	got.expires = keyset.Never
	p.awaitClock(fetched)
	p.recallFetch(fetched, &got)
	p.setClock(-1)
	p.cache.antique = p.cache.held &&
		w.resigned(&w.Sets[0], fetched).Expiration < min(w.Sets[0].Expiration, p.Timers.Expires)
	for kind := range p.Timers.Fetch {
		p.Timers.Fetch[kind].Due = max(p.Timers.Fetch[kind].Due, 0)
	}
	if p.stalled {
		p.Timers.Fetch[Probe].Due = keyset.Never
	}
}

// recallFetch fills the cache. The anchors have had this fetch, and whatever came after it.
func (p *past) recallFetch(at int64, got *reply) {
	kind, recalled := Refetch, p.store
	if p.automatic {
		kind = Probe
	}
	p.forwarding.exposure = exposure{}
	p.conclude(kind, at, got)
	p.store = recalled
}

// recallFailure leaves one whose fetches have begun to fail with what is left of its last set, or else retrying.
func (p *past) recallFailure() {
	refetch := &p.Timers.Fetch[Refetch]
	switch unserved := p.unserved != verdict.NoCause; {
	case (unserved || p.reprobing && p.unrenewed) && p.heldUntil >= 0:
		if p.cache.secure() {
			p.cache.byProbes = false
			p.Timers.Expires, *refetch = p.heldUntil, Fetch{Due: p.heldUntil}
		}
	case p.retrying && unserved:
		p.hold(-1, new(noReply(p.unserved)), p.unserved, 0)
		*refetch = Fetch{Due: p.retryAt}
	case p.retrying && !p.cache.secure():
		*refetch = Fetch{Due: p.retryAt}
	case p.outlastsFault():
		p.cache.trouble = p.failedBy
		if p.failedBy.IsSilence() {
			p.hold(-1, new(noReply(p.failedBy)), p.failedBy, 0)
		}
		p.cache.byProbes, *refetch = false, Fetch{Due: p.retryAt}
	}
}

// outlastsFault reports whether it is still failing at the start, because it has not asked since a fault ended.
func (p *past) outlastsFault() bool {
	if !p.retrying || p.retryAt <= 0 || p.failedBy == verdict.NoCause {
		return false
	}
	// If the wait was longer than its pause, a fetch was under way, and a later try got through.
	return !p.failedBy.IsSilence() || p.heldUntil < 0 && p.retryAt-p.failedUntil <= p.profile.RetryWhenFailing
}

// pastFault returns the first moment, from one on, at which it could get a sound set. If it got another before that,
// it has asked again.
func (p *past) pastFault(fetched int64) int64 {
	for {
		var got reply
		p.receive(int(p.route.Home), fetched, &got)
		next := keyset.Never
		for i := range p.World.Served {
			served := &p.World.Served[i]
			next = min(next, served.Stretches[served.At(fetched)].To)
		}
		if set := &p.World.Sets[got.set]; next >= 0 || set.Signers != 0 && set.Expiration >= fetched {
			return fetched
		}
		fetched = next
	}
}
