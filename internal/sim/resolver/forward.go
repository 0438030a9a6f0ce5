package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Notice tells the resolver that the Service of one of its caches has changed in this second.
// Its clients ask for names that it has not cached, so it finds out at once.
func (r *Resolver) Notice(now int64) { r.Timers.Life = min(r.Timers.Life, now) }

// forwarding is how a resolver stands with its shared caches.
type forwarding struct {
	// silentSince is when they all fell silent, and shunsUntil when it will ask them again now that one is back.
	// Each is zero unless it applies (shuns_upstream_for).
	silentSince, shunsUntil int64
	// fallsBackAt is when it will give silent caches up for the root (falls_back_after), or zero.
	fallsBackAt int64
	// reviewAt is when a doubt may next begin or end although its caches' Service stays the same, or zero.
	reviewAt int64
	// cutOff is why none of them serves it, and fallenBack is set while it asks the root instead (forward_first).
	cutOff     verdict.Cause
	fallenBack bool
	// rejecting is set if it has fallen back because it cannot validate their set (falls_back_when_bogus).
	rejecting bool
	// relaying is set if it is cut off only because it forwards without the CD bit. It passes on
	// the bit of a client that sets it (RFC 4035 section 3.2.2), so it still has a set for those.
	relaying bool
	// doubt is why it is open whether they serve it, and mayMiss is set if they may give it no key set at all.
	doubt   Doubt
	mayMiss bool
	// opaque is set if that doubt comes of more than timing.
	opaque bool
	// It passes on what any of them offers of these, and the CD bit of its own clients.
	roams, lags, leaks, oldData, noTCP, antique bool
	cookieBytes                                 uint8
	sites                                       uint64
	leaksExpired, keepsCopyFor, wholeTTL        int32
	overdue                                     Overdue
	// passes and home are of its only cache, and the others of those that answer.
	passes, checksAll bool
	lacks             keyset.Keys
	home              uint8
	detour            Detour
	// passages holds that of each cache. passage is that of the one which serves it, or else the first that is open.
	passages passages
	passage  passage
	// unsigned is set if any of them is, and relaysRoot if any does.
	unsigned, relaysRoot bool
	// mayHoldExpired is set while its probe may get an expired set from one of them, which it would hand on.
	mayHoldExpired bool
	// mayGetOverdue is set while one of them may give it an overdue copy that it rejects.
	mayGetOverdue bool
	// outrunsCopy is set while one may keep an unchecked copy that has expired by its clock, since that is ahead.
	outrunsCopy bool
	// mixesCookies is set if only some of their replies have a cookie.
	mixesCookies bool
	// slow is set while it is cut off, and one of them is Slow.
	slow   bool
	supply supply
	stranding
	exposure
}

// stranding is whether it has come to ask its caches only over TCP, which does not get through (stays_on_tcp).
// That is sure once one was silent, and a matter of luck once one was slow.
type stranding struct{ stranded, mayBeStranded bool }

func (r *Resolver) canStrand(cacheLacksTCP bool) bool {
	return r.profile.StaysOnTCP && (!r.behaviour.TCP || cacheLacksTCP)
}

// unserved reports whether its users go without answers for want of a cache.
func (f *forwarding) unserved() bool { return f.cutOff != verdict.NoCause && !f.fallenBack }

