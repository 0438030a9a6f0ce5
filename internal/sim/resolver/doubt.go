package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// Doubt is why nobody can know whether a resolver validates.
type Doubt uint8

// Any of them makes it unknown, unless it is known to fail.
const (
	NoDoubt Doubt = iota
	// Unobserved is a set that its anchors may or may not verify before they are observed.
	Unobserved
	// SlowCache is a cache that may answer later than it waits, and Stranded one that may have left it on TCP.
	SlowCache
	Stranded
	// MissingCookie is a reply that may lack the cookie which it expects, so that it needs TCP and has none.
	MissingCookie
	// UnknownCache is a cache that is in doubt itself.
	UnknownCache
	// UnsureKey is a signer that it may or may not have: see unsure.
	UnsureKey
	// SilentSites is so many sites out that it may give up before it finds one in service.
	SilentSites
	// ZoneKeysDiffer is a key set from one site that may meet zone data from another, which it cannot verify.
	ZoneKeysDiffer
	// HoldDownRace is a new signer whose hold-down may not have ended when a probe comes.
	HoldDownRace
	// StaysOnUDP is a rejected set from one site, after which it may not try TCP for another's that loses fragments.
	StaysOnUDP
	// BadOffer is something that its caches might return, and that would fail it.
	BadOffer
	// CachedBadData is zone data with bad RRSIGs, which a cache may hold after the root has replaced it.
	CachedBadData
	// LateRepair is a signer that its owner may not yet have added.
	LateRepair
	// ScrubbedSet is a key set with more RRSIGs than it keeps.
	ScrubbedSet
	// KeptBadSet is one with bad RRSIGs, which it may hold after the root has replaced it.
	KeptBadSet
	// MixedZSKs is a hasty ZSK roll, from whose two sides its caches may give it a key set and zone data.
	MixedZSKs
	// SiteWithoutTCP is one at which a reply may hang, although another has TCP.
	SiteWithoutTCP
)

func (r *Resolver) inDoubt() bool { return r.whyInDoubt() != NoDoubt }

// doubtCause tells a doubt that more facts could settle from one that turns on a race.
func (r *Resolver) doubtCause() verdict.Cause {
	f, e := &r.forwarding, &r.evidence
	byCaches := f.above.Doubt == verdict.Opaque || f.causes().Has(verdict.Opaque) ||
		r.upkeep.late.doubt == verdict.Opaque && r.restsOnLateRepair()
	if byCaches || e.assumed && (e.awaited || e.unsure.opaque) {
		return verdict.Opaque
	}
	return verdict.Timing
}

func (r *Resolver) whyInDoubt() Doubt {
	switch l := &r.life; {
	case r.evidence.assumed && r.evidence.awaited:
		return Unobserved
	case r.forwarding.doubt != NoDoubt:
		return r.forwarding.doubt
	case r.evidence.assumed:
		return UnsureKey
	case l.sitesSilent && r.roams():
		return SilentSites
	case l.astray != 0 && l.astray&r.sites() != 0 && bits.OnesCount64(r.sites()) > 1:
		return ZoneKeysDiffer
	case r.evidence.unsure.race.running:
		return HoldDownRace
	case r.cache.mayStayOnUDP:
		return StaysOnUDP
	case r.mayGetCachedBadData():
		return CachedBadData
	case r.restsOnLateRepair():
		return LateRepair
	case r.cache.scrubbed && !r.store.Off:
		return ScrubbedSet
	case r.mayKeepBadSet():
		return KeptBadSet
	case r.mayWaitForTCP():
		return SiteWithoutTCP
	case r.forwarding.causes() != 0:
		return BadOffer
	case r.forwarding.above.MayMixZSKs && !r.store.Off:
		return MixedZSKs
	}
	return NoDoubt
}

// hasKnownRisks reports whether nothing can come of a doubt but the resolver's risks.
func (d Doubt) hasKnownRisks() bool { return d.isOfCaches() || d == KeptBadSet || d == SiteWithoutTCP }

