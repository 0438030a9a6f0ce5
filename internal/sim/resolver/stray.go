package resolver

import (
	"cmp"
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A stray is a key set that a cache may return although it is not the copy that the model gives that cache. Whether a
// real one has it depends on when its clients asked. Strays come and go with the root's timeline, and not with the
// cache's own events, so they have a timer to themselves. Nothing else about the cache depends on them.

// strays holds those of the present second, and the sources for which they were listed.
type strays struct {
	straySources
	offers Offers
}

// straySources is all that a cache's strays depend on, besides the time.
type straySources struct {
	// sites has a bit for each root site from which it may have a set.
	sites uint64
	// uncheckedFor is the longest that it keeps a set which it has fetched for a client that sets CD.
	uncheckedFor int64
	// wholeTTL is the longest TTL that its upstreams give with RRSIGs that expire sooner. It keeps such a set for up to
	// expiredFor after that, or only until its own clock shows the expiry, if byClock is set.
	wholeTTL, expiredFor int64
	byClock              bool
	// lapsedFor is the longest that it keeps a set which expired by its clock while the root still served it.
	lapsedFor int64
	// mends stands for the clock, which only a mend changes.
	mends uint8
	relay relayPath
}

// A relayPath is the way to the root of a dnsmasq with several caches, of which some pass queries on to the root.
// No one route is sure, so the model has that dnsmasq answer from its copy, and offer the root's replies beside it.
type relayPath struct {
	// sites has a bit for each root site that a query may reach.
	sites uint64
	// covered is set if another cache can answer while those are all out.
	covered bool
}

func (r *Resolver) straySources() (s straySources) {
	p, f := r.profile, &r.forwarding
	// Only a set that Knot validates replaces such a copy before its TTL ends (keeps_unchecked_copy).
	if p.KeepsUncheckedCopy && r.cache.held && (r.cache.trouble != verdict.NoCause || f.relaying) {
		s.uncheckedFor = math.MaxInt32
		if len(r.Upstreams) == 0 { // Otherwise its cap counts from when its own cache last had the set.
			s.uncheckedFor = p.CappedTTL(math.MaxInt32)
		}
	}
	// A probe or a restart replaces the copy of an upstream with keeps_expired_set, but not this cache's.
	keeps := r.behaviour.Validation == population.Off || p.KeepsExpiredSet && !r.tracksKeys()
	if ttl := int64(f.above.WholeTTL); ttl > 0 && !p.RelaysTransport &&
		(keeps || r.clock.offset < 0 || r.clock.driftPPB != 0) {
		s.wholeTTL, s.expiredFor = ttl, p.CappedTTL(ttl)
		s.byClock, s.mends = !keeps, r.life.mends
	}
	if r.keepsLapsedSet() {
		s.lapsedFor, s.mends = p.CappedTTL(math.MaxInt32), r.life.mends
	}
	s.relay = f.relay
	if s != (straySources{}) {
		s.sites = cmp.Or(r.sites(), r.World.OpenSites)
	}
	return s
}

// keepsLapsedSet reports whether a cache may keep a set that has expired at the root for longer than its simulated copy
// (keeps_expired_set). Its next probe may be a whole interval away, or it has no probes and its skew lets the set in.
func (r *Resolver) keepsLapsedSet() bool {
	if r.tracksKeys() {
		return r.profile.KeepsExpiredSet && r.profile.RetriesOnlySilence
	}
	return r.profile.KeepsExpiredSet && r.clock.late > 0
}

// listStrays brings the strays up to a second, and sets their timer.
func (r *Resolver) listStrays(now int64) {
	if r.Leaf {
		return
	}
	s := r.straySources()
	if s == r.strays.straySources && now < r.Timers.Strays {
		return
	}
	r.strays, r.Timers.Strays = strays{straySources: s}, keyset.Never
	if s.uncheckedFor > 0 {
		r.offerStrays(uncheckedSet, s.sites, now, func(served keyset.Span, set *keyset.KeySet) keyset.Span {
			return keyset.Span{From: served.To, To: served.To + min(set.TTL, s.uncheckedFor)}
		})
	}
	if s.wholeTTL > 0 {
		c := r.lastingClock(now)
		c.late = 0
		r.offerStrays(keptSet, s.sites, now, func(served keyset.Span, set *keyset.KeySet) keyset.Span {
			gone := min(served.To+min(set.TTL, s.wholeTTL), set.Expiration+s.expiredFor)
			if s.byClock {
				gone = min(gone, c.accepts(set).To)
			}
			if set.Signers == 0 || gone <= set.Expiration+1 {
				return keyset.Span{}
			}
			return keyset.Span{From: served.To, To: gone}
		})
	}
	if s.lapsedFor > 0 {
		c := r.lastingClock(now)
		r.offerStrays(keptSet, s.sites, now, func(served keyset.Span, set *keyset.KeySet) keyset.Span {
			lapses := c.accepts(set).To
			if root.IsUnsound(set) || served.To <= min(lapses-c.late, set.Expiration+1) {
				return keyset.Span{}
			}
			gone := min(served.To, lapses-1) + min(set.TTL, s.lapsedFor)
			if r.profile.RetriesOnlySilence {
				gone = min(gone, served.To+rfc5011.QueryInterval(set.TTL, keyset.Never))
			}
			return keyset.Span{From: served.To, To: gone}
		})
	}
	if s.relay.sites != 0 {
		r.offerStrays(relayedSet, s.relay.sites, now, func(served keyset.Span, _ *keyset.KeySet) keyset.Span {
			return served
		})
		r.offerTimeouts(s.relay, now)
	}
}

// offerStrays offers each set of some sites for a time, which follows from the time in which a site serves it.
// That time begins no sooner than the serving does, and ends within a TTL of it.
func (r *Resolver) offerStrays(
	kind offerKind, sites uint64, now int64, offered func(served keyset.Span, set *keyset.KeySet) keyset.Span,
) {
	w, next := r.World, &r.Timers.Strays
	for ; sites != 0; sites &= sites - 1 {
		site := &w.Served[bits.TrailingZeros64(sites)]
		for _, s := range site.Stretches[site.At(w.HeldFrom(now)):] {
			if s.From >= *next {
				break
			}
			switch span := offered(s.Span, &w.Sets[s.Set]); {
			case span.Contains(now):
				r.strays.offers.add(w, offerOf(kind, s.Set))
				*next = min(*next, span.To)
			case now < span.From && span.From < span.To:
				*next = min(*next, span.From)
			}
		}
	}
}

// offerTimeouts offers no reply while every site at the end of a path is out.
func (r *Resolver) offerTimeouts(path relayPath, now int64) {
	if path.covered {
		return
	}
	noUDP, noTCP := true, true
	for sites := path.sites; sites != 0; sites &= sites - 1 {
		site := &r.World.Sites[bits.TrailingZeros64(sites)]
		udpOut, udpChanges := keyset.Within(site.Outages[keyset.UDP], now)
		tcpOut, tcpChanges := keyset.Within(site.Outages[keyset.TCP], now)
		noUDP, noTCP = noUDP && udpOut, noTCP && (udpOut || tcpOut)
		r.Timers.Strays = min(r.Timers.Strays, udpChanges, tcpChanges)
	}
	if noUDP {
		r.strays.offers.add(r.World, offerOf(timeout, 0))
	} else if noTCP {
		r.strays.offers.add(r.World, offerOf(timeoutOverTCP, 0))
	}
}

// wholeTTL returns the longest TTL that a cache gives with RRSIGs that expire sooner, if it may drop that set before a
// cache below it does. One with fixed anchors does so only by starting again.
func (r *Resolver) wholeTTL() int32 {
	if p := r.profile; p.KeepsExpiredSet && !r.store.Off && (r.tracksKeys() || r.startedOverExpiringSet()) {
		return int32(p.CappedTTL(math.MaxInt32))
	}
	return 0
}

// startedOverExpiringSet reports whether the last start came within a TTL of the replacement of a set whose RRSIGs
// expire within that TTL.
func (r *Resolver) startedOverExpiringSet() bool {
	w := r.World
	for i := range w.Served {
		replaced := w.Served[i].Between(w.HeldFrom(r.started), r.started)
		for _, s := range replaced[:len(replaced)-1] {
			set := &w.Sets[s.Set]
			if set.Signers != 0 && set.Expiration < s.To+set.TTL && r.started < s.To+r.profile.CappedTTL(set.TTL) {
				return true
			}
		}
	}
	return false
}