// askUpstreams fills in the reply of the cache that serves the resolver, and notes if none does.
func (r *Resolver) askUpstreams(now int64, got *reply) {
	f := &r.forwarding
	var answers answers
	r.pollUpstreams(now, got, &answers)
	f.passages, f.passage = answers.passages, answers.passages.first()
	if got.passage.open {
		f.passage = got.passage
	}
	cutOff := got.trouble
	f.rejecting = false
	f.slow = cutOff != verdict.NoCause && answers.slow
	timesOut := answers.down || answers.slow
	f.stranded = f.stranded || timesOut && r.canStrand(answers.noTCP)
	switch {
	case f.stranded:
		cutOff = verdict.UpstreamDown
	case (answers.refused || answers.failing) && (r.profile.TakesFirstError || cutOff != verdict.NoCause):
		cutOff = verdict.UpstreamFailing
	case r.behaviour.ForwardFirst && got.refused:
		cutOff = verdict.UpstreamFailing
	case r.behaviour.ForwardFirst && got.set != NoSet && !r.fits(got, now):
		cutOff = verdict.ResponseTooLarge
	case r.behaviour.ForwardFirst && got.set != NoSet && r.profile.FallsBackWhenBogus && !r.usable(got):
		cutOff, f.rejecting = verdict.UpstreamFailing, true
	}
	if !r.behaviour.ForwardFirst && r.shuns(now, cutOff) {
		cutOff = verdict.UpstreamDown
	}
	f.cutOff, f.fallenBack = cutOff, r.behaviour.ForwardFirst && r.fallsBack(now, cutOff)
	f.relaying = cutOff == verdict.UpstreamFailing && answers.refused && !f.fallenBack &&
		(!answers.failing || !r.profile.TakesFirstError)
	copiesChange := min(r.weighCopiesByOwnClock(&answers, now), r.weighOverdueCopies(&answers, now))
	r.noteAnswers(&answers, now)
	if f.relaying {
		*got = answers.relayed
	} else if cutOff != verdict.NoCause {
		*got = noReply(cutOff)
	}
	r.reviewBy(min(copiesChange, r.weighDetours(&answers, got, now)), now)
}

// reviewBy has it ask its caches again at a moment, which may be keyset.Never.
func (r *Resolver) reviewBy(moment, now int64) {
	var at int64
	if moment != keyset.Never {
		r.particular()
		r.changesAt(moment)
		at = cmp.Or(moment, 1)
	}
	if at != r.forwarding.reviewAt {
		r.forwarding.reviewAt = at
		r.scheduleLife(now)
	}
}

// noteAnswers notes what it passes on to its own clients, and what is left open, once it knows whether it is cut off.
func (r *Resolver) noteAnswers(a *answers, now int64) {
	f, served := &r.forwarding, r.forwarding.cutOff == verdict.NoCause
	f.unsigned, f.supply = a.unsigned, supply{}
	if served {
		f.supply = a.supply
	}
	if a.unsigned && !r.store.Off { // One that does not validate has no use for signatures.
		a.inDoubt, a.mayRefuse = true, true
		a.opaque = true
	}
	f.roams, f.leaks = a.roams, a.leaks
	f.relaysRoot, f.overdue = a.relaysRoot, a.overdue
	f.leaksExpired, f.keepsCopyFor = a.leaksExpired, a.keepsCopyFor
	f.wholeTTL = a.wholeTTL
	if len(r.Upstreams) == 1 && r.profile.RelaysTransport {
		f.passes, f.home = r.offer.Passes, r.offer.Home
	}
	f.lags, f.oldData = a.lags || a.down || a.slow, served && a.oldData
	f.noTCP, f.sites = a.noTCP, a.sites
	f.cookieBytes, f.antique = a.cookieBytes, a.antique
	f.mixesCookies = a.mixesCookies || a.cookieBytes > 0 && a.lacksCookies

	siteOut, until := r.mayTimeOut(now)
	r.changesAt(until)
	late := served && (a.lags || a.roams && siteOut)
	f.mayBeStranded = f.mayBeStranded || late && r.canStrand(a.noTCP)
	f.mayHoldExpired = served && a.repeatsExpired > 0 && r.automatic
	unchecked := !r.store.Off && r.disablesChecking() && (!r.profile.AsksWithoutCDFirst || a.objects)
	switch {
	case served && f.mayBeStranded:
		f.doubt = Stranded
	case late && r.profile.GivesUpOnSlowCache:
		f.doubt = SlowCache
	case served && a.mixesCookies && r.profile.CookieBytes > 0 && (!r.behaviour.TCP || a.noTCP):
		f.doubt = MissingCookie
	case served && (a.inDoubt || f.mayGetOverdue || unchecked && r.mayGetLeak(now)), f.relaying && a.inDoubt:
		f.doubt = UnknownCache
	case f.mayHoldExpired && !r.toleratesExpiry(int64(a.repeatsExpired), now):
		f.doubt = UnknownCache
	default:
		f.doubt = NoDoubt
	}
	f.opaque = a.opaque && f.doubt != NoDoubt
	f.mayMiss = served && r.mayGoWithout(a) || f.relaying && a.mayRefuse
}

