package resolver

import (
	"cmp"
	"math/bits"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/sim/load"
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
	// afterRejecting is set if it is the root's, because it rejected that of its caches.
	afterRejecting bool
	// chosen has the set of the timeline that is most like it.
	chosen reply
	// resets is set if any probe may get an unsound set instead, which restarts a hold-down.
	resets bool
	// service is what it passes on from its servers.
	service pastService
}

func (got *pastReply) arrives() bool { return got.trouble == verdict.NoCause }

func (got *pastReply) hasSet() bool { return got.arrives() || got.relayed }

// spoilt reports whether its signatures are of no use, by a clock that is right.
func (got *pastReply) spoilt(now int64) bool { return got.set.Signers == 0 || now > got.set.Expiration }

// fault returns why it is of no use at a moment, whatever the anchors.
func (got *pastReply) fault(now int64) verdict.Cause {
	switch {
	case !got.hasSet():
		return got.trouble
	case got.set.Signers == 0:
		return verdict.BadSignatures
	case got.timely:
		return verdict.NoCause
	case got.spoilt(now):
		return verdict.SignatureExpired
	}
	return verdict.ClockError
}

// replyAt returns what a probe gets at a moment, which may lie before the timeline's first set.
func (p *past) replyAt(now int64) (got pastReply) {
	if len(p.Upstreams) == 0 {
		got = p.fromRoot(now)
	} else {
		got = p.fromCaches(now)
		cutOff, rejected := p.forwarding.cutOff, got.arrives() && p.profile.FallsBackWhenBogus && p.rejects(&got)
		if rejected {
			cutOff = verdict.UpstreamFailing
		}
		if p.behaviour.ForwardFirst && p.fallsBack(now, cutOff) {
			got = p.fromRoot(now)
			got.afterRejecting, p.forwarding.relaying = rejected, false
			got.service.lags, got.service.noTCP = p.forwarding.above.Lags, p.forwarding.above.NoTCP
			if rejected && p.profile.KeepsFirstReply && !p.rejects(&got) {
				got.seen, got.seenTimely = got.set, false
			}
		}
	}
	if got.hasSet() && got.chosen.unanswered {
		got.trouble, got.relayed = verdict.RootOutage, false
	}
	if got.hasSet() && p.allLostPPB == draw.Billion {
		got.trouble, got.relayed = verdict.PacketLoss, false
	}
	if p.starvedAt(now) {
		got.trouble, got.relayed = p.starvedBy, false
	}
	return got
}

func (p *past) starvedAt(now int64) bool {
	return p.starvedBy != verdict.NoCause && now < p.starvedUntil
}

func (p *past) fromRoot(now int64) pastReply { return p.fromSite(int(p.route.Home), now) }

// fromSite is fromRoot, for one that asks a certain site first.
func (p *past) fromSite(first int, now int64) pastReply {
	w, sites := p.World, uint64(1)<<p.route.Home
	if !p.route.Pinned {
		sites |= p.World.openSites
	}
	chosen, held := p.askSites(sites, first, p.profile.TriesWhenBogus, now)
	got := p.dated(&chosen, sites, now)
	got.service.leaks = chosen.afterUnsound && p.profile.HandsOnFirstReply
	if differ, _ := keyset.Within(w.discord, now); differ || w.longestFreeze > 0 || w.anySlow() {
		got.service.sites = held
	}
	try, snag := p.firstToCarry(&got.set, -1, &chosen)
	switch serving := w.inService(sites, p.route.Way(int(try), &load.Site{Bytes: int32(got.set.Bytes)}), now); {
	case try == int64(p.route.Tries):
		if small, ok := p.unsoundThatArrives(sites, now); ok {
			return small
		}
		got.trouble = snag
	case serving == 0:
		got.trouble = verdict.RootOutage
	case first == int(p.route.Home) && serving>>first&1 == 0:
		return p.fromSite(bits.TrailingZeros64(serving), now)
	}
	return got
}

// unsoundThatArrives returns such a reply of any of some sites, for a resolver that gets no other. See askAnySite.
func (p *past) unsoundThatArrives(sites uint64, now int64) (got pastReply, ok bool) {
	w, at := p.World, max(now, p.World.Sets[0].From)
	if differ, _ := keyset.Within(w.discord, at); !differ {
		return got, false
	}
	for rest := w.inService(sites, load.OverUDP, now); rest != 0; rest &= rest - 1 {
		var other reply
		p.askSite(bits.TrailingZeros64(rest), at, &other)
		got = p.dated(&other, rest&-rest, now)
		got.service.sites = rest & -rest
		try, _ := p.firstToCarry(&got.set, -1, &other)
		if try < int64(p.route.Tries) && p.worth(&other, at) == unsound {
			return got, true
		}
	}
	return got, false
}

