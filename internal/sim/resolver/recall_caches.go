package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// This file says what a resolver's caches had for it before the plan's start.

// copies is how the sets that some caches hand on differ from the root's.
type copies struct {
	// sites are those that the sets may be from, and named those that the caches' services name.
	sites, named uint64
	// keepers has a bit for each cache that has kept its set, and expired for those whose set has, by its clock.
	keepers, expired uint64
	// kept joins all kept sets, and unexpired the rest of them.
	kept, unexpired pastService
	// awaited holds the keys that any cache is yet to get, and arrived those that any is not.
	awaited, arrived keyset.Keys
}

func (c *copies) add(cache int, s *pastService, sites uint64, expired bool) {
	c.sites, c.named = c.sites|sites, c.named|s.sites
	if !expired {
		c.awaited, c.arrived = c.awaited|s.awaits|s.lacks, c.arrived|^(s.awaits|s.lacks)
	}
	if !s.kept {
		return
	}
	old := keyset.KeySet{Published: ^s.lacks, Expiration: s.expires}
	c.kept.keep(&old)
	c.keepers |= 1 << cache
	if expired {
		c.expired |= 1 << cache
	} else {
		c.unexpired.keep(&old)
	}
}

// pastAnswers is what comes of asking each of its caches.
type pastAnswers struct {
	answers
	// offered are the copies in replies, and withheld those that only a client which disables checking gets.
	offered, withheld copies
	replies           []reply
	// snag is why the last cache that is running gives no reply.
	snag verdict.Cause
	// misfit is set if any has a reply that it cannot send.
	misfit, leaks bool
}

// poll is pollUpstreams.
func (p *past) poll(now int64) pastAnswers {
	a := pastAnswers{replies: p.replies[:0]}
	for i, upstream := range p.Upstreams {
		s := pastService{inDoubt: true, mayRefuse: true}
		p.answer = UpstreamAnswer{}
		if upstream != nil {
			upstream.Answer(-1, &p.answer)
			s = serviceAt(upstream, now)
		}
		if p.answer.Passes { // Its own copy is of no account.
			s.awaits, s.spoilt = 0, false
		}
		a.down, p.answer.NoTCP = a.down || s.down, s.noTCP
		state := UpstreamState{Slow: s.slow, Bogus: s.bogus, Failing: s.failing}
		state.Lags, state.MayRefuse = s.lags, s.mayRefuse
		state.Roams, state.Unsigned = p.answer.Roams, p.answer.Unsigned
		state.NoTCP, state.RelaysRoot = s.noTCP, p.answer.RelaysRoot
		if s.inDoubt {
			state.Doubt = verdict.Opaque
		}
		a.add(p.World, &state)
		a.leaks = a.leaks || s.leaks
		switch {
		case s.down:
		case s.failing:
			a.snag, a.failing = verdict.UpstreamFailing, true
		default:
			p.askCache(i, &s, now, &a)
		}
	}
	return a
}

// askCache adds the reply of one that has a set.
func (p *past) askCache(cache int, s *pastService, now int64, a *pastAnswers) {
	home, fetched := p.World.HomeOf(p.key), now-p.copyAge(now) // Those of the cache are not known.
	if p.Upstreams[cache] == nil {
		home = p.freshestSite(fetched)
	}
	sites, expired := cmp.Or(s.sites, 1<<home), s.kept && now >= p.rejectsFrom(s.expires)
	chosen, _ := p.askSites(sites, home, 1, fetched)
	if fetched < now && !chosen.timely && p.timely(&p.World.Sets[chosen.set], now) { // Its clock has caught up since.
		fetched = now
		chosen, _ = p.askSites(sites, home, 1, fetched)
	}
	switch w := p.World; {
	case s.spoilt:
		chosen = reply{set: s.spoiltSet, timely: p.timely(&w.Sets[s.spoiltSet], now)}
	case s.kept:
		chosen = reply{set: int32(w.SetAt(s.expires - (w.Sets[0].Expiration - w.Sets[0].From)))}
		chosen.timely = p.timely(&w.Sets[chosen.set], max(now, w.Sets[0].From))
	case chosen.choice == Offers{}: // Any will do, so it has that of the first site.
		serving := cmp.Or(w.inService(sites, load.OverUDP, now), sites)
		chosen, _ = p.askSites(cmp.Or(serving&(1<<home), serving&-serving), home, 1, fetched)
	}
	p.answer.Set = chosen.set
	got := p.replyOf(&p.answer, cache, now)
	got.timely = chosen.timely && !expired
	got.disputed = chosen.disputed
	set := p.World.without(p.setAsOf(got.set, sites, now), s.awaits|s.lacks)
	try, snag := p.firstToCarry(&set, -1, &got)
	switch {
	case try == int64(p.route.Tries):
		a.snag, a.misfit = snag, a.misfit || !p.fits(&got, now)
	case s.bogus && !p.disablesChecking():
		a.snag, a.refused = verdict.UpstreamFailing, true
		a.relayed = got
		a.withheld.add(cache, s, sites, expired)
	default:
		a.replies = append(a.replies, got)
		a.offered.add(cache, s, sites, expired)
	}
}

