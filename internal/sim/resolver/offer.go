package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Upstream is a shared cache: a live Resolver, or a record of one.
type Upstream interface {
	// Offer fills in what the cache answers once its own events of that second are over.
	Offer(now int64, offer *Offer)
	Gaps() []Gap
	Lapses() *Lapses
}

// Offer is what a shared cache can answer at one moment.
type Offer struct {
	Service
	// Set is NoSet if the cache has none. Its TTL may have ended, while the cache is fetching it again.
	Set     int32
	Expires int64
}

// Service is how a shared cache treats its clients. They must be given Notice when it changes.
type Service struct {
	// Choice is what it may as well hand on, since its own servers differ.
	Choice Choice
	// Voids is set while its set revokes all that signed the one before, which another cache may still have.
	Voids bool
	// Roams is set if it, or a cache above it, may ask any root site.
	Roams bool
	// Lags is set if it, or a cache above it, may first ask a cache that is silent.
	Lags bool
	// Thin is set if it, or a cache above it, is served by only some of its upstreams.
	Thin bool
	// Sites has a bit for each root site from which it may get anything, if any site is ever stale.
	Sites uint64
	// OldData is set while it hands on zone data that no key of its set signs.
	OldData bool
	// NoTCP is set if a query over TCP gets no answer from it (tcp: disabled, relays_transport).
	NoTCP bool
	// Unsigned is set if it, or a cache above it, may give no signatures.
	Unsigned bool
	// RepeatsFor is its program's (repeats_reply_for).
	RepeatsFor int32
	// RepeatsExpired is how long past its expiry it may repeat a set to a probe, while that is so.
	RepeatsExpired int32
	// LeaksExpired is the same for any client that disables checking, from it or a cache above it.
	LeaksExpired int32
	// KeepsCopyFor is the longest that either may give such a client a set that has been replaced.
	KeepsCopyFor int32
	// Overdue bounds the copies that it, or a cache above it, may give any client after their expiry.
	Overdue Overdue
	// WholeTTL is the longest TTL that it gives with a set whose signatures end sooner, if it may drop that set.
	WholeTTL int32
	// CookieBytes is its program's, or that of a cache to which it relays (cookie_bytes).
	CookieBytes uint8
	// MixesCookies is set if it relays some replies with a cookie and some without.
	MixesCookies bool
	// Passes is set if it passes each query for the key set on to the root, where it asks Home (relays_transport).
	Passes bool
	Home   uint8
	// RelaysRoot is set if it may hand on the root's own reply, as one that Passes does, or any such cache below that.
	RelaysRoot bool
	// Detour is where such a query may go instead of to its copy.
	Detour Detour
	// Lacks holds the keys that are not in its own copy, or in that of a cache above it, by which it checks the sets
	// that it passes on. ChecksAll is set if it does so even for those who disable checking.
	Lacks     keyset.Keys
	ChecksAll bool
	// MaxReply is the most bytes that it sends over UDP (max_reply).
	MaxReply uint16
	// Down is set when it is not running.
	Down bool
	// Failing is set when it has no set to hand on, and Slow if its clients' queries time out before it says so.
	Failing, Slow bool
	// Bogus is set when it hands on a set that it cannot validate, to those who disable checking
	// (RFC 4035 section 3.2.2).
	Bogus bool
	// CachesErrors is set when a client that has once asked it with checking gets that error from then on.
	CachesErrors bool
	// Leaks is set when a client that disables checking may get an unsound set instead. How often is not known.
	Leaks bool
	// InDoubt is set when it depends on an opaque cache or on anchors that are not yet observed.
	// MayRefuse is set if even a client that disables checking may then go without a set.
	InDoubt, MayRefuse bool
	// Opaque is set if that doubt comes of more than timing.
	Opaque bool
	// Antique is set if its set may be older than any in the timeline, the first of which stands in for it.
	Antique bool
}

// HandOn says which of several alike sets the last renewal brought, after renewals that were skipped.
func (r *Resolver) HandOn(set int32) { r.handsOn = set }

