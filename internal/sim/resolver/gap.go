package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// This file says what a resolver handed on before the plan's start.

// A Gap is a time before the plan's start in which a shared cache may not have given its clients the root's valid set.
type Gap struct {
	keyset.Span
	pastService
}

// pastService is the part of a Service that can leave a trace in a client. The fields are named after that one's.
type pastService struct {
	down, failing, slow, bogus, lags, leaks, inDoubt, mayRefuse, noTCP bool
	// A cache that oversleeps has kept a set that lacks the newer keys, and expires.
	kept    bool
	lacks   keyset.Keys
	expires int64
	// awaits holds the keys that it will get when it next renews its set.
	awaits keyset.Keys
	// spoilt is set while it has yet to replace a set whose signatures are of no use, which is then spoiltSet.
	spoilt    bool
	spoiltSet int32
	// sites is zero unless any site is ever stale, or they differ now.
	sites uint64
}

// Gaps returns the resolver's, in order.
func (r *Resolver) Gaps() []Gap { return r.pastGaps }

func (p *past) noteGap(span keyset.Span, service pastService) {
	service.noTCP = p.behaviour.RefusesTCP || p.profile.RelaysTransport && (service.noTCP || !p.behaviour.TCP)
	switch last := len(p.pastGaps) - 1; {
	case span.From >= span.To || service == pastService{}:
	case last >= 0 && p.pastGaps[last].To == span.From && p.pastGaps[last].pastService == service:
		p.pastGaps[last].To = span.To
	default:
		p.pastGaps = append(p.pastGaps, Gap{span, service})
	}
}

func serviceAt(cache Upstream, now int64) pastService {
	if gap := gapFrom(cache, now); gap != nil && gap.Contains(now) {
		return gap.pastService
	}
	return pastService{}
}

// serve notes what its clients get in a span.
func (p *past) serve(got *pastReply, span keyset.Span) {
	switch {
	case p.life.clockSetAt != keyset.Never && got.hasSet():
		p.keepFirst(got, span)
	case p.keepsFirstSet(span.From) && !isCutOff(got.trouble):
		got = &p.first
	}
	if got.hasSet() && isCutOff(p.unserved) {
		p.retryAt = span.From // See followUpstreams.
	}
	service := p.serviceWith(got)
	held, renewal := p.untilRenewed(service, got, span.From), min(p.nextRenewal(got, span.From), span.To)
	p.keepRhythm(got, span)
	switch {
	case got.hasSet() && !p.unrenewed:
		p.heldService = service
	case got.hasSet():
	case isCutOff(got.trouble):
		renewal = span.From
	default: // It fails its clients only once its set has expired.
		renewal, service.slow = min(p.heldUntil+p.route.Budget(), span.To), got.trouble == verdict.RootOutage
		held = p.heldService
		held.awaits |= ^p.heldKeys
		p.addSpoilt(&held, got, span.From)
	}
	if held != service && renewal > max(span.From, dawn) {
		p.noteGap(keyset.Span{From: span.From, To: renewal}, held)
		span.From = renewal
	}
	p.noteGap(span, service)
}

// serviceWith is Offer, given the reply that it holds.
func (p *past) serviceWith(got *pastReply) pastService {
	b, e := p.behaviour, &p.evidence
	s := got.service
	bogus := got.relayed || b.Validation == population.Enforcing && !p.profile.ErraticAsCache && p.rejects(got)
	s.failing = !got.hasSet() || bogus && b.Strict
	s.bogus = bogus && !s.failing
	verified := p.store.Verifies(&got.set)
	e.assumed = e.open && !verified || verified && signers(&got.set)&p.sureAnchors() == 0
	s.inDoubt = s.inDoubt || e.assumed || p.profile.ErraticAsCache
	s.mayRefuse = s.mayRefuse || e.assumed && b.Strict || p.profile.ErraticAsCache
	return s
}

// untilRenewed returns how a service differs until it has renewed the set that it holds.
func (p *past) untilRenewed(s pastService, got *pastReply, now int64) pastService {
	switch {
	case p.retrying && p.unserved != verdict.NoCause:
		s.failing, s.slow = true, p.unserved == verdict.RootOutage
	case p.heldKeys == 0:
	default:
		s.awaits |= got.set.Published &^ p.heldKeys
		s.failing, s.bogus = p.heldService.failing, p.heldService.bogus
		p.addSpoilt(&s, got, now)
	}
	return s
}

// addSpoilt has a service hand on the set that it holds, if that is spoilt and the one that it would now get is not.
func (p *past) addSpoilt(s *pastService, got *pastReply, now int64) {
	if p.heldSpoilt && !got.spoilt(now) {
		s.spoilt, s.spoiltSet = true, p.heldSet
	}
}

func isCutOff(trouble verdict.Cause) bool {
	return trouble == verdict.UpstreamDown || trouble == verdict.UpstreamFailing
}

// keepFirst notes the set that it holds at the end of a span before its clock is set.
func (p *past) keepFirst(got *pastReply, span keyset.Span) {
	at := span.From
	p.first = *got
	if p.rejects(got) { // It goes on asking.
		at += (span.To - 1 - at) / p.retryCycle(true) * p.retryCycle(true)
		p.first = p.replyAt(at)
	} else {
		at = max(at, p.lastRenewal(got.set.TTL, span.To))
	}
	p.firstAt = at
	if chosen := &p.first.chosen; chosen.upstream != None { // Its cache's copy has an age.
		at -= p.key.For(purposeAge).Below(ageOfCopy, max(got.set.TTL, 1))
		chosen.set = min(chosen.set, p.World.Served[p.route.Home].SetAt(at))
		p.first.set.From, p.first.set.Expiration = p.World.Sets[chosen.set].From, p.World.Sets[chosen.set].Expiration
	}
	p.first.service.keep(p.oldestSet(&p.first, at))
}

func (s *pastService) keep(set *keyset.KeySet) {
	if !s.kept || set.Expiration < s.expires {
		s.kept, s.expires = true, set.Expiration
	}
	s.lacks |= ^set.Published
}

// oldestSet returns that of those which a fetch may have brought.
func (p *past) oldestSet(got *pastReply, now int64) *keyset.KeySet {
	w, oldest := p.World, got.set
	if differ, _ := keyset.Within(w.discord, now); !differ {
		return w.resigned(&oldest, now)
	}
	for site := range w.Sites {
		set := w.Served[site].SetAt(now)
		if w.inService(got.service.sites, load.OverUDP, now)>>site&1 == 1 && w.Sets[set].From < oldest.From {
			oldest = p.setAsOf(set, 1<<site, now)
		}
	}
	return w.resigned(&oldest, now)
}

// rejectsFrom returns when its clock is past an expiry.
func (p *past) rejectsFrom(expiration int64) int64 { return expiration + 1 + p.clock.late - p.date(0) }

func (p *past) rejects(got *pastReply) bool {
	return !p.store.Off && (!got.timely || !p.verifies(&got.set))
}

// keepsFirstSet reports whether it still has the set that it cached while its clock was ahead (cache_follows_clock).
func (p *past) keepsFirstSet(now int64) bool {
	return p.profile.CacheFollowsClock && p.first.service.kept && !p.cacheAwake && p.life.clockSetAt == keyset.Never &&
		now < p.firstAt+p.oversleeps()
}
