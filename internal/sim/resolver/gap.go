package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// This file says what reached a resolver before the plan's start, and what it handed on.

// A Gap is a time before the plan's start in which a shared cache may not have given its clients the root's valid set.
type Gap struct {
	keyset.Span
	pastService
}

// pastService is the part of a Service that can leave a trace in a client. The fields are named after that one's.
type pastService struct {
	down, failing, slow, bogus, lags, leaks, inDoubt, mayRefuse bool
	// A cache that oversleeps hands on a set that lacks the newer keys, and in the end has expired.
	expired bool
	lacks   keyset.Keys
	// sites is zero unless any site is ever stale.
	sites uint64
}

// Gaps returns the resolver's, in order.
func (r *Resolver) Gaps() []Gap { return r.pastGaps }

func (p *past) noteGap(span keyset.Span, service pastService) {
	switch last := len(p.pastGaps) - 1; {
	case span.From >= span.To || service == pastService{}:
	case last >= 0 && p.pastGaps[last].To == span.From && p.pastGaps[last].pastService == service:
		p.pastGaps[last].To = span.To
	default:
		p.pastGaps = append(p.pastGaps, Gap{span, service})
	}
}

func serviceAt(cache Upstream, now int64) pastService {
	for _, gap := range cache.Gaps() {
		if gap.Contains(now) {
			return gap.pastService
		}
	}
	return pastService{}
}

// A pastReply is the end of a fetch before the start. Its sets need not be among the timeline's.
type pastReply struct {
	// set is the one that it caches, and seen the one that its anchors see.
	set, seen                   keyset.KeySet
	timely, seenTimely, arrives bool
	disputed                    keyset.Keys
	// resets is set if any probe may get an unsound set instead, which restarts a hold-down.
	resets bool
	// rootOut is set if no site that it may ask is in service.
	rootOut bool
	// service is what it passes on from its servers.
	service pastService
}

// serve notes what its clients get in a span.
func (p *past) serve(got *pastReply, span keyset.Span) {
	service := got.service
	switch {
	case p.life.clockSetAt != keyset.Never && got.arrives:
		p.first = *got
		p.first.set = *p.World.resigned(&got.set, span.From)
	case p.keepsFirstSet(span.From):
		service.lacks |= got.set.Published &^ p.first.set.Published
		service.expired = span.From > p.first.set.Expiration
		got = &p.first
	}
	bogus := p.behaviour.Validation == population.Enforcing && p.rejects(got)
	service.failing = !got.arrives || bogus && p.behaviour.Strict
	service.bogus = bogus && !service.failing
	if p.seenWithout(&got.set, span.From) {
		service.inDoubt, service.mayRefuse = true, service.mayRefuse || p.behaviour.Strict
	}
	if got.arrives {
		p.heldUntil = span.To + p.outlasts(got.set.TTL)
	}
	if got.rootOut { // It keeps its clients waiting only once its set has expired.
		expires := min(max(p.heldUntil, span.From), span.To)
		p.noteGap(keyset.Span{From: span.From, To: expires}, service)
		span.From, service.slow = expires, true
	}
	p.noteGap(span, service)
}

// seenWithout reports whether it is later observed with none of a set's signers. Nobody knows if it had one before.
func (p *past) seenWithout(set *keyset.KeySet, now int64) bool {
	if p.observedAt == keyset.Never || now >= p.observedAt || p.behaviour.Validation == population.Off {
		return false
	}
	o := p.behaviour.Observation(p.lastLook())
	return o.Observed && p.keysShown(o)&signers(set) == 0
}

func (p *past) rejects(got *pastReply) bool {
	return !p.store.Off && (!got.timely || !p.verifies(&got.set))
}

// keepsFirstSet reports whether it still has the set that it cached while its clock was ahead (cache_follows_clock).
func (p *past) keepsFirstSet(now int64) bool {
	return p.profile.CacheFollowsClock && p.first.arrives && !p.cacheAwake && p.life.clockSetAt == keyset.Never &&
		now < p.started+p.oversleeps()
}

// outlasts draws how long its cached set does so once the root falls silent.
func (p *past) outlasts(ttl int64) int64 {
	lifetime := max(p.profile.CappedTTL(ttl), 1)
	cycle := lifetime
	if p.automatic {
		cycle = min(cycle, p.probeCycle(ttl))
		if p.profile.FailedProbe == profile.EvictsCache {
			lifetime = cycle
		}
	}
	return lifetime - p.key.For(purposeAge).Below(0, cycle)
}

