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

// Choice is the oldest and the newest of the key sets that a fetch may have brought. It is zero if either will do.
type Choice struct{ Oldest, Newest int32 }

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
	if !p.GivesUpOnSilentSites || len(w.oneSiteOut) == 0 || len(w.Sites) < p.Tries {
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
	var room [16]reply
	replies, firstIsOut := append(room[:0], *got), false
	for i := range r.World.Sites {
		site := &r.World.Sites[i]
		out, until := keyset.Within(site.Outages[keyset.UDP], now)
		r.changesAt(until)
		firstIsOut = firstIsOut || i == first && out
		if i != first && !out && site.Share > 0 {
			replies = append(replies, reply{})
			r.askSite(i, now, &replies[len(replies)-1])
		}
	}
	if firstIsOut && len(replies) > 1 {
		replies = replies[1:]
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
func (r *Resolver) askUndecided(got *reply, choice Choice, now int64) {
	r.Consulted.ThisSet = true
	replies := [...]reply{*got, *got, *got}
	for i, set := range [...]int32{choice.Oldest, choice.Newest} {
		replies[i+1].set, replies[i+1].timely = set, r.timely(&r.World.Sets[set], now)
	}
	*got = r.choose(replies[:], 1, now)
}

// choose returns the worst reply that a fetch can end with, if it takes so many before it gives up (tries_when_bogus).
// One that revokes an anchor comes before all others, since from then on the resolver may reject those.
func (r *Resolver) choose(replies []reply, tries int, now int64) reply {
	var best, worst, revoking, doubtful *reply
	var published, absent, disputed keyset.Keys
	most, least := tooLarge-1, valid+1
	useless, open := 0, 0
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
			if !r.store.Off && signers(&r.World.Sets[got.set])&r.sureAnchors() == 0 {
				doubtful, open = got, open+1
			}
		} else {
			useless++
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
	case useless+open >= tries && open < len(replies)-useless: // It may as well reject that one.
		chosen = *doubtful
	default:
		chosen = *best
		chosen.rejected, chosen.retried = worst.set, least < most && least != tooLarge
		chosen.afterUnsound = chosen.retried && least == unsound
		if !chosen.retried && doubtful != nil && r.evidence.awaited && r.profile.KeepsFirstReply {
			chosen.rejected, chosen.retried = doubtful.set, doubtful != best // Unobserved, it would reject that one.
		}
	}
	chosen.disputed = disputed | published&absent
	chosen.choice = r.choiceAmong(replies, useless < tries && most == valid && !r.store.Off, now)
	return chosen
}

// choiceAmong returns what a cache may be holding after a fetch from any of some servers.
// One that asks again may still hand on a set whose signers it does not trust, to a client that disables checking.
func (r *Resolver) choiceAmong(replies []reply, onlySound bool, now int64) Choice {
	choice := Choice{Oldest: int32(len(r.World.Sets)) - 1}
	for i := range replies {
		got := &replies[i]
		if onlySound && r.worth(got, now) < untrusted {
			continue
		}
		own := got.choice
		if own == (Choice{}) {
			own = Choice{got.set, got.set}
		}
		choice = Choice{min(choice.Oldest, own.Oldest), max(choice.Newest, own.Newest)}
	}
	if r.World.eraOf[choice.Oldest] != r.World.eraOf[choice.Newest] {
		return choice
	}
	// With the same keys, the older matters if the cache does not notice when its signatures run out. Before that, it
	// does to a client whose clock is ahead, once a freeze has left it older than any site's usually is.
	oldest := &r.World.Sets[choice.Oldest]
	switch {
	case choice.Oldest == choice.Newest:
	case !r.atLeast(Expiration, oldest, now, oldest.TTL):
		if !onlySound {
			return choice
		}
	case r.World.longestFreeze > 0 && !r.atLeast(Expiration, oldest, now, r.World.spare+oldest.TTL):
		return choice
	}
	return Choice{}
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

// voidsLast reports whether a set revokes every key that signed the keys before it.
func (w *World) voidsLast(set int32) bool {
	era := w.eraOf[set]
	return era > 0 && w.eras[era].Revoked != 0 && signers(w.eras[era-1])&^w.eras[era].Revoked == 0
}
