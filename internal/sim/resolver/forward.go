package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// Notice tells the resolver that the UpstreamState of one of its caches has changed in this second.
// Its clients ask for names that it has not cached, so it finds out at once.
func (r *Resolver) Notice(now int64) { r.Timers.Life = min(r.Timers.Life, now) }

// forwarding is how a resolver stands with its shared caches.
type forwarding struct {
	// silentSince is when they all fell silent, and shunsUntil when it will ask them again now that one is back.
	// Each is zero unless it applies (shuns_upstream_for).
	silentSince, shunsUntil when
	// fallsBackAt is when it will give silent caches up for the root (falls_back_after), or zero.
	fallsBackAt when
	// cutOff is why none of them serves it, and fallenBack is set while it asks the root instead (forward_first).
	cutOff     verdict.Cause
	fallenBack bool
	// noDenials is why they fail it for names that do not exist.
	noDenials verdict.Cause
	// dataRefused is how they refuse it the zone's data.
	dataRefused refusal
	// awaiting is why they would give it no key set, while its daemon is down.
	awaiting verdict.Cause
	// rejecting is set if it has fallen back because it cannot validate their set (falls_back_when_bogus).
	rejecting bool
	// relaying is set if it is cut off only because it forwards without the CD bit. It passes on
	// the bit of a client that sets it (RFC 4035 section 3.2.2), so it still has a set for those.
	relaying bool
	// doubt is why it is open whether they serve it, and mayMiss is set if they may give it no key set at all.
	doubt   Doubt
	mayMiss bool
	// above joins the states of all its caches.
	above Inherited
	// metError is set if any of them gives SERVFAIL to a query without the CD bit.
	metError bool
	// passes, home and maxReply are those of its only cache, and relay stands in for them if it has several.
	passes   bool
	home     uint8
	maxReply uint16
	relay    relayPath
	// passages holds that of each cache. passage is that of the one which serves it, or else the first that is open.
	passages passages
	passage  passage
	// slow is set while it is cut off, and one of them is Slow.
	slow   bool
	supply supply
	stranding
	exposure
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
	f.stranded = f.stranded || timesOut && r.canStrand(answers.NoTCP)
	switch {
	case f.stranded:
		cutOff = verdict.UpstreamDown
	case answers.endInError(r.profile, got):
		cutOff = verdict.UpstreamFailing
	case r.behaviour.ForwardFirst && got.refused:
		cutOff = verdict.UpstreamFailing
	case r.behaviour.ForwardFirst && got.set != root.NoSet && !r.fits(got, now):
		cutOff = verdict.ResponseTooLarge
	case r.behaviour.ForwardFirst && got.set != root.NoSet && r.profile.FallsBackWhenBogus && !r.usable(got):
		cutOff, f.rejecting = verdict.UpstreamFailing, true
	}
	if !r.behaviour.ForwardFirst && r.shuns(now, cutOff) {
		cutOff = verdict.UpstreamDown
	}
	f.cutOff, f.fallenBack = cutOff, r.behaviour.ForwardFirst && r.fallsBack(now, cutOff)
	f.relaying = cutOff == verdict.UpstreamFailing && answers.refused && !f.fallenBack &&
		(!answers.failing || !r.profile.TakesFirstError)
	r.noteAnswers(&answers, now)
	r.weighOffers(now)
	if f.relaying {
		*got = answers.relayed
	} else if cutOff != verdict.NoCause {
		*got = noReply(cutOff)
	}
}

// noteAnswers notes what the resolver inherits, and what is left open, once it knows whether it is cut off.
func (r *Resolver) noteAnswers(a *answers, now int64) {
	f, served := &r.forwarding, r.forwarding.cutOff == verdict.NoCause
	f.supply, f.noDenials = supply{}, a.denials.outcome(r.profile)
	f.dataRefused = r.leftWith(a.refusals)
	if served {
		f.supply = a.supply
	}
	if a.Unsigned && !r.store.Off { // One that does not validate has no use for RRSIGs.
		a.Doubt, a.MayRefuse = verdict.Opaque, true
	}
	f.above, f.metError = a.Inherited, a.metError
	f.above.Lags, f.above.OldData = a.Lags || a.down || a.slow, served && a.OldData
	r.exposed = (served || f.relaying) && (len(r.Upstreams) > 1 || a.hasOffers)
	f.relay = relayPath{}
	switch {
	case !r.profile.RelaysTransport:
	case len(r.Upstreams) == 1:
		f.passes, f.home = r.answer.Passes, r.answer.Home
		f.maxReply = r.answer.MaxReply
	case a.relay.sites != 0:
		f.relay = a.relay
	}

	siteOut, until := r.mayTimeOut(now)
	r.changesAt(until)
	late := served && (a.Lags || a.Roams && siteOut)
	f.mayBeStranded = f.mayBeStranded || late && r.canStrand(a.NoTCP)
	switch {
	case served && f.mayBeStranded:
		f.doubt = Stranded
	case late && r.profile.GivesUpOnSlowCache:
		f.doubt = SlowCache
	case served && a.mixesCookies && r.profile.CookieBytes > 0 && (!r.behaviour.TCP || a.NoTCP):
		f.doubt = MissingCookie
	case (served || f.relaying || f.fallenBack) && a.Doubt != verdict.NoCause:
		f.doubt = UnknownCache
	default:
		f.doubt = NoDoubt
	}
	f.mayMiss = served && r.mayGoWithout(a) || f.relaying && a.MayRefuse
}

