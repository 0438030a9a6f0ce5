package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/population"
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
	// heldUntil is when the last set that it got since it started expires, or keyset.Always.
	heldUntil int64
	// heldKeys are those of the last set that it got, which is heldSet.
	heldKeys    keyset.Keys
	heldSet     int32
	heldUnsound bool
	// retrying is set while its fetches fail. The next then comes at retryAt.
	retryAt  int64
	retrying bool
	// unserved is why no reply reaches it.
	unserved verdict.Cause
}

var unknownRhythm = rhythm{since: keyset.Always, heldUntil: keyset.Always}

// The ages that are drawn where no date gives them.
const (
	ageOfSet = iota
	ageOfProbe
)

// lastOf returns the last turn before a moment of a timer that has run since a date, if it has one.
func (r *Resolver) lastOf(since, cycle, before, age int64) int64 {
	if since <= dawn {
		since = -1 - r.key.For(purposeAge).Below(age, cycle)
	}
	return sinceDawn(since%cycle, cycle).From(before - cycle)
}

// renewalCycle returns the gap between the fetches that renew its cached set, and whether those are its probes.
func (r *Resolver) renewalCycle(ttl int64) (cycle int64, byProbes bool) {
	cycle = max(r.profile.CappedTTL(ttl), 1)
	if r.automatic && r.probeCycle(ttl) <= cycle {
		return r.probeCycle(ttl), true
	}
	return cycle, false
}

// lastRenewal returns that of its cached set before a moment.
func (r *Resolver) lastRenewal(since, ttl, before int64) int64 {
	cycle, byProbes := r.renewalCycle(ttl)
	if byProbes {
		return r.lastProbe(since, ttl, before)
	}
	return r.lastOf(since, cycle, before, ageOfSet)
}

// lastProbe returns that before a moment. Only the first gap of a series is jittered.
func (r *Resolver) lastProbe(since, ttl, before int64) int64 {
	cycle, age := r.probeCycle(ttl), int64(ageOfProbe)
	if _, byProbes := r.renewalCycle(ttl); byProbes {
		age = ageOfSet
	}
	if since > dawn {
		second := since + r.firstProbeGap(since, r.probeInterval(r.probedTTL(ttl), keyset.Never))
		since = min(second-cycle, before-1)
	}
	return r.lastOf(since, cycle, before, age)
}

// nextRenewal returns the first fetch for its cache from a moment on.
func (p *past) nextRenewal(got *pastReply, now int64) int64 {
	now = max(now, dawn)
	switch {
	case p.retrying:
		return max(p.retryAt, now)
	case now == p.since, p.heldKeys == 0, got.hasSet() && !got.timely: // Its own copy has expired too.
		return now
	}
	cycle, _ := p.renewalCycle(got.set.TTL)
	return p.lastRenewal(p.since, got.set.TTL, now+cycle)
}

// keepRhythm follows its fetches through a span in which all get the same reply.
func (p *past) keepRhythm(got *pastReply, span keyset.Span) {
	b, ttl := &p.rhythm, got.set.TTL
	renewed := p.lastRenewal(b.since, ttl, span.To)
	if lacked := b.unserved; got.hasSet() && (lacked == verdict.UpstreamDown || lacked == verdict.UpstreamFailing) {
		b.retryAt = span.From // See followUpstreams.
	}
	b.unserved = got.trouble
	if got.relayed {
		b.unserved = verdict.NoCause
	}
	if got.hasSet() {
		lifetime := max(p.profile.CappedTTL(ttl), 1)
		if p.automatic && p.profile.FailedProbe == profile.EvictsCache {
			lifetime, _ = p.renewalCycle(ttl)
		}
		b.heldUntil = renewed + lifetime
		if p.nextRenewal(got, span.From) < span.To {
			b.heldKeys, b.heldSet = got.set.Published, got.chosen.set
			b.heldUnsound = !got.sound()
		}
	}
	if got.hasSet() && !p.rejects(got) {
		b.retrying = b.retrying && b.retryAt >= span.To
		return
	}
	if !b.retrying {
		b.retryAt = p.nextRenewal(got, span.From)
		b.retrying = b.retryAt < span.To
	}
	if b.retrying {
		b.retryAt = population.Cycle{First: b.retryAt, Every: p.retryCycle(got.hasSet())}.From(span.To)
		b.since = b.retryAt
		if p.automatic && !p.profile.ClientFetchesAreSeen || b.since >= 0 { // Probes have their own retries.
			b.since = keyset.Always
		}
	}
}

// nextSighting returns when its anchors first see a reply from a moment on, given its next usual probe.
func (p *past) nextSighting(now, usual, ttl int64) int64 {
	switch rule := p.profile; {
	case !p.retrying:
		return usual
	case rule.ClientFetchesAreSeen:
		return min(usual, max(p.retryAt, now))
	case rule.RetriesOnlySilence && p.unserved == verdict.NoCause:
		return usual
	default:
		retry := cmp.Or(rule.ProbeRetry, rfc5011.RetryTime(p.probedTTL(ttl), keyset.Never))
		return now + p.key.For(purposeAge).Below(ageOfProbe, retry)
	}
}

// retryCycle returns the gap between fetches that fail, with a reply or without.
func (r *Resolver) retryCycle(answered bool) int64 {
	if answered {
		return max(r.profile.RetryWhenFailing, r.profile.BogusTTL, 1)
	}
	return max(r.route.Budget()+r.profile.RetryWhenFailing, 1)
}
