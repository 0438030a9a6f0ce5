package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Nobody can know which of its caches, or which root site, a program will ask. Where their replies differ, a
// resolver therefore has the worst luck that its program allows, and validates only if it would whichever it asks.

// isPunctual reports whether its clock is ordinary at all times.
func (r *Resolver) isPunctual() bool {
	return r.clock.isOrdinaryFor(r.behaviour)
}

// IsPunctual is that for any resolver with a behaviour.
func IsPunctual(b *population.Behaviour, w *root.World) bool {
	c := newClock(b, w)
	return c.isOrdinaryFor(b)
}

func (c *clock) isOrdinaryFor(b *population.Behaviour) bool {
	return b.ClockSetAfter == 0 && abs(b.ClockOffset)+c.wander <= ordinary
}

// roams reports whether it asks the root itself, at any site.
func (r *Resolver) roams() bool {
	return !r.route.Pinned && (len(r.Upstreams) == 0 || r.forwarding.fallenBack)
}

// mayTimeOut reports whether a cache that asks any site may be too slow for the resolver, and until when that holds
// (gives_up_on_slow_cache, stays_on_tcp). How often it would be is not known, so that time is in doubt.
func (r *Resolver) mayTimeOut(now int64) (may bool, until int64) {
	if len(r.Upstreams) == 0 || !r.profile.GivesUpOnSlowCache && !r.profile.StaysOnTCP {
		return false, keyset.Never
	}
	return keyset.Within(r.World.OneSiteOut, now)
}

// receive fills in the root's reply, given a site that answers.
func (r *Resolver) receive(site int, now int64, got *reply) {
	r.askSite(site, now, got)
	if r.route.Pinned {
		return
	}
	if !r.accord.Contains(now) {
		differ, until := keyset.Within(r.World.Discord, now)
		if differ {
			r.changesAt(until)
			r.askAnySite(site, now, got)
			return
		}
		r.accord = keyset.Span{From: now, To: until}
	}
	r.changesAt(r.accord.To)
}

// askSite fills in one site's reply.
func (r *Resolver) askSite(site int, now int64, got *reply) {
	*got = reply{set: r.served(site, now), upstream: None, expires: keyset.Never}
	got.timely = r.timely(&r.World.Sets[got.set], now)
}

// askAnySite chooses among the replies of the sites in service, given that of the first. That stands if all are out.
func (r *Resolver) askAnySite(first int, now int64, got *reply) {
	var room [3]reply
	replies := room[:0]
	if out, _ := keyset.Within(r.World.Sites[first].Outages[keyset.UDP], now); !out {
		replies = append(replies, *got)
	}
	for i := range r.World.Sites {
		site := &r.World.Sites[i]
		out, until := keyset.Within(site.Outages[keyset.UDP], now)
		r.changesAt(until)
		if i == first || out || site.Share == 0 {
			continue
		}
		set, k := r.served(i, now), 0
		for k < len(replies) && replies[k].set != set {
			k++
		}
		if k < len(replies) {
			replies[k].copies++
		} else {
			replies = append(replies, reply{})
			r.askSite(i, now, &replies[k])
		}
		replies[k].rank = uint8(i) + 1
	}
	if len(replies) == 0 {
		replies = append(replies, *got)
	}
	*got = r.choose(replies, r.profile.TriesWhenBogus, now)
	r.meetTooLarge(replies, now, got)
	if r.carries(got, now) {
		got.mayStayOnUDP = r.mayStayOnUDP(got, now)
		return
	}
	// It fails either way. But an unsound set that is small enough to arrive can fail its clients as well.
	for i := range replies {
		if other := &replies[i]; r.worth(other, now) == unsound && r.carries(other, now) {
			*got = *other
			return
		}
	}
}

// sitesMayBeApart reports whether one may be well behind another by now.
func (r *Resolver) sitesMayBeApart(now int64) bool {
	return len(r.World.Apart) > 0 && r.reached(now, r.World.Apart[0].From)
}

// meetTooLarge then replaces a valid reply with any that the resolver's path holds up.
func (r *Resolver) meetTooLarge(replies []reply, now int64, got *reply) {
	if !r.narrow() || !r.sitesMayBeApart(now) || !r.usable(got) {
		return
	}
	for i := range replies {
		if !r.carries(&replies[i], now) && r.carries(got, now) {
			*got = replies[i]
		}
	}
}

// mayStayOnUDP reports whether it may wait in vain for a valid reply whose fragments are lost. Once it has rejected
// another site's reply, it does not always turn to TCP (keeps_first_reply, shrinks_on_timeout).
func (r *Resolver) mayStayOnUDP(got *reply, now int64) bool {
	if !got.retried || !r.profile.KeepsFirstReply {
		return false
	}
	_, snag := r.firstToCarry(&r.World.Sets[got.set], now, got)
	return snag == verdict.FragmentsLost
}

// carries reports whether the resolver's own path lets a reply through on any try.
func (r *Resolver) carries(got *reply, now int64) bool {
	first, _ := r.firstToCarry(&r.World.Sets[got.set], now, got)
	return first < int64(r.route.Tries)
}