// mayGoWithout reports whether caches that seem to serve it may give it no key set at all.
func (r *Resolver) mayGoWithout(a *answers) bool {
	return r.forwarding.mayBeStranded || a.mayRefuse || a.inDoubt && !r.disablesChecking()
}

// answers is what a resolver's caches have for it, besides the reply that it ends up with.
type answers struct {
	// relayed is a reply that it gets only for a client that disables checking, if refused is set.
	relayed reply
	// refused is set if any cache gives an error for a set that it finds bogus.
	refused bool
	// failing is set if any cache gives an error whatever it is asked, slow if any is Slow, and roams if any Roams.
	failing, slow, roams bool
	// down is set if any cache is Down, leaks if any Leaks, and unsigned if any is Unsigned.
	down, leaks, unsigned bool
	// mixesCookies is set if any cache does, and lacksCookies if any sends none.
	mixesCookies, lacksCookies bool
	// These are the most of any cache.
	repeatsExpired, leaksExpired, keepsCopyFor, wholeTTL int32
	overdue                                              Overdue
	// objects is set if any cache gives an error to a query that has checking enabled.
	objects bool
	// These are set, or joined, from any cache's Service.
	lags, oldData, noTCP, mayRefuse, antique, relaysRoot bool
	cookieBytes                                          uint8
	sites                                                uint64
	// inDoubt is set if any cache is. A sound one beside it does not help: the other may hand on an old set.
	inDoubt, opaque bool
	supply          supply
	passages        passages
	// These are joined from the caches that answer. exposed is set if any has a Detour.
	detour             Detour
	lacks              keyset.Keys
	checksAll, exposed bool
}

func (a *answers) add(s *Service) {
	a.inDoubt, a.slow = a.inDoubt || s.InDoubt, a.slow || s.Slow
	a.roams, a.leaks = a.roams || s.Roams, a.leaks || s.Leaks
	a.unsigned, a.relaysRoot = a.unsigned || s.Unsigned, a.relaysRoot || s.RelaysRoot
	a.repeatsExpired = max(a.repeatsExpired, s.RepeatsExpired)
	a.leaksExpired, a.keepsCopyFor = max(a.leaksExpired, s.LeaksExpired), max(a.keepsCopyFor, s.KeepsCopyFor)
	a.wholeTTL, a.opaque = max(a.wholeTTL, s.WholeTTL), a.opaque || s.InDoubt && s.Opaque
	if !s.Down && !s.Failing {
		a.overdue = a.overdue.join(s.Overdue)
	}
	a.objects = a.objects || s.Bogus || s.Failing
	a.oldData, a.noTCP = a.oldData || s.OldData, a.noTCP || s.NoTCP
	a.lags, a.mayRefuse = a.lags || s.Lags, a.mayRefuse || s.MayRefuse
	a.sites, a.cookieBytes = a.sites|s.Sites, max(a.cookieBytes, s.CookieBytes)
	a.mixesCookies, a.lacksCookies = a.mixesCookies || s.MixesCookies, a.lacksCookies || s.CookieBytes == 0
}

// freshestSite returns the site whose set stands in for an opaque cache's. Nobody knows which one that asks, so a
// frozen site must not fail its clients while another has a newer set.
func (r *Resolver) freshestSite(now int64) int {
	sets, best := r.World.Sets, int(r.route.Home)
	for site := range r.World.Sites {
		if sets[r.served(site, now)].Expiration > sets[r.served(best, now)].Expiration {
			best = site
		}
	}
	return best
}

