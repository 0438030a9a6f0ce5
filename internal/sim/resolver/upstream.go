package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Upstream is a shared cache: a live Resolver, or a record of one.
type Upstream interface {
	// Answer fills in what the cache answers once its own events of that second are over.
	Answer(now int64, answer *UpstreamAnswer)
	Lapses() *Lapses
	Renewal() Renewal
	Silences() Silences
}

// UpstreamAnswer is what a shared cache can answer at one moment.
type UpstreamAnswer struct {
	UpstreamState
	// Set is the cache's copy, or NoSet. Its TTL may have ended, while the cache is fetching it again.
	Set     int32
	Expires int64
}

// UpstreamState is how a shared cache treats its clients. They must be given Notice when it changes.
type UpstreamState struct {
	// Offers is all else that the cache might return.
	Offers Offers
	Inherited
	// Edition changes whenever a client could fare differently with the cache's copy.
	Edition int32
	// RepeatsFor is the program's repeats_reply_for.
	RepeatsFor int32
	// MaxReply is the most bytes that the cache sends over UDP (max_reply).
	MaxReply uint16
	// Passes is set if each query for the key set goes on to the root, and there to Home (relays_transport).
	Passes bool
	Home   uint8
	// Thin is set if the cache, or one above it, is served by only some of its upstreams.
	Thin bool
	// LacksDenials is set when a name that does not exist gets SERVFAIL, since its denial does not reach the cache.
	LacksDenials bool
	// RefusesData says who gets SERVFAIL for the zone's data, since no key of the cache's copy signs that.
	RefusesData refusal
	// Down is set when the cache is not running.
	Down bool
	// Failing is set when every query gets SERVFAIL, and Slow if the clients time out before that.
	Failing, Slow bool
	// Bogus is set when the cache cannot validate its copy, so that only a query with the CD bit gets that
	// (RFC 4035 section 3.2.2).
	Bogus bool
	// CachesErrors is set when a client that has once asked without the CD bit gets SERVFAIL from then on.
	CachesErrors bool
}

// Undated names each set by the first with the same keys. A Leaf tells such sets apart only by their measures.
func (s UpstreamState) Undated(w *root.World) UpstreamState {
	for i, o := range s.Offers.list() {
		s.Offers[i] = offerOf(o.kind(), w.FirstLike(o.set()))
	}
	s.Edition = 0
	return s
}

// Inherited is the part of an UpstreamState that a cache has if any of its own upstreams does.
type Inherited struct {
	// Sites has a bit for each root site from which the cache may get anything.
	Sites uint64
	Relayed
	// Unlearned holds why the cache lacks a key that RFC 5011 was to give it.
	Unlearned verdict.CauseSet
	// Roams is set if the cache may ask any root site, and Lags if it may first ask a cache that is silent.
	Roams, Lags bool
	// Jitter says for how long after a change of keys it is luck which set the cache holds.
	Jitter jitter
	// Unsigned is set if its replies may lack RRSIGs.
	Unsigned bool
	// OldData is set while it hands on zone data that no key of its set signs.
	OldData bool
	// MayMixZSKs is set while it may do so, or may have handed on a set without the ZSK that now signs.
	MayMixZSKs bool
	// Doubt is why nobody knows whether the cache validates, where that is for another reason than its caches' offers.
	// MayRefuse is set if even a query with the CD bit may then get no set.
	Doubt     verdict.Cause
	MayRefuse bool
}

// Relayed is the part that only a cache with relays_transport inherits. Any other makes its replies itself.
type Relayed struct {
	// WholeTTL is the longest TTL that comes with RRSIGs that expire sooner, if the cache may drop such a set.
	WholeTTL int32
	// Lacks holds the keys that are not in a copy by which the sets that are passed on are checked.
	// ChecksAll is set if that is done even for a query with the CD bit.
	Lacks     keyset.Keys
	ChecksAll bool
	// RelaysRoot is set if a reply may be the root's own.
	RelaysRoot bool
	// NoTCP is set if a query over TCP gets no answer (tcp: disabled).
	NoTCP bool
	// CookieBytes is the most that a cookie adds to a reply (cookie_bytes), and OmitsCookies is set if some have none.
	CookieBytes  uint8
	OmitsCookies bool
}