// isOfCaches reports whether a cache's clients weigh the reason for themselves.
func (d Doubt) isOfCaches() bool { return d == BadOffer || d == MixedZSKs }

// unsure is what a resolver has learned only if a cache that is in doubt did serve it, or if no probe met a lapse or
// a bad offer, and what it may have lost unseen. Its store goes on as if it had those keys. Less evidence must never
// give a better verdict, so a set that only they verify is in doubt too.
type unsure struct {
	// begun holds the keys whose hold-down began in doubt, and ended those whose hold-down ended so.
	begun, ended keyset.Keys
	// ofOld holds those that it is taken to have learned before the origin, until a fetch has shown that it could.
	ofOld keyset.Keys
	// leapt holds those whose hold-down was over by a clock that was set forward. Its store goes on as if not.
	leapt keyset.Keys
	// until is when a hold-down ends that began at its first sure sighting since, or zero before that.
	// sighted holds the keys that it has seen all through that.
	until   when
	sighted keyset.Keys
	race    race
	// tight has a bit for each phase that ends with a takeover for which its hold-down is so: see Kept.
	tight uint64
	// opaque is set if any of the keys came through a cache of which too little is known.
	opaque bool
}

func (u *unsure) keys() keyset.Keys { return u.begun | u.ended }

// settle takes some keys out of doubt.
func (u *unsure) settle(keys keyset.Keys) {
	u.begun &^= keys
	u.ended &^= keys
	u.sighted &^= keys
	u.opaque = u.opaque && u.keys() != 0
	if u.begun == 0 {
		u.until = 0
	}
}

// sureAnchors returns the keys that it is known to trust.
func (r *Resolver) sureAnchors() keyset.Keys { return r.store.Trusted &^ r.evidence.unsure.keys() }

// weighSighting follows one of a set, given the anchors before it.
func (r *Resolver) weighSighting(set *keyset.KeySet, timely bool, before *rfc5011.States, now int64) {
	u, known := &r.evidence.unsure, r.store.Trusted|r.store.Pending
	f, pending := &r.forwarding, before.Pending|r.store.Pending
	racing := pending|u.begun != 0 && (r.mayRestartHoldDowns(now) || r.profile.UnverifiedResetsTimers && f.mayReject)
	if racing {
		u.begun, u.until = u.begun|pending, 0
		r.blame.missed |= pending
	}
	mayMiss := f.mayMiss || f.mayGetNoSoundSet() || r.cache.scrubbed
	mayNotVerify := mayMiss || f.risks&lackOfKey != 0
	unsettled := known&^before.Trusted|u.keys() != 0
	byLuck := known&r.evidence.overlooked != 0 || unsettled && r.cachesMayDiffer(now)
	r.evidence.overlooked &^= known
	if u.keys() == 0 && !mayNotVerify && !byLuck {
		return
	}
	u.settle(^known)
	switch {
	case mayNotVerify || byLuck || root.SignersOf(set)&before.Trusted&^u.keys() == 0:
		if added := known&^before.Trusted&^before.Pending | r.store.Pending&^before.Pending; added != 0 {
			u.begun, u.until = u.begun|added, 0
		}
		if mayMiss || !r.profile.PromotesUnverified {
			u.ended |= r.store.Trusted &^ before.Trusted
		}
		if mayNotVerify {
			r.blame.missed |= u.keys()
		}
		u.opaque = u.keys() != 0 && (u.opaque || f.above.Doubt == verdict.Opaque)
	case !timely || !r.store.Verifies(set):
	default:
		u.ended &^= set.Published
		u.sighted &= set.Published
		u.settle(0)
		switch {
		case u.begun&set.Published == 0, racing:
		case u.until == 0:
			u.until, u.sighted = whenAt(now+max(r.profile.HoldDown(set.TTL), 1)), u.begun&set.Published
		case r.reached(now, u.until.second()):
			u.settle(u.sighted)
			u.until = 0
		}
	}
}