// setOfOpaque returns the set that stands in for an opaque cache's. Nobody knows its timer either, so bad signatures
// must not fail its clients while it may still hold the set before them.
func (r *Resolver) setOfOpaque(now int64) int32 {
	w, set := r.World, r.served(r.freshestSite(now), now)
	sound := set
	for sound > 0 && w.Sets[sound].Signers == 0 {
		sound--
	}
	if sound == set || now >= w.goneBy(int(sound)) {
		return set
	}
	r.thisSet()
	r.changesAt(w.goneBy(int(sound)))
	return sound
}

func (r *Resolver) pollUpstreams(now int64, got *reply, a *answers) {
	r.Consulted.Upstreams = true
	offer, replies := &r.offer, r.replies[:0]
	for i, upstream := range r.Upstreams {
		if upstream == nil {
			*offer = Offer{Set: r.setOfOpaque(now), Expires: keyset.Never}
			offer.InDoubt, offer.MayRefuse = true, true
			offer.Opaque = true
		} else {
			upstream.Offer(now, offer)
		}
		if offer.Passes && offer.Set != NoSet {
			r.passOn(offer, now)
		}
		a.add(&offer.Service)
		a.addWay(r.World, &offer.Service)
		*got = r.replyOf(offer, i, now)
		a.passages[i] = got.passage
		got.timely = got.set != NoSet && r.timely(&r.World.Sets[got.set], now)
		if got.passed && !got.unanswered && r.isRefused(&r.World.Sets[got.set], offer.Lacks, offer.ChecksAll) {
			got.unanswered, got.refused = true, true
		}
		if offer.Antique { // Its stand-in has long expired. If this clock lets that through, the real one is open.
			open := got.set == 0 && got.timely
			r.thisSet()
			a.antique = true
			a.inDoubt, a.mayRefuse = a.inDoubt || open, a.mayRefuse || open
		}
		if offer.Choice != (Choice{}) {
			r.askUndecided(got, offer.Choice, now)
		}
		if offer.Thin {
			a.supply.thin |= 1 << i
		}
		switch {
		case offer.Down:
			a.down = true
		case offer.Failing, offer.CachesErrors && r.profile.AsksWithoutCDFirst:
			a.failing = true
		case offer.Bogus && !r.disablesChecking():
			a.refused, a.relayed = true, *got
		case len(r.Upstreams) == 1:
			return
		default:
			replies = append(replies, *got)
			if got.set == NoSet || r.fits(got, now) {
				continue
			}
		}
		a.supply.idle |= 1 << i
	}
	switch {
	case len(replies) == 1:
		*got = replies[0]
	case len(replies) > 1:
		*got = r.askAnyUpstream(replies, now)
	case a.failing || a.refused:
		*got = noReply(verdict.UpstreamFailing)
	default:
		*got = noReply(verdict.UpstreamDown)
	}
}

// replyOf returns what one of its caches would send the resolver.
func (r *Resolver) replyOf(offer *Offer, cache int, now int64) reply {
	got := reply{set: offer.Set, upstream: cache, expires: offer.Expires, maxReply: int(offer.MaxReply)}
	got.noTCP, got.repeatsFor = offer.NoTCP, offer.RepeatsFor
	if offer.Passes {
		got.passed, got.passage = true, passageThrough(&offer.Service)
		got.unanswered = offer.Set == NoSet || !r.reachesRootThrough(got.passage, offer.Set, now)
		if got.unanswered {
			got.silent = 1 << cache
		}
	}
	if offer.CookieBytes > 0 && r.profile.CookieBytes > 0 {
		got.cookie = max(offer.CookieBytes, uint8(r.profile.CookieBytes))
	}
	return got
}