// askUndecided sets a cache's reply beside the others that it may as well be holding. Asking it again brings no other.
func (r *Resolver) askUndecided(got *reply, offers *Offers, now int64) {
	var room [len(offers) + 1]reply
	replies := append(room[:0], *got)
	for _, o := range slices.Backward(offers.list()) {
		if o.kind() == cachedSet {
			other := *got
			other.set, other.timely = o.set(), r.timely(&r.World.Sets[o.set()], now)
			replies = append(replies, other)
		}
	}
	*got = r.choose(replies, 1, now)
	r.meetTooLarge(replies, now, got)
}

// choose returns the worst reply that a fetch can end with, if it takes so many before it gives up (tries_when_bogus).
// One that revokes an anchor comes before all others, since from then on the resolver may reject those.
func (r *Resolver) choose(replies []reply, tries int, now int64) reply {
	var best, worst, revoking, doubtful *reply
	var published, absent, disputed keyset.Keys
	most, least := tooLarge-1, valid+1
	useless, open := 0, 0
	sure := false
	for i := range replies {
		got := &replies[i]
		worth := r.worth(got, now)
		if worth > most {
			best, most = got, worth
		}
		if worth < least {
			worst, least = got, worth
		}
		if worth == valid {
			keys := r.World.Sets[got.set].Published
			published, absent = published|keys, absent|^keys
			disputed |= got.disputed
		}
		switch {
		case worth != valid:
			useless += 1 + int(got.copies)
		case r.store.Off || root.SignersOf(&r.World.Sets[got.set])&r.sureAnchors() != 0:
			sure = true
		case doubtful == nil || got.rank >= doubtful.rank:
			doubtful = got
			fallthrough
		default:
			open += 1 + int(got.copies)
		}
		if revoking == nil && r.revokesAnchor(got, worth) {
			revoking = got
		}
	}
	var chosen reply
	switch {
	case revoking != nil:
		chosen = *revoking
	case useless >= tries:
		chosen = *worst
	case useless+open >= tries && sure: // It may as well reject that one.
		chosen = *doubtful
	default:
		chosen = *best
		chosen.rejected, chosen.retried = worst.set, least < most && least != tooLarge
		chosen.afterUnsound = chosen.retried && least == unsound
		if !chosen.retried && doubtful != nil && r.evidence.awaited && r.profile.KeepsFirstReply {
			// Unobserved, it would reject that one.
			chosen.rejected, chosen.retried = doubtful.set, doubtful != best || best.copies > 0
		}
	}
	chosen.disputed = disputed | published&absent
	if r.Leaf {
		return chosen
	}
	chosen.choice = r.choiceAmong(replies, useless < tries && most == valid && !r.store.Off, now)
	if chosen.afterUnsound && r.profile.HandsOnFirstReply {
		chosen.choice.add(r.World, offerOf(firstReply, chosen.rejected))
	}
	return chosen
}

// choiceAmong returns what a cache may be holding after a fetch from any of some servers.
// One that asks again may still hand on a set whose signers it does not trust, to a client that disables checking.
func (r *Resolver) choiceAmong(replies []reply, onlySound bool, now int64) (choice Offers) {
	w := r.World
	for i := range replies {
		switch got := &replies[i]; {
		case onlySound && r.worth(got, now) < untrusted:
		case got.choice.empty():
			choice.add(w, offerOf(cachedSet, got.set))
		default:
			choice.addAll(w, &got.choice)
		}
	}
	sets := choice.list()
	if len(sets) < 2 {
		return Offers{}
	}
	first, last := sets[len(sets)-1].set(), sets[0].set()
	if w.EraOf[first] != w.EraOf[last] {
		return choice
	}
	// With the same keys, the older matters if it lacks the next ZSK, or if the cache does not notice when its RRSIGs
	// expire. Before that, it does to a client with a fast clock or a narrow path, once a site may be well behind.
	switch oldest := &w.Sets[first]; {
	case !r.atLeast(ZoneUntil, oldest, now, oldest.TTL):
		return choice
	case !r.atLeast(Expiration, oldest, now, oldest.TTL):
		if !onlySound || r.sitesMayBeApart(now) && r.differInSize(sets) {
			return choice
		}
	case r.sitesMayBeApart(now):
		return choice
	}
	return Offers{}
}

// differInSize reports whether a narrow path could tell some sets apart.
func (r *Resolver) differInSize(sets []offer) bool {
	r.unrepeatable()
	all := r.World.Sets
	return slices.ContainsFunc(sets, func(o offer) bool { return all[o.set()].Bytes != all[sets[0].set()].Bytes })
}

// worth ranks replies.
type worth int8

const (
	tooLarge worth = iota
	unsound
	// An untrusted reply does not validate, but its signatures are sound, so it can revoke an anchor.
	untrusted
	valid
)

func (r *Resolver) worth(got *reply, now int64) worth {
	switch {
	case !r.fits(got, now):
		return tooLarge
	case r.usable(got):
		return valid
	case got.timely && r.World.Sets[got.set].Signers != 0:
		return untrusted
	}
	return unsound
}

// revokesAnchor reports whether a reply takes a key from those that the resolver trusts (RFC 5011 section 2.1).
func (r *Resolver) revokesAnchor(got *reply, worth worth) bool {
	heeds := r.tracksKeys() || r.profile.StaticDropsRevoked
	believes := worth == valid || worth == untrusted && !r.profile.RevocationNeedsOtherSigner
	return heeds && believes && r.World.Sets[got.set].Revoked&r.store.Trusted != 0
}
