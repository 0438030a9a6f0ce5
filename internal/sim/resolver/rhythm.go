package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A rhythm is when a resolver fetched before the plan's start. Its timers count from a fetch that has a date,
// such as that of a start. Without one they are anywhere in their cycles.
type rhythm struct {
	// since is that date, or keyset.Always.
	since int64
	// The last set that it got since it started is heldSet, with heldKeys. Its TTL ends at heldUntil, or keyset.Always,
	// and its signatures at signedUntil.
	heldUntil, signedUntil int64
	heldSet                int32
	heldKeys               keyset.Keys
	heldSpoilt             bool
	// heldService is what its clients got with it.
	heldService pastService
	// inherited is set if it ends with a cache's copy, which may be at any time.
	inherited bool
	// unrenewed is set if it came before the reply last changed.
	unrenewed bool
	// retrying is set while the fetches for its cache fail, and reprobing while its probes do. The next then come
	// at retryAt and reprobeAt.
	retrying, reprobing bool
	retryAt, reprobeAt  int64
	// unserved is why no reply reaches it.
	unserved verdict.Cause
	// failedBy is why its last fetch failed, unless its anchors were to blame. That held until failedUntil.
	failedBy    verdict.Cause
	failedUntil int64
}

var unknownRhythm = rhythm{since: keyset.Always, heldUntil: keyset.Always}

// keepsStepFor is how long timers keep to a date. Nobody means an older one to the second, and no real fleet
// stays in step for longer.
const keepsStepFor = 90 * input.Day

// The ages that are drawn where no date gives them.
const (
	ageOfCopy = iota - 1
	ageOfSet
	ageOfProbe
)

// lastOf returns the last turn before a moment of a timer that has run since a date, if it has one.
func (r *Resolver) lastOf(since, cycle, before, age int64) int64 {
	if since <= dawn || before-since > keepsStepFor {
		since = -1 - r.key.For(purposeAge).Below(age, cycle)
	}
	return sinceDawn(since%cycle, cycle).From(before - cycle)
}

// retryAfter returns the first turn after a span of a timer that fails all through it, from its first turn on.
func (r *Resolver) retryAfter(span keyset.Span, first, cycle int64) int64 {
	return r.lastOf(first, cycle, span.To+cycle, ageOfProbe)
}

// renewalCycle returns the gap between the fetches that renew its cached set, and whether those are its probes.
func (p *past) renewalCycle(ttl int64) (cycle int64, byProbes bool) {
	cycle = max(p.profile.CappedTTL(ttl), 1)
	if p.automatic && !p.inherited && p.probeCycle(ttl) <= cycle {
		return p.probeCycle(ttl), true
	}
	return cycle, false
}

// lastRenewal returns that of its cached set before a moment.
func (p *past) lastRenewal(ttl, before int64) int64 {
	cycle, byProbes := p.renewalCycle(ttl)
	switch {
	case p.inherited:
		return p.lastOf(keyset.Always, cycle, before, ageOfSet)
	case byProbes:
		return p.lastProbe(ttl, before)
	}
	return p.lastOf(p.since, cycle, before, ageOfSet)
}

// lastProbe returns that before a moment. Only the first gap of a series is jittered.
func (p *past) lastProbe(ttl, before int64) int64 {
	cycle, age := p.probeCycle(ttl), int64(ageOfProbe)
	if _, byProbes := p.renewalCycle(ttl); byProbes {
		age = ageOfSet
	}
	return p.lastOf(p.secondProbe(ttl), cycle, before, age)
}

// secondProbe returns the one after that from which its timers count, if they count from any.
func (p *past) secondProbe(ttl int64) int64 {
	if p.since <= dawn {
		return p.since
	}
	return p.since + p.firstProbeGap(p.since, p.probeInterval(p.probedTTL(ttl), keyset.Never))
}

// nextRenewal returns the first fetch for its cache from a moment on.
func (p *past) nextRenewal(got *pastReply, now int64) int64 {
	now = max(now, dawn)
	switch {
	case p.retrying:
		return max(p.retryAt, now)
	case now == p.since, p.heldKeys == 0:
		return now
	case now == p.rejectsFrom(got.set.Expiration): // Its own copy expires too.
		return now
	case got.set.Signers == 0 && p.automatic && p.profile.FailedProbe == profile.LeavesCache && !p.inherited:
		return max(p.heldUntil, now)
	}
	cycle, _ := p.renewalCycle(got.set.TTL)
	return p.lastRenewal(got.set.TTL, now+cycle)
}