// askAnyUpstream returns what comes of asking whichever of several caches (asks_any_upstream).
func (r *Resolver) askAnyUpstream(replies []reply, now int64) reply {
	starting := replies[0]
	replies = slices.DeleteFunc(replies, func(got reply) bool { return got.set == NoSet })
	if len(replies) == 0 {
		return starting
	}
	refused := slices.IndexFunc(replies, func(got reply) bool { return got.refused })
	if refused >= 0 && r.profile.TakesFirstError {
		return replies[refused]
	}
	if slices.ContainsFunc(replies, func(got reply) bool { return !got.unanswered }) {
		replies = slices.DeleteFunc(replies, func(got reply) bool { return got.unanswered })
	}
	var silent uint8
	for i := range replies {
		silent |= replies[i].silent
	}
	// After a truncated reply it moves on, unless it passes that on to its client or keeps to TCP.
	fits := func(got reply) bool { return r.fits(&got, now) }
	if !r.profile.TakesFirstError && !r.profile.StaysOnTCP && slices.ContainsFunc(replies, fits) {
		replies = slices.DeleteFunc(replies, func(got reply) bool { return !fits(got) })
	}
	tries := r.profile.TriesWhenBogus
	if r.profile.AsksAnyUpstream {
		tries = 1
	}
	chosen := r.choose(replies, tries, now)
	chosen.silent = silent
	return chosen
}

// fallsBack reports whether it asks the root instead. It does at once after a prompt error,
// and otherwise only after some time (falls_back_after).
func (r *Resolver) fallsBack(now int64, cutOff verdict.Cause) bool {
	f := &r.forwarding
	if cutOff != verdict.UpstreamDown && !f.slow || r.profile.FallsBackAfter == 0 {
		f.fallsBackAt = 0
		return cutOff != verdict.NoCause
	}
	if f.fallsBackAt == 0 {
		f.fallsBackAt = cmp.Or(now+r.profile.FallsBackAfter, 1)
		r.unrepeatable()
		r.scheduleLife(now)
	}
	return r.reached(now, f.fallsBackAt)
}

// disablesChecking reports whether it forwards with the CD bit (needs_valid_upstream, drops_cd_when_off,
// sets_cd_when_off).
func (r *Resolver) disablesChecking() bool { return r.profile.SetsCD(r.store.Off) }

// shuns reports whether the resolver is still not asking caches that are back. It waits as long as
// they were silent, up to a limit.
func (r *Resolver) shuns(now int64, trouble verdict.Cause) bool {
	f, longest := &r.forwarding, r.profile.ShunsUpstreamFor
	switch {
	case longest == 0:
	case trouble == verdict.UpstreamDown && !f.stranded:
		if f.shunsUntil != 0 {
			f.shunsUntil = 0
			r.scheduleLife(now)
		}
		if f.silentSince == 0 {
			f.silentSince = cmp.Or(now, 1)
		}
	case f.silentSince != 0 && f.shunsUntil == 0 && trouble == verdict.NoCause && now > f.silentSince:
		f.shunsUntil = cmp.Or(now+min(now-f.silentSince, longest), 1)
		r.scheduleLife(now)
		return true
	case f.shunsUntil != 0 && !r.reached(now, f.shunsUntil):
		return trouble == verdict.NoCause
	default:
		f.silentSince, f.shunsUntil = 0, 0
	}
	return false
}

// followUpstreams finds out how its caches stand. If it was failing for want of them, it fetches as soon as it can.
func (r *Resolver) followUpstreams(now int64) {
	var got reply
	r.askUpstreams(now, &got)
	if got.choice != (Choice{}) && r.cache.held {
		r.cache.choice = got.choice // Its clients' queries for the key set may reach any of its caches.
	}
	lacking := r.cache.trouble == verdict.UpstreamDown || r.cache.trouble == verdict.UpstreamFailing
	if lacking && !r.cache.starved && (got.trouble == verdict.NoCause || r.forwarding.fallenBack) {
		r.Timers.Fetch[Refetch] = Fetch{Due: max(now, 0)}
	}
}