// copyAge returns how long its caches hand on a set that the root has signed anew, if its clock can tell.
func (p *past) copyAge(now int64) int64 {
	if len(p.Upstreams) == 0 || !p.playsCycles(now) {
		return 0
	}
	return p.key.For(purposeAge).Below(ageOfCopy, max(p.World.Sets[0].TTL, 1))
}

// fromCaches is askUpstreams.
func (p *past) fromCaches(now int64) pastReply {
	a := p.poll(now)
	cutOff := cmp.Or(a.snag, verdict.UpstreamDown)
	if len(a.replies) > 0 && (!a.failing && !a.refused || !p.profile.TakesFirstError) {
		cutOff = verdict.NoCause
	}
	if isCutOff(cutOff) || a.misfit && p.behaviour.ForwardFirst {
		cutOff = p.weighSilence(&a.answers, cutOff, now)
	} else { // They serve it, whatever its own path lets through.
		cutOff = cmp.Or(p.weighSilence(&a.answers, verdict.NoCause, now), cutOff)
	}
	relayed := p.forwarding.relaying

	chosen, from := a.relayed, &a.offered
	switch at := max(now, p.World.Sets[0].From); {
	case relayed:
		from = &a.withheld
	case len(a.replies) == 0:
		p.askSite(int(p.route.Home), at, &chosen)
	case len(a.replies) == 1:
		chosen = a.replies[0]
	default:
		chosen = p.askAnyUpstream(a.replies, at)
	}
	got := p.copyOf(&chosen, from, now)
	got.trouble, got.relayed = cutOff, relayed
	got.resets = a.leaks && p.profile.UnverifiedResetsTimers && p.disablesChecking()

	s, f := &got.service, &p.forwarding
	s.slow = cutOff != verdict.NoCause && (a.slow || a.down && p.profile.PassesOnSilence)
	s.leaks = a.leaks || chosen.afterUnsound && p.profile.HandsOnFirstReply
	s.lags, s.noTCP = f.above.Lags, f.above.NoTCP
	s.inDoubt, s.mayRefuse = f.doubt != NoDoubt, f.mayMiss
	return got
}

// copyOf is dated, for the reply of one of some caches.
func (p *past) copyOf(chosen *reply, from *copies, now int64) pastReply {
	chosen.disputed |= from.awaited & from.arrived
	got := p.dated(chosen, from.sites, now)
	got.set.Published &^= from.awaited &^ from.arrived
	got.seen.Published &^= from.awaited &^ from.arrived
	got.service = from.kept
	switch {
	case chosen.upstream != None && from.expired&(1<<chosen.upstream) != 0:
		got.timely, got.seenTimely = false, false
		got.set.Expiration = from.kept.expires
		got.seen.Published &^= from.kept.lacks
	case !p.store.Off && p.usable(chosen):
		got.service = from.unexpired
	case chosen.upstream == None || from.keepers&(1<<chosen.upstream) == 0: // Another copy is worse.
		got.service = pastService{}
	}
	if from.expired != 0 && chosen.retried && p.profile.KeepsFirstReply {
		got.seenTimely, got.seen.Published = false, got.seen.Published&^from.kept.lacks
	}
	got.service.sites, got.service.awaits = from.named, from.awaited&^from.arrived
	return got
}

// weighSilence notes whether its caches have left it on TCP or shunning them, and returns why none serves it then.
func (p *past) weighSilence(a *answers, cutOff verdict.Cause, now int64) verdict.Cause {
	f := &p.forwarding
	f.stranded = f.stranded || (a.down || a.slow) && p.canStrand(a.NoTCP)
	if f.stranded || !p.behaviour.ForwardFirst && p.shuns(now, cutOff) {
		cutOff = verdict.UpstreamDown
	}
	f.cutOff, f.slow = cutOff, cutOff != verdict.NoCause && a.slow
	f.relaying = cutOff == verdict.UpstreamFailing && a.refused && (!a.failing || !p.profile.TakesFirstError)
	p.noteAnswers(a, now)
	f.exposed = false
	return cutOff
}