// askSites returns the worst reply of some sites, and those of them whose set it may end up with.
func (p *past) askSites(sites uint64, home, tries int, now int64) (chosen reply, held uint64) {
	w := p.World
	if serving := w.inService(sites, load.OverUDP, now); serving != 0 {
		sites = serving
	}
	now = max(now, w.Sets[0].From)
	differ, _ := keyset.Within(w.discord, now)
	var room [16]reply
	var sound uint64
	replies := room[:0]
	for i := range w.Sites {
		site := (i + home) % len(w.Sites)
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
func (w *World) inService(sites uint64, way load.Way, now int64) uint64 {
	for i := range w.Sites {
		noUDP, noTCP := isOut(&w.Sites[i], keyset.UDP, now), isOut(&w.Sites[i], keyset.TCP, now)
		if noUDP && way&load.OverUDP != 0 || noTCP && way&load.OverTCP != 0 {
			sites &^= 1 << i
		}
	}
	return sites
}

// isOut also counts a site that has no capacity. With any, the past has no overload.
func isOut(site *keyset.Site, transport keyset.Transport, now int64) bool {
	out, _ := keyset.Within(site.Outages[transport], now)
	capacity, _ := site.CapacityAt(transport, now)
	return out || capacity == 0
}

// dated returns the sets of a reply from some sites as they were at a moment. Its anchors see what validate shows them.
func (p *past) dated(chosen *reply, sites uint64, now int64) pastReply {
	got := pastReply{set: p.setAsOf(chosen.set, sites, now), chosen: *chosen}
	got.disputed = chosen.disputed & got.set.Published
	got.seen = got.set
	if p.profile.KeepsFirstReply && chosen.retried {
		got.seen = p.setAsOf(chosen.rejected, sites, now)
	} else {
		got.seen.Published &^= p.notSureToSee(chosen.disputed, &got.set)
	}
	got.timely, got.seenTimely = p.wasTimely(&got.set, now), p.wasTimely(&got.seen, now)
	return got
}

// setAsOf returns a set without the keys that had not come through the slowest of some sites, and its caches.
func (p *past) setAsOf(set int32, sites uint64, now int64) keyset.KeySet {
	var delay int64
	sites = cmp.Or(p.World.inService(sites, load.OverUDP, now), sites)
	for i := range p.World.Sites {
		if sites&(1<<i) != 0 {
			delay = max(delay, p.World.Sites[i].Propagation)
		}
	}
	dated := &p.World.Sets[set]
	if now < p.World.Sets[0].From && p.playsCycles(now) {
		dated = p.World.resigned(dated, now-delay)
	}
	return p.World.AsOf(*dated, now-delay)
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
	mayStall := now > dawn && p.profile.StallsWithoutState && p.automatic && p.store.Seeded()
	if briefly || mayStall || p.playsCycles(now) { // This one decides.
		return p.timely(p.World.resigned(set, now), now)
	}
	ahead := p.date(0)
	if !p.World.lingers(set, now) {
		ahead = min(ahead, 0)
	}
	// One that rejects a part of each cycle still learns, unless that starts its hold-downs again.
	sometimes, always := p.keepsTime(set)
	learns := always || sometimes && (now <= dawn || !p.profile.UnverifiedResetsTimers)
	return learns && now+ahead <= set.Expiration+p.clock.late
}

// lingers reports whether a set that is served at a moment should by then have been replaced.
func (w *World) lingers(set *keyset.KeySet, now int64) bool {
	return now >= set.From+w.ResignEvery+w.slowest
}

// resigned returns a set with the dates that the signer would have given it by a moment before its own.
func (w *World) resigned(set *keyset.KeySet, now int64) *keyset.KeySet {
	earlier := *set
	if now < set.From {
		by := (set.From - now + w.ResignEvery - 1) / w.ResignEvery * w.ResignEvery
		earlier.From, earlier.Expiration = set.From-by, set.Expiration-by
		earlier.Inception -= by
	}
	return &earlier
}