// join adds that of another cache.
func (a *Inherited) join(b *Inherited) {
	a.Sites, a.Lacks = a.Sites|b.Sites, a.Lacks|b.Lacks
	a.WholeTTL, a.CookieBytes = max(a.WholeTTL, b.WholeTTL), max(a.CookieBytes, b.CookieBytes)
	a.Roams, a.Lags = a.Roams || b.Roams, a.Lags || b.Lags
	a.Unsigned, a.OldData = a.Unsigned || b.Unsigned, a.OldData || b.OldData
	a.ChecksAll, a.RelaysRoot = a.ChecksAll || b.ChecksAll, a.RelaysRoot || b.RelaysRoot
	a.NoTCP, a.OmitsCookies = a.NoTCP || b.NoTCP, a.OmitsCookies || b.OmitsCookies
	a.MayRefuse, a.Unlearned = a.MayRefuse || b.MayRefuse, a.Unlearned|b.Unlearned
	a.MayMixZSKs, a.Jitter = a.MayMixZSKs || b.MayMixZSKs, max(a.Jitter, b.Jitter)
	if a.Doubt != verdict.Opaque {
		a.Doubt = cmp.Or(b.Doubt, a.Doubt)
	}
}

// HandOn says which of several alike sets the last renewal brought, after renewals that were skipped.
func (r *Resolver) HandOn(set int32) { r.handsOn = set }

// Answer is what the resolver answers as a shared cache.
func (r *Resolver) Answer(_ int64, answer *UpstreamAnswer) {
	*answer = UpstreamAnswer{Set: root.NoSet}
	r.describeUpstream(&answer.UpstreamState)
	f, trouble := &r.forwarding, r.cache.trouble
	bogus := r.cache.bogus() || trouble == verdict.NoCause && r.unreadable()
	if f.unserved() && !f.relaying {
		trouble, bogus = f.cutOff, false
	}
	withholds := bogus && r.behaviour.Validation == population.Enforcing && !r.profile.ErraticAsCache
	if withholds && trouble.LacksKey() {
		answer.Unlearned |= r.unlearned()
	}
	switch {
	case !r.life.on || r.life.crashed:
		answer.Down = true
		answer.Doubt, answer.MayRefuse = verdict.NoCause, false
	case (withholds || f.relaying) && r.behaviour.Strict, !bogus && trouble != verdict.NoCause:
		answer.Failing = true
		answer.Slow = f.slow || trouble == verdict.RootOutage || trouble == verdict.Overload ||
			trouble == verdict.UpstreamDown && r.profile.PassesOnSilence
	default:
		answer.Bogus, answer.CachesErrors = withholds || f.relaying, f.relaying && r.profile.AsksWithoutCDFirst
		answer.LacksDenials, answer.RefusesData = r.denialTrouble() != verdict.NoCause, r.refusesData()
		r.listOffers(&answer.Offers)
		if r.cache.held && (answer.Passes || !r.awaitsNewSignatures()) {
			answer.Set, answer.Expires = r.handsOn, r.Timers.Expires
			answer.Edition, answer.OldData = r.edition(), answer.OldData || r.cache.oldData
		}
	}
}

// listOffers fills in what a cache that is answering might return in place of its copy.
func (r *Resolver) listOffers(offers *Offers) {
	w, c := r.World, &r.cache
	*offers = c.choice
	offers.addAll(w, &r.strays.offers)
	offers.addAll(w, &r.forwarding.passedOn)
	if c.held && c.repeatsExpired {
		offers.add(w, offerOf(repeatedSet, r.expired))
	}
	r.offerRisks(offers)
}

// edition returns the cache's very set if that goes bad while it is held, and otherwise the first with the same keys.
func (r *Resolver) edition() int32 {
	if c := &r.cache; c.outlastsSignatures || c.newDataFrom != keyset.Never || c.oldData {
		return ^r.handsOn
	}
	return r.World.FirstLike(r.handsOn)
}

// awaitsNewSignatures reports whether its next copy is late, and the signatures of the last may run out first.
// Its clients then wait for it, since the old one would fail them.
func (r *Resolver) awaitsNewSignatures() bool {
	t := &r.Timers
	if t.Fetch[Refetch].Due <= t.Expires || r.cache.byProbes || !r.cache.secure() || r.store.Off {
		return false
	}
	left := r.World.Sets[r.handsOn].Expiration + 1 - r.date(t.Expires)
	return left >= 0 && left <= r.route.Budget()
}

