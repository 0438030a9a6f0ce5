package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// This file says what reached a resolver before the plan's start.

// A pastReply is the end of a fetch before the start. Its sets need not be among the timeline's.
type pastReply struct {
	// set is the one that it caches, and seen the one that its anchors see.
	set, seen          keyset.KeySet
	timely, seenTimely bool
	disputed           keyset.Keys
	// trouble is why it does not arrive. One that is relayed does, but only for a client that disables checking.
	trouble verdict.Cause
	relayed bool
	// chosen has the set of the timeline that is most like it.
	chosen reply
	// resets is set if any probe may get an unsound set instead, which restarts a hold-down.
	resets bool
	// service is what it passes on from its servers.
	service pastService
}

func (got *pastReply) arrives() bool { return got.trouble == verdict.NoCause }

func (got *pastReply) hasSet() bool { return got.arrives() || got.relayed }

func (got *pastReply) sound() bool { return got.timely && got.set.Signers != 0 }

// replyAt returns what a probe gets at a moment, which may lie before the timeline's first set.
func (p *past) replyAt(now int64) (got pastReply) {
	if len(p.Upstreams) == 0 {
		got = p.fromRoot(now)
	} else {
		got = p.fromCaches(now)
		cutOff, rejected := got.trouble, got.arrives() && p.profile.FallsBackWhenBogus && p.rejects(&got)
		if rejected {
			cutOff = verdict.UpstreamFailing
		}
		if p.behaviour.ForwardFirst && p.fallsBack(now, cutOff) {
			got = p.fromRoot(now)
			got.seenTimely = got.seenTimely && (!rejected || !p.profile.KeepsFirstReply)
		}
	}
	if got.hasSet() && p.allLostPPB == draw.Billion {
		got.trouble, got.relayed = verdict.PacketLoss, false
	}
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
	try, snag := p.firstToCarry(&got.set, -1, &chosen)
	switch {
	case try == int64(p.route.Tries):
		got.trouble = snag
	case w.inService(sites, p.route.Way(int(try), got.set.Bytes), now) == 0:
		got.trouble = verdict.RootOutage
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
	if chosen.afterUnsound && !p.store.Off && p.usable(&chosen) {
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
	var kept, keptSound pastService
	var awaited keyset.Keys
	awaitedByAll := ^awaited
	replies, cutOff := p.replies[:0], verdict.UpstreamDown
	for i, upstream := range p.Upstreams {
		var service pastService
		p.offer = Offer{}
		if upstream == nil {
			service.inDoubt, service.mayRefuse = true, true
		} else {
			upstream.Offer(-1, &p.offer)
			service = serviceAt(upstream, now)
		}
		a.down, p.offer.NoTCP = a.down || service.down, service.noTCP
		a.add(&Service{
			Slow: service.slow, Lags: service.lags, Leaks: service.leaks, InDoubt: service.inDoubt,
			MayRefuse: service.mayRefuse, Roams: p.offer.Roams, NoTCP: p.offer.NoTCP,
			Bogus: service.bogus, Failing: service.failing,
		})
		if service.down {
			continue
		}
		if service.failing {
			cutOff, a.failing = verdict.UpstreamFailing, true
			continue
		}
		from := cmp.Or(service.sites, 1<<p.route.Home)
		chosen, _ := p.askSites(from, 1, now)
		got := p.replyOf(&p.offer, i)
		got.set, got.timely = chosen.set, chosen.timely
		got.disputed = chosen.disputed | service.lacks
		if service.kept {
			old := keyset.KeySet{Published: ^service.lacks, Expiration: service.expires}
			kept.keep(&old)
			if now >= p.rejectsFrom(service.expires) {
				got.timely, expired = false, expired|1<<i
			} else {
				keptSound.keep(&old)
			}
		}
		awaited, awaitedByAll = awaited|service.awaits, awaitedByAll&service.awaits
		set := p.World.without(p.setAsOf(got.set, from, now), service.awaits|service.lacks)
		try, snag := p.firstToCarry(&set, -1, &got)
		if try == int64(p.route.Tries) {
			cutOff = snag
			continue
		}
		sites, a.sites = sites|from, a.sites|service.sites
		if service.bogus && !p.disablesChecking() {
			cutOff = verdict.UpstreamFailing
			a.refused, a.relayed = true, got
			continue
		}
		replies = append(replies, got)
	}
	if len(replies) > 0 && (!a.failing && !a.refused || !p.profile.TakesFirstError) {
		cutOff = verdict.NoCause
	}
	cutOff = p.weighSilence(&a, cutOff, now)
	served := cutOff == verdict.NoCause

	var chosen reply
	relayed := cutOff == verdict.UpstreamFailing && a.refused && (!a.failing || !p.profile.TakesFirstError)
	switch at := max(now, p.World.Sets[0].From); {
	case relayed:
		chosen = a.relayed
	case len(replies) == 0:
		p.askSite(int(p.route.Home), at, &chosen)
	case len(replies) == 1:
		chosen = replies[0]
	default:
		chosen = p.askAnyUpstream(replies, at)
	}
	chosen.disputed |= awaited &^ awaitedByAll
	got := p.dated(&chosen, sites, now)
	got.set.Published &^= awaited & awaitedByAll
	got.seen.Published &^= awaited
	if expired != 0 && chosen.retried && p.profile.KeepsFirstReply {
		got.seenTimely, got.seen.Published = false, got.seen.Published&^kept.lacks
	}
	if served && !p.store.Off && p.usable(&chosen) {
		kept = keptSound
	}
	got.relayed = relayed
	stale := (served || relayed) && expired&(1<<chosen.upstream) != 0
	if stale {
		got.chosen.set = int32(p.World.SetAt(kept.expires - (got.set.Expiration - got.set.From)))
	}
	got.trouble, got.timely = cutOff, got.timely && !stale
	got.seenTimely = got.seenTimely && !stale
	got.resets = a.leaks && p.profile.UnverifiedResetsTimers && p.disablesChecking()
	got.service = pastService{
		slow: !served && (a.slow || a.down && p.profile.PassesOnSilence), lags: a.lags || a.down || a.slow,
		leaks: a.leaks || chosen.afterUnsound && p.profile.HandsOnFirstReply, sites: a.sites,
		kept: kept.kept, lacks: kept.lacks, expires: kept.expires,
		noTCP: a.noTCP, inDoubt: p.forwarding.doubt != NoDoubt, mayRefuse: p.forwarding.mayMiss,
	}
	return got
}

// weighSilence notes whether its caches have left it on TCP or shunning them, and returns why none serves it then.
func (p *past) weighSilence(a *answers, cutOff verdict.Cause, now int64) verdict.Cause {
	f := &p.forwarding
	f.stranded = f.stranded || (a.down || a.slow) && p.canStrand(a.noTCP)
	if f.stranded || !p.behaviour.ForwardFirst && p.shuns(now, cutOff) {
		cutOff = verdict.UpstreamDown
	}
	f.cutOff, f.slow = cutOff, cutOff != verdict.NoCause && a.slow
	p.noteAnswers(a, now)
	return cutOff
}

// dated returns the sets of a reply from some sites as they were at a moment. Its anchors see what validate shows them.
func (p *past) dated(chosen *reply, sites uint64, now int64) pastReply {
	got := pastReply{set: p.setAsOf(chosen.set, sites, now), chosen: *chosen}
	got.disputed = chosen.disputed & got.set.Published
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
	sites = cmp.Or(p.World.inService(sites, overload.OverUDP, now), sites)
	for i := range p.World.Sites {
		if sites&(1<<i) != 0 {
			delay = max(delay, p.World.Sites[i].Propagation)
		}
	}
	return p.World.AsOf(p.World.Sets[set], now-delay)
}

// without returns a set as it was before some of its keys appeared.
func (w *World) without(set keyset.KeySet, keys keyset.Keys) keyset.KeySet {
	for i, key := range w.Keys {
		if (set.Published&keys)>>i&1 == 1 {
			set = w.AsOf(set, key.PublishedSince-1)
		}
	}
	return set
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