// Offer is what the resolver answers as a shared cache.
func (r *Resolver) Offer(_ int64, offer *Offer) {
	*offer = Offer{Set: NoSet, Service: r.standingService()}
	f, trouble := &r.forwarding, r.cache.trouble
	bogus := r.cache.bogus() || trouble == verdict.NoCause && r.life.unreadable
	if f.unserved() && !f.relaying {
		trouble, bogus = f.cutOff, false
	}
	withholds := bogus && r.behaviour.Validation == population.Enforcing && !r.profile.ErraticAsCache
	switch {
	case !r.life.on || r.life.crashed:
		offer.Down = true
		offer.InDoubt, offer.MayRefuse = false, false
	case (withholds || f.relaying) && r.behaviour.Strict, !bogus && trouble != verdict.NoCause:
		offer.Failing = true
		offer.Slow = f.slow || trouble == verdict.RootOutage || trouble == verdict.Overload ||
			trouble == verdict.UpstreamDown && r.profile.PassesOnSilence
	default:
		offer.Bogus, offer.CachesErrors = withholds || f.relaying, f.relaying && r.profile.AsksWithoutCDFirst
		if r.cache.held && (offer.Passes || !r.awaitsNewSignatures()) {
			offer.Set, offer.Expires = r.handsOn, r.Timers.Expires
			offer.Leaks, offer.OldData = r.cache.leaks || f.leaks, r.cache.oldData || f.oldData
			offer.Antique = r.cache.antique || f.antique
			offer.RepeatsExpired = r.cache.repeatsExpired
			offer.LeaksExpired = max(r.cache.leaksExpired, f.leaksExpired)
			offer.KeepsCopyFor = max(r.cache.keepsCopyFor, f.keepsCopyFor)
			offer.Choice, offer.Voids = r.cache.choice, r.World.voidsLast(r.handsOn)
		}
	}
}

// awaitsNewSignatures reports whether its next copy is late, and the signatures of the last may run out first.
// Its clients then wait for it, since the old one would fail them.
func (r *Resolver) awaitsNewSignatures() bool {
	t := &r.Timers
	if t.Fetch[Refetch].Due <= t.Expires || t.Expires < 0 || r.cache.byProbes || !r.cache.secure() || r.store.Off {
		return false
	}
	left := r.World.Sets[r.handsOn].Expiration + 1 - r.date(t.Expires)
	return left >= 0 && left <= r.route.Budget()
}

// passOn gives an offer the set that a cache which Passes gets from the root at a moment, with its whole TTL.
func (r *Resolver) passOn(offer *Offer, now int64) {
	r.particular() // Other members get the sets that their caches hold.
	offer.Set, offer.Expires = r.served(int(offer.Home), now), keyset.Never
	offer.Choice = Choice{}
	differ, until := keyset.Within(r.World.discord, now)
	r.changesAt(until)
	if !differ || !offer.Roams {
		return
	}
	sets := Choice{Oldest: int32(len(r.World.Sets))}
	for i := range r.World.Sites {
		site := &r.World.Sites[i]
		out, until := keyset.Within(site.Outages[keyset.UDP], now)
		r.changesAt(until)
		if !out && site.Share > 0 {
			sets = Choice{min(sets.Oldest, r.served(i, now)), max(sets.Newest, r.served(i, now))}
		}
	}
	switch {
	case sets.Oldest < sets.Newest:
		offer.Set, offer.Choice = min(max(offer.Set, sets.Oldest), sets.Newest), sets
	case sets.Oldest == sets.Newest:
		offer.Set = sets.Oldest
	}
}

// standingService returns the part of its Service that holds whether or not it has a set.
func (r *Resolver) standingService() Service {
	f, p := &r.forwarding, r.profile
	b := r.behaviour
	s := Service{
		Roams: f.roams || r.roams(), Lags: f.lags, Thin: f.supply != supply{}, Sites: r.sites(),
		NoTCP: b.RefusesTCP, Unsigned: b.Unsigned || f.unsigned, WholeTTL: r.wholeTTL(), Detour: r.detour(),
		Overdue:  f.overdue.join(r.ownOverdue()),
		MaxReply: uint16(p.MaxReply), CookieBytes: uint8(p.CookieBytes), RepeatsFor: int32(p.RepeatsReplyFor),
		InDoubt:   p.ErraticAsCache || r.inDoubt() || f.mayHoldExpired,
		Opaque:    p.ErraticAsCache || r.doubtCause() == verdict.Opaque,
		MayRefuse: p.ErraticAsCache || f.mayMiss || r.evidence.assumed && b.Strict,
	}
	if p.RelaysTransport { // Its one buffer serves for both directions.
		s.NoTCP, s.MaxReply = !b.TCP || f.noTCP, uint16(max(p.MaxReply, b.EDNS))
		s.CookieBytes, s.MixesCookies = max(s.CookieBytes, f.cookieBytes), f.mixesCookies
		s.RelaysRoot = len(r.Upstreams) == 0 || f.relaysRoot
		s.Passes, s.Home = f.passes, f.home
		if len(r.Upstreams) == 0 {
			s.Passes, s.Home = true, r.route.Home
		}
		s.Lacks, s.ChecksAll = f.lacks, f.checksAll
		passes := s.Passes || s.Detour.Sites != 0
		if passes && r.cache.secure() && !r.store.Off && b.Validation == population.Enforcing {
			s.Lacks |= ^r.World.Sets[r.handsOn].Published
			s.ChecksAll = s.ChecksAll || b.Strict
		}
	}
	return s
}