// passOn gives an answer the set that a cache which Passes gets from the root at a moment, with its whole TTL.
func (r *Resolver) passOn(answer *UpstreamAnswer, now int64) {
	r.particular() // Other members get the sets that their caches hold.
	answer.Set, answer.Expires = r.served(int(answer.Home), now), keyset.Never
	answer.Offers = Offers{}
	differ, until := keyset.Within(r.World.Discord, now)
	r.changesAt(until)
	if !differ || !answer.Roams {
		return
	}
	for i := range r.World.Sites {
		site := &r.World.Sites[i]
		out, until := keyset.Within(site.Outages[keyset.UDP], now)
		r.changesAt(until)
		if !out && site.Share > 0 {
			answer.Offers.add(r.World, offerOf(cachedSet, r.served(i, now)))
		}
	}
	if sets := answer.Offers.list(); len(sets) > 0 {
		answer.Set = min(max(answer.Set, sets[len(sets)-1].set()), sets[0].set())
		if len(sets) == 1 {
			answer.Offers = Offers{}
		}
	}
}

// relayBuffer returns the one that a relay has for both directions. Either edns or max_reply may set it.
func (r *Resolver) relayBuffer() int {
	switch edns, p := r.behaviour.EDNS, r.profile; p.EDNS {
	case edns:
		return p.MaxReply
	case p.MaxReply:
		return edns
	default:
		return min(edns, p.MaxReply)
	}
}

// describeUpstream fills in the part of an empty state that holds whether or not the cache has a set.
func (r *Resolver) describeUpstream(s *UpstreamState) {
	f, p := &r.forwarding, r.profile
	b := r.behaviour
	s.Inherited = f.above
	s.Roams, s.Sites = s.Roams || r.roams(), r.sites()
	s.Unsigned, s.Thin = s.Unsigned || b.Unsigned, f.supply != supply{}
	s.MaxReply, s.RepeatsFor = uint16(p.MaxReply), int32(p.RepeatsReplyFor)
	s.Jitter = r.jitterAsCache()
	s.Doubt, s.MayRefuse = verdict.NoCause, f.mayMiss || r.evidence.assumed && b.Strict
	s.MayMixZSKs, s.MayRefuse = s.MayMixZSKs || r.mayMixZSKs(), s.MayRefuse || r.cache.scrubbed
	if doubt := r.whyInDoubt(); p.ErraticAsCache {
		s.Doubt, s.MayRefuse = verdict.Opaque, true
	} else if doubt != NoDoubt && !doubt.isOfCaches() {
		s.Doubt = r.doubtCause()
	}
	if !p.RelaysTransport {
		s.Relayed = Relayed{
			WholeTTL: r.wholeTTL(), NoTCP: b.RefusesTCP,
			CookieBytes: uint8(p.CookieBytes), OmitsCookies: p.CookieBytes == 0,
		}
		return
	}
	s.NoTCP, s.MaxReply = s.NoTCP || !b.TCP, uint16(r.relayBuffer())
	s.CookieBytes = max(s.CookieBytes, uint8(p.CookieBytes))
	if len(r.Upstreams) == 0 {
		for _, site := range r.rootServers() {
			s.MaxReply, s.CookieBytes = min(s.MaxReply, uint16(site.MaxReply)), max(s.CookieBytes, uint8(site.Cookie))
			s.OmitsCookies = s.OmitsCookies || site.Cookie == 0
		}
	} else if f.passes {
		s.MaxReply = min(s.MaxReply, f.maxReply)
	}
	s.OmitsCookies = s.OmitsCookies && p.CookieBytes == 0 || s.CookieBytes == 0
	s.Passes, s.Home = f.passes, f.home
	if len(r.Upstreams) == 0 {
		s.Passes, s.Home = true, r.route.Home
		s.RelaysRoot = true
	}
	passes := s.Passes || f.relay.sites != 0 || f.passedOn.has(relayedSet)
	if passes && r.cache.secure() && !r.store.Off && b.Validation == population.Enforcing {
		s.Lacks |= ^r.World.Sets[r.handsOn].Published
		s.ChecksAll = s.ChecksAll || b.Strict
	}
}