// keepRhythm follows its fetches through a span in which all get the same reply.
func (p *past) keepRhythm(got *pastReply, span keyset.Span) {
	renewal, failing := p.nextRenewal(got, span.From), !got.hasSet() || p.rejects(got)
	p.unrenewed, p.unserved = renewal >= span.To, got.trouble
	if got.hasSet() {
		p.unserved = verdict.NoCause
		p.keepSet(got, span)
	}
	if p.automatic {
		p.keepProbing(got, span, failing)
	}
	p.retrying = p.retrying && p.unrenewed || failing && !p.unrenewed
	if !p.retrying || !failing {
		return
	}
	p.failedBy, p.failedUntil = got.fault(span.From), span.To
	p.retryAt = max(renewal, p.retryAfter(span, renewal, p.retryCycle(got.hasSet())))
	p.awaitRepeats(got, renewal)
	if !p.automatic || p.profile.ClientFetchesAreSeen {
		p.since = p.retryAt
	}
}

// awaitRepeats puts its retry off if a probe got bad signatures after its cache did (repeats_reply_for).
func (p *past) awaitRepeats(got *pastReply, failingSince int64) {
	if !p.reprobing || p.failedBy != verdict.BadSignatures || !p.profile.KeepsFirstReply {
		return
	}
	if probed := p.reprobeAt - p.reprobeCycle(got); probed >= failingSince {
		p.retryAt = max(p.retryAt, min(p.reprobeAt, probed+min(int64(got.chosen.repeatsFor), got.set.TTL)))
	}
}

func (p *past) keepSet(got *pastReply, span keyset.Span) {
	if p.unrenewed {
		return
	}
	lifetime := max(p.profile.CappedTTL(got.set.TTL), 1)
	if p.automatic && p.profile.FailedProbe == profile.EvictsCache {
		lifetime, _ = p.renewalCycle(got.set.TTL)
	}
	p.inherited = !got.chosen.hasWholeTTL() && p.profile.CappedTTL(got.set.TTL) == got.set.TTL
	p.heldUntil, p.signedUntil = p.lastRenewal(got.set.TTL, span.To)+lifetime, got.set.Expiration+1
	p.heldKeys, p.heldSet = got.set.Published, got.chosen.set
	p.heldSpoilt = got.spoilt(span.From)
}

// keepProbing is concludeProbe.
func (p *past) keepProbing(got *pastReply, span keyset.Span, failing bool) {
	next := p.nextProbe(got.set.TTL, max(span.From, dawn))
	if next >= span.To {
		return
	}
	p.reprobing = failing
	if !failing {
		return
	}
	p.reprobeAt = p.retryAfter(span, next, p.reprobeCycle(got))
	p.since = p.reprobeAt
}

// reprobeCycle returns the gap between probes that fail.
func (p *past) reprobeCycle(got *pastReply) int64 {
	retry := cmp.Or(p.profile.ProbeRetry, rfc5011.RetryTime(p.probedTTL(got.set.TTL), keyset.Never))
	switch {
	case got.hasSet() && p.mayStall():
		return input.Hour
	case got.hasSet() && p.profile.RetriesOnlySilence:
		return p.probeCycle(got.set.TTL)
	case got.hasSet() || isCutOff(got.trouble):
		return meanInterval(p.profile, retry)
	}
	return meanInterval(p.profile, retry) + p.route.Budget()
}

// hurry brings a probe within the hour if the signatures run out at a moment, as refreshInterval does by then.
func (p *past) hurry(got *pastReply, now int64) {
	if p.automatic && !p.reprobing && !p.profile.ProbeIgnoresExpiry && now == p.rejectsFrom(got.set.Expiration) {
		p.reprobing, p.reprobeAt = true, now+p.key.For(purposeAge).Below(ageOfProbe, input.Hour)
	}
}

// nextProbe returns the first from a moment on.
func (p *past) nextProbe(ttl, now int64) int64 {
	switch {
	case p.reprobing:
		return max(p.reprobeAt, now)
	case now == p.since:
		return now
	case now > p.since:
		now = max(now, p.secondProbe(ttl))
	}
	return p.lastProbe(ttl, now+p.probeCycle(ttl))
}

// nextSighting returns when its anchors first see a reply from a moment on.
func (p *past) nextSighting(ttl, now int64) int64 {
	probe := p.nextProbe(ttl, now)
	switch cycle, _ := p.renewalCycle(ttl); {
	case !p.profile.ClientFetchesAreSeen:
		return probe
	case p.retrying:
		return min(probe, max(p.retryAt, now))
	default:
		return min(probe, p.lastRenewal(ttl, now+cycle))
	}
}

// retryCycle returns the gap between fetches that fail, with a reply or without.
func (r *Resolver) retryCycle(answered bool) int64 {
	if answered {
		return max(r.profile.RetryWhenFailing, r.profile.BogusTTL, 1)
	}
	return max(r.route.Budget()+r.profile.RetryWhenFailing, 1)
}