// mayGoWithout reports whether caches that seem to serve it may give it no key set at all.
func (r *Resolver) mayGoWithout(a *answers) bool {
	return r.forwarding.mayBeStranded || a.MayRefuse || a.Doubt != verdict.NoCause && !r.disablesChecking()
}

// answers is what a resolver's caches have for it, besides the reply that it ends up with.
type answers struct {
	// A sound cache beside one that is in doubt does not help, since that one may hand on an old set.
	Inherited
	// relayed is a reply that the resolver gets only for a client that sets CD, if refused is set.
	relayed reply
	// refused is set if any cache gives the resolver SERVFAIL for a bogus set, and failing if any does for all queries.
	refused, failing bool
	// Each of these is set if it holds for any cache.
	asked, down, slow, metError, mixesCookies, hasOffers bool

	denials  denials
	refusals refusals
	supply   supply
	passages passages
	relay    relayPath
}

// endInError reports whether a program is left with a cache's SERVFAIL, given the best reply (takes_first_error).
func (a *answers) endInError(p *profile.Profile, best *reply) bool {
	return (a.refused || a.failing) && (p.TakesFirstError || best.trouble != verdict.NoCause)
}

func (a *answers) add(w *root.World, s *UpstreamState) {
	if a.asked {
		a.join(&s.Inherited)
	} else {
		a.Inherited, a.asked = s.Inherited, true
	}
	a.slow, a.metError = a.slow || s.Slow, a.metError || s.Bogus || s.Failing
	a.mixesCookies = a.mixesCookies || s.CookieBytes > 0 && s.OmitsCookies
	a.hasOffers = a.hasOffers || !s.Offers.empty() && !s.Passes
	switch {
	case s.Down, s.Failing:
	case !s.Passes:
		a.relay.covered = true
	case s.Roams:
		a.relay.sites |= 1<<s.Home | w.OpenSites
	default:
		a.relay.sites |= 1 << s.Home
	}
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
	if sound == set || now >= w.GoneBy(int(sound)) {
		return set
	}
	r.thisSet()
	r.changesAt(w.GoneBy(int(sound)))
	return sound
}