// replyAt returns what a probe gets at a moment, which may lie before the timeline's first set.
func (p *past) replyAt(now int64) (got pastReply) {
	if len(p.Upstreams) == 0 {
		got = p.fromRoot(now)
	} else {
		got = p.fromCaches(now)
		rejected := got.arrives && p.profile.FallsBackWhenBogus && p.rejects(&got)
		if p.behaviour.ForwardFirst && (!got.arrives || rejected) {
			got = p.fromRoot(now)
			got.seenTimely = got.seenTimely && (!rejected || !p.profile.KeepsFirstReply)
		}
	}
	got.arrives = got.arrives && p.allLostPPB < draw.Billion
	return got
}

func (p *past) fromRoot(now int64) pastReply {
	w, sites := p.World, uint64(1)<<p.route.Home
	if !p.route.Pinned {
		sites |= p.World.openSites
	}
	chosen, held := p.askSites(sites, p.profile.TriesWhenBogus, now)
	got := p.dated(&chosen, sites, now)
	got.service.leaks = chosen.afterUnsound && p.profile.HandsOnFirstReply
	if w.longestFreeze > 0 || w.anySlow() {
		got.service.sites = held
	}
	if try, _ := p.firstToCarry(&got.set, -1, &chosen); try < int64(p.route.Tries) {
		got.arrives = w.inService(sites, p.route.Way(int(try), got.set.Bytes), now) != 0
		got.rootOut = !got.arrives
	}
	return got
}

// askSites returns the worst reply of some sites, and those of them whose set it may end up with.
func (p *past) askSites(sites uint64, tries int, now int64) (chosen reply, held uint64) {
	w := p.World
	if serving := w.inService(sites, overload.OverUDP, now); serving != 0 {
		sites = serving
	}
	now = max(now, w.Sets[0].From)
	differ, _ := keyset.Within(w.discord, now)
	var room [16]reply
	var sound uint64
	replies := room[:0]
	for i := range w.Sites {
		site := (i + int(p.route.Home)) % len(w.Sites)
		if sites&(1<<site) == 0 {
			continue
		}
		p.askSite(site, now, &chosen)
		if !differ {
			return chosen, sites
		}
		replies = append(replies, chosen)
		if p.worth(&chosen, now) > unsound {
			sound |= 1 << site
		}
	}
	chosen = p.choose(replies, tries, now)
	if chosen.afterUnsound {
		return chosen, sound
	}
	return chosen, sites
}

// inService returns those of some sites that answer a try which goes a certain way.
func (w *World) inService(sites uint64, way overload.Way, now int64) uint64 {
	for i := range w.Sites {
		noUDP, _ := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		noTCP, _ := keyset.Within(w.Sites[i].Outages[keyset.TCP], now)
		if noUDP && way&overload.OverUDP != 0 || noTCP && way&overload.OverTCP != 0 {
			sites &^= 1 << i
		}
	}
	return sites
}

// fromCaches is askUpstreams.
func (p *past) fromCaches(now int64) pastReply {
	var a answers
	var sites, expired uint64
	var lacks keyset.Keys
	replies := p.replies[:0]
	for i, upstream := range p.Upstreams {
		var service pastService
		p.offer = Offer{}
		if upstream != nil {
			upstream.Offer(-1, &p.offer)
			service = serviceAt(upstream, now)
		}
		a.down = a.down || service.down
		a.add(&Service{
			Slow: service.slow, Lags: service.lags, Leaks: service.leaks, InDoubt: service.inDoubt,
			MayRefuse: service.mayRefuse, Roams: p.offer.Roams, NoTCP: p.offer.NoTCP,
		})
		if service.down || service.failing || service.bogus && !p.disablesChecking() {
			continue
		}
		from := cmp.Or(service.sites, 1<<p.route.Home)
		chosen, _ := p.askSites(from, 1, now)
		got := p.replyOf(&p.offer, i)
		got.set, got.timely = chosen.set, chosen.timely && !service.expired
		got.disputed, lacks = chosen.disputed|service.lacks, lacks|service.lacks
		if service.expired {
			expired |= 1 << i
		}
		set := p.setAsOf(got.set, from, now)
		if try, _ := p.firstToCarry(&set, -1, &got); try < int64(p.route.Tries) {
			replies = append(replies, got)
			sites, a.sites = sites|from, a.sites|service.sites
		}
	}
	served := p.weighStranding(&a, len(replies) > 0, now)

	var chosen reply
	switch at := max(now, p.World.Sets[0].From); len(replies) {
	case 0:
		p.askSite(int(p.route.Home), at, &chosen)
	case 1:
		chosen = replies[0]
	default:
		chosen = p.askAnyUpstream(replies, at)
	}
	got := p.dated(&chosen, sites, now)
	stale := served && expired&(1<<chosen.upstream) != 0
	got.arrives, got.timely = served, got.timely && !stale
	got.seenTimely = got.seenTimely && !stale
	got.resets = a.leaks && p.profile.UnverifiedResetsTimers && p.disablesChecking()
	got.service = pastService{
		slow: !served && (a.slow || a.down && p.profile.PassesOnSilence), lags: a.lags || a.down || a.slow,
		leaks: a.leaks || chosen.afterUnsound && p.profile.HandsOnFirstReply, sites: a.sites,
		expired: stale, lacks: lacks, inDoubt: a.inDoubt, mayRefuse: p.forwarding.mayMiss,
	}
	return got
}

