package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// Nobody can know which of its caches, or which root site, a program will ask. Where their replies differ, a
// resolver therefore has the worst luck that its program allows, and validates only if it would whichever it asks.

// Sites that are no further apart than harmlessLag count as alike.
const harmlessLag = input.Hour

// findDiscord returns the times in which it may matter which site is asked: while their keys
// differ, and while one lags so far that its signatures' dates may be judged differently. Any lag that comes
// from a freeze counts, since nobody knows yet how long that will last.
func (w *World) findDiscord() []keyset.Span {
	// spread holds for each set the time from when the first site has it until all do.
	spread := make([]keyset.Span, len(w.Sets))
	for i := range spread {
		spread[i] = keyset.Span{From: keyset.Never, To: keyset.Always}
	}
	for site, served := range w.Served {
		if w.Sites[site].Share == 0 {
			continue
		}
		stretches := served.Stretches
		for set := range spread {
			for len(stretches) > 0 && int(stretches[0].Set) < set {
				stretches = stretches[1:]
			}
			arrives := keyset.Never
			if len(stretches) > 0 {
				arrives = stretches[0].From
			}
			spread[set] = keyset.Span{From: min(spread[set].From, arrives), To: max(spread[set].To, arrives)}
		}
	}
	var discord []keyset.Span
	lag := w.Lag()
	for set := 1; set < len(spread); set++ {
		s := spread[set]
		if w.eraOf[set] == w.eraOf[set-1] && lag <= harmlessLag {
			s.From += lag
		}
		if s.From < s.To {
			discord = append(discord, s)
		}
	}
	return keyset.Merge(discord)
}

// findQuarrels picks those times of discord whose sets differ in their keys, or are not valid by every ordinary clock.
func (w *World) findQuarrels() {
	for _, span := range w.discord {
		first := &w.Sets[w.Served[0].SetAt(span.From)]
		alike, timely := true, true
		lasting, vouchers := ^keyset.Keys(0), []keyset.Keys{}
		for site := range w.Served {
			for _, s := range w.Served[site].between(span.From, span.To-1) {
				set := &w.Sets[s.Set]
				alike = alike && set.SameKeys(first)
				timely = timely && set.Inception <= max(s.From, span.From)-ordinary &&
					set.Expiration >= min(s.To, span.To)+ordinary
				lasting, vouchers = lasting&set.Published&^set.Revoked, append(vouchers, set.Signers)
			}
		}
		if alike && timely {
			continue
		}
		if !timely {
			lasting = 0
		}
		for i := range vouchers {
			vouchers[i] &= lasting
		}
		slices.Sort(vouchers)
		w.quarrels, w.vouchers = append(w.quarrels, span), append(w.vouchers, slices.Compact(vouchers))
	}
}

// isPunctual reports whether its clock is ordinary at all times.
func (r *Resolver) isPunctual() bool {
	return r.behaviour.ClockSetAfter == 0 && abs(r.behaviour.ClockOffset)+r.clock.wander <= ordinary
}

// detours returns the times in which a resolver may go on from a site's reply to another site.
func (w *World) detours(punctual bool) []keyset.Span {
	if punctual {
		return w.quarrels
	}
	return w.discord
}

// findOutages returns the times in which one of several sites is out, over either transport.
func (w *World) findOutages() []keyset.Span {
	var outages []keyset.Span
	open := 0
	for i := range w.Sites {
		if site := &w.Sites[i]; site.Share > 0 {
			open++
			outages = slices.Concat(outages, site.Outages[keyset.UDP], site.Outages[keyset.TCP])
		}
	}
	if open < 2 {
		return nil
	}
	return keyset.Merge(outages)
}

// sitesSilent reports whether so many sites are out that a program may spend all its tries on them, and when that
// may change (gives_up_on_silent_sites). A real one has given up with one site fewer than it has tries.
func (w *World) sitesSilent(p *profile.Profile, now int64) (silent bool, until int64) {
	if !p.GivesUpOnSilentSites || len(w.oneSiteOut) == 0 || w.Arrived(w.lasts.From+1) < p.Tries {
		return false, keyset.Never
	}
	out, until := 0, keyset.Never
	for i := range w.Sites {
		isOut, changes := keyset.Within(w.Sites[i].Outages[keyset.UDP], now)
		until = min(until, changes)
		if isOut && w.Sites[i].Share > 0 {
			out++
		}
	}
	return out >= max(p.Tries-1, 1), until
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
	return keyset.Within(r.World.oneSiteOut, now)
}

// receive fills in the root's reply, given a site that answers.
func (r *Resolver) receive(site int, now int64, got *reply) {
	r.askSite(site, now, got)
	if r.route.Pinned {
		return
	}
	if !r.accord.Contains(now) {
		differ, until := keyset.Within(r.World.discord, now)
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
		case r.store.Off || signers(&r.World.Sets[got.set])&r.sureAnchors() != 0:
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
	if w.eraOf[first] != w.eraOf[last] {
		return choice
	}
	// With the same keys, the older matters if it lacks the next ZSK, or if the cache does not notice when its RRSIGs
	// expire. Before that, it does to a client whose clock is ahead, once a freeze may have left it older than usual.
	switch oldest := &w.Sets[first]; {
	case !r.atLeast(ZoneUntil, oldest, now, oldest.TTL):
		return choice
	case !r.atLeast(Expiration, oldest, now, oldest.TTL):
		if !onlySound {
			return choice
		}
	case r.reached(now, w.firstFreeze):
		return choice
	}
	return Offers{}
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
	heeds := r.automatic || r.profile.StaticDropsRevoked
	believes := worth == valid || worth == untrusted && !r.profile.RevocationNeedsOtherSigner
	return heeds && believes && r.World.Sets[got.set].Revoked&r.store.Trusted != 0
}