func (r *Resolver) pollUpstreams(now int64, got *reply, a *answers) {
	r.Consulted.Upstreams = true
	answer, replies := &r.answer, r.replies[:0]
	for i, upstream := range r.Upstreams {
		if upstream == nil {
			*answer = UpstreamAnswer{Set: r.setOfOpaque(now), Expires: keyset.Never}
			answer.Doubt, answer.MayRefuse = verdict.Opaque, true
		} else {
			upstream.Answer(now, answer)
		}
		if answer.Passes && answer.Set != root.NoSet {
			r.passOn(answer, now)
		}
		a.add(r.World, &answer.UpstreamState)
		r.takeReply(answer, i, now, got)
		a.passages[i] = got.passage
		got.timely = got.set != root.NoSet && r.timely(&r.World.Sets[got.set], now)
		if got.passed && !got.unanswered && r.isRefused(&r.World.Sets[got.set], answer.Lacks, answer.ChecksAll) {
			got.unanswered, got.refused = true, true
		}
		if got.set != root.NoSet && answer.Offers.has(cachedSet) {
			r.askUndecided(got, &answer.Offers, now)
		}
		r.addDenials(&a.denials, &answer.UpstreamState, got)
		r.addRefusal(&a.refusals, &answer.UpstreamState)
		if answer.Thin {
			a.supply.thin |= 1 << i
		}
		switch {
		case answer.Down:
			a.down = true
		case r.isFailedBy(&answer.UpstreamState):
			a.failing = true
		case !r.isServedBy(&answer.UpstreamState):
			a.refused, a.relayed = true, *got
		case len(r.Upstreams) == 1:
			return
		default:
			replies = append(replies, *got)
			if got.set == root.NoSet || r.fits(got, now) {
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

// isServedBy reports whether a cache answers the resolver's own queries with a key set.
func (r *Resolver) isServedBy(s *UpstreamState) bool {
	return !s.Down && !r.isFailedBy(s) && (!s.Bogus || r.disablesChecking())
}

// isFailedBy reports whether a cache gives the resolver SERVFAIL whatever it asks.
func (r *Resolver) isFailedBy(s *UpstreamState) bool {
	return s.Failing || s.CachesErrors && r.profile.AsksWithoutCDFirst
}

// takeReply fills in what one of its caches would send the resolver.
func (r *Resolver) takeReply(answer *UpstreamAnswer, cache int, now int64, got *reply) {
	*got = reply{}
	got.set, got.upstream = answer.Set, cache
	got.expires, got.maxReply = answer.Expires, int(answer.MaxReply)
	got.noTCP, got.repeatsFor = answer.NoTCP, answer.RepeatsFor
	if answer.Passes {
		got.passed, got.passage = true, passageThrough(&answer.UpstreamState)
		got.unanswered = answer.Set == root.NoSet || !r.reachesRootThrough(got.passage, answer.Set, now)
		if got.unanswered {
			got.silent = 1 << cache
		}
	}
	if answer.CookieBytes > 0 && r.profile.CookieBytes > 0 {
		got.cookie = max(answer.CookieBytes, uint8(r.profile.CookieBytes))
	}
}

// askAnyUpstream returns what comes of asking whichever of several caches (asks_any_upstream).
func (r *Resolver) askAnyUpstream(replies []reply, now int64) reply {
	starting := replies[0]
	replies = slices.DeleteFunc(replies, func(got reply) bool { return got.set == root.NoSet })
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
	// Of the sets that validate it takes the first, and the worst is one that cannot verify the zone's data.
	for i := range replies {
		if r.matchesZone(&r.World.Sets[replies[i].set], now).To != keyset.Never {
			replies[0], replies[i] = replies[i], replies[0]
			break
		}
	}
	chosen := r.choose(replies, r.triesAmongUpstreams(), now)
	chosen.silent = silent
	return chosen
}

// triesAmongUpstreams returns how many of its caches the resolver asks before it gives up on a bogus set.
func (r *Resolver) triesAmongUpstreams() int {
	if r.profile.AsksAnyUpstream {
		return 1
	}
	return r.profile.TriesWhenBogus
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
		f.fallsBackAt = whenAt(now + r.profile.FallsBackAfter)
		r.scheduleLife(now)
	}
	return r.reached(now, f.fallsBackAt.second())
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
			f.silentSince = whenAt(now)
		}
	case f.silentSince != 0 && f.shunsUntil == 0 && trouble == verdict.NoCause && now > f.silentSince.second():
		f.shunsUntil = whenAt(now + min(now-f.silentSince.second(), longest))
		r.scheduleLife(now)
		return true
	case f.shunsUntil != 0 && !r.reached(now, f.shunsUntil.second()):
		return trouble == verdict.NoCause
	default:
		f.silentSince, f.shunsUntil = 0, 0
	}
	return false
}

// followUpstreams finds out how its caches stand. If it was failing for want of them, it fetches as soon as it can.
func (r *Resolver) followUpstreams(now int64) {
	if r.life.crashed {
		r.watchUpstreams(now)
		return
	}
	var got reply
	r.askUpstreams(now, &got)
	if !r.Leaf && r.cache.held && got.set != root.NoSet && (len(r.Upstreams) > 1 || !got.choice.empty()) {
		// Had it asked another cache, its copy would have expired at another time, so it may hold what any has now.
		if !got.passed { // A reply that was passed on has its whole TTL, whatever the root has served since.
			r.cache.choice = Offers{}
		}
		r.cache.choice.addAll(r.World, &got.choice)
		if len(r.Upstreams) > 1 && !got.passed && r.World.EraOf[got.set] != r.cache.era {
			r.cache.choice.add(r.World, offerOf(cachedSet, got.set))
		}
	}
	lacking := r.cache.trouble == verdict.UpstreamDown || r.cache.trouble == verdict.UpstreamFailing
	if lacking && !r.cache.starved && (got.trouble == verdict.NoCause || r.forwarding.fallenBack) {
		r.Timers.Fetch[Refetch] = Fetch{Due: now}
	}
}

// watchUpstreams notes how its caches would serve a daemon that is down, so that its own fault hides none of theirs.
func (r *Resolver) watchUpstreams(now int64) {
	var got reply
	var a answers
	r.pollUpstreams(now, &got, &a)
	f := &r.forwarding
	f.awaiting, f.noDenials = got.trouble, a.denials.outcome(r.profile)
	if a.endInError(r.profile, &got) {
		f.awaiting = verdict.UpstreamFailing
	} else if got.set != root.NoSet {
		try, snag := r.firstToCarry(&r.World.Sets[got.set], now, &got)
		f.awaiting = r.blocked(int(try), snag)
	}
}