// weighStranding notes whether its caches have left it on TCP, and reports whether they serve it.
func (p *past) weighStranding(a *answers, answered bool, now int64) bool {
	f := &p.forwarding
	siteOut, _ := p.mayTimeOut(now)
	f.stranded = f.stranded || (a.down || a.slow) && p.canStrand(a.noTCP)
	served := answered && !f.stranded
	f.mayBeStranded = f.mayBeStranded || served && (a.lags || a.roams && siteOut) && p.canStrand(a.noTCP)
	f.mayMiss = served && p.mayGoWithout(a)
	return served
}

// dated returns the sets of a reply from some sites as they were at a moment. Its anchors see what validate shows them.
func (p *past) dated(chosen *reply, sites uint64, now int64) pastReply {
	got := pastReply{set: p.setAsOf(chosen.set, sites, now), disputed: chosen.disputed}
	got.seen = got.set
	if p.profile.KeepsFirstReply && chosen.retried {
		got.seen = p.setAsOf(chosen.rejected, sites, now)
	} else {
		got.seen.Published &^= chosen.disputed &^ (got.set.Signers & p.store.Trusted)
	}
	got.timely, got.seenTimely = p.wasTimely(&got.set, now), p.wasTimely(&got.seen, now)
	return got
}

// setAsOf returns a set without the keys that had not come through the slowest of some sites, and its caches.
func (p *past) setAsOf(set int32, sites uint64, now int64) keyset.KeySet {
	var delay int64
	for i := range p.World.Sites {
		if sites&(1<<i) != 0 {
			delay = max(delay, p.World.Sites[i].Propagation)
		}
	}
	return p.World.AsOf(p.World.Sets[set], now-delay-p.lag)
}

// wasTimely is timely, for a set that stands for all that are signed until the next moment.
func (p *past) wasTimely(set *keyset.KeySet, now int64) bool {
	briefly := p.life.clockSetAt != keyset.Never && p.behaviour.ClockSetAfter < p.World.ResignEvery
	if briefly || now > dawn && p.profile.StallsWithoutState && p.automatic && p.store.Seeded() { // This one decides.
		return p.timely(p.World.resigned(set, now), now)
	}
	return now+min(p.date(0), 0) <= set.Expiration+p.clock.late && p.keptTime(set)
}

// resigned returns a set with the dates that the signer would have given it by a moment before its own.
func (w *World) resigned(set *keyset.KeySet, now int64) *keyset.KeySet {
	earlier := *set
	if now < set.From {
		earlier.Expiration -= (set.From - now + w.ResignEvery - 1) / w.ResignEvery * w.ResignEvery
	}
	return &earlier
}

// keptTime reports whether its clock let it learn from sets like the given one. One that rejects them for a part of
// each signing cycle still does, unless that starts its hold-downs again.
func (p *past) keptTime(set *keyset.KeySet) bool {
	ahead, cycle := p.date(0), p.World.ResignEvery
	least, most := set.Inception-set.From-p.clock.early, set.Expiration-set.From+p.clock.late
	if p.profile.UnverifiedResetsTimers {
		return ahead == 0 || least <= ahead && ahead+cycle <= most
	}
	return least <= ahead+cycle && ahead <= most
}
