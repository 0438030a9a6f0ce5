package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// clock is a resolver's own idea of the time. Signatures are checked against its
// date, and hold-downs against its elapsed time. Cache and probe timers keep true time until it is set.
type clock struct {
	offset, driftPPB int64
	// origin is what it had run when the resolver last lost its anchors' state. Counting their
	// times from there leaves the same State after every start, until something changes.
	origin int64
	// jump is how far its elapsed time is ahead until it is set.
	jump int64
	// wander is more than it ever drifts. It comes of root.Foresight, and so may only spare work.
	wander int64
	// doubt is how far the clocks that a stand-in's stands for may be from it, once they are set.
	doubt int64
	// early and late are the program's tolerances before inception and after expiry (skew).
	early, late int64
}

// firstOrigin lies before any simulated second, so no elapsed time is zero, which a store takes for an unknown age.
const firstOrigin = -1 << 28

func newClock(b *population.Behaviour, w *root.World) clock {
	c := clock{offset: b.ClockOffset, driftPPB: b.ClockDriftPPB, origin: firstOrigin}
	c.early, c.late = b.Profile.Skew(w.Validity)
	if c.driftPPB != 0 {
		c.wander = abs(c.run(w.Foresight.Length)-w.Foresight.Length) + clockRounding
	}
	return c
}

func abs(n int64) int64 { return max(n, -n) }

// run returns how far the clock has run since the plan's start.
func (c *clock) run(now int64) int64 { return now + now*c.driftPPB/draw.Billion }

// elapsed returns the time that the anchors go by.
func (c *clock) elapsed(now int64) int64 { return c.run(now) - c.origin }

// whenSet is elapsed, by the clock as it is once it has been set.
func (c *clock) whenSet(now int64) int64 { return c.elapsed(now) - c.jump }

// date returns what the resolver's clock shows.
func (r *Resolver) date(now int64) int64 {
	if r.behaviour.ClockSetAfter > 0 && r.life.clockSetAt == keyset.Never {
		return r.clock.run(now)
	}
	return r.clock.run(now) + r.clock.offset
}

// lastingError returns how far its clock is ahead at a moment, apart from the time after a start (clock_set_after).
func (r *Resolver) lastingError(at int64) int64 {
	if r.behaviour.ClockSetAfter > 0 {
		return r.clock.run(at) - at
	}
	return r.clock.run(at) - at + r.clock.offset
}

// lastingClock returns its clock with that error.
func (r *Resolver) lastingClock(at int64) clock {
	c := r.clock
	c.offset = r.lastingError(at) - (c.run(at) - at)
	return c
}

func (r *Resolver) startsWithWrongClock() bool {
	return r.behaviour.ClockSetAfter > 0 && r.clock.offset != 0
}

// startsLikeOthers reports whether all that its clock does until it is set is to reject every set as too new.
func (r *Resolver) startsLikeOthers() bool {
	c, behind := &r.clock, r.farBehind()
	return r.startsWithWrongClock() && behind.Least < c.offset && c.offset < behind.Most && !r.mayTrackKeys() &&
		c.driftPPB == 0
}

// awaitClock notes a start after which the clock's offset holds only for a while (clock_set_after).
func (r *Resolver) awaitClock(started int64) {
	switch {
	case !r.startsWithWrongClock():
		r.clock.jumpTo(0)
	case r.standIn != nil && r.startsLikeOthers():
		r.life.clockSetAt, r.standIn.UnsetsClock = ahead, true
	default:
		r.life.clockSetAt = started + r.behaviour.ClockSetAfter
		r.clock.jumpTo(r.clock.offset)
	}
}

// clockDoubt returns how far the clocks that a stand-in's stands for may now be from it.
func (r *Resolver) clockDoubt() int64 {
	if r.standIn != nil && r.life.clockSetAt != keyset.Never {
		return r.clock.offset + furthest
	}
	return r.clock.doubt
}

func (c *clock) jumpTo(ahead int64) { c.origin, c.jump = c.origin+c.jump-ahead, ahead }

// setClock ends that time. A program that keeps its timers as dates waits for them so much longer as its clock was
// ahead (probes_follow_clock, cache_follows_clock, failure_follows_clock).
func (r *Resolver) setClock(now int64) {
	ahead, t := r.clock.jump, &r.Timers
	r.life.clockSetAt = keyset.Never
	r.clock.jumpTo(0)
	if ahead <= 0 {
		return
	}
	untimely := r.cache.trouble == verdict.ClockError || r.cache.trouble == verdict.SignatureExpired
	if r.profile.CacheFollowsClock && r.cache.held && (!r.retriesExpired() || !untimely) {
		t.Expires += ahead
		t.Fetch[Refetch].putOff(ahead)
	}
	switch {
	case r.profile.FailureFollowsClock && r.cache.filled && !r.cache.held && starves(r.cache.trouble):
		r.starve(now + ahead)
	case r.profile.ProbesFollowClock:
		r.putProbeOff(now, ahead)
	}
}

// retriesExpired reports whether it soon asks again for a set that its clock had it reject (forwarder_retries_expired).
// It does not if that may be the root's own reply.
func (r *Resolver) retriesExpired() bool {
	return r.profile.ForwarderRetriesExpired && len(r.Upstreams) > 0 && !r.forwarding.above.RelaysRoot
}

// starves reports whether a fetch that got no set failed other than by chance.
func starves(trouble verdict.Cause) bool {
	return trouble != verdict.NoCause && trouble != verdict.Overload && trouble != verdict.PacketLoss
}

// starve has it ask nobody before a moment, whoever could answer (failure_follows_clock).
func (r *Resolver) starve(until int64) {
	r.cache.starved = true
	for kind, f := range r.Timers.Fetch {
		if f.Due != keyset.Never {
			r.Timers.Fetch[kind] = Fetch{Due: until}
		}
	}
}

// putProbeOff delays the next probe, and leaves the cached set to its own timer.
func (r *Resolver) putProbeOff(now, by int64) {
	t := &r.Timers
	t.Fetch[Probe].putOff(by)
	if r.cache.byProbes {
		r.cache.byProbes, t.Fetch[Refetch] = false, Fetch{Due: max(t.Expires, now+1)}
	}
}

func (f *Fetch) putOff(by int64) {
	if f.Stage == Idle && f.Due != keyset.Never {
		f.Due += by
	}
}

// overstay returns by how much setClock will prolong what it caches now.
func (r *Resolver) overstay() int64 {
	if !r.profile.CacheFollowsClock {
		return 0
	}
	return max(r.clock.jump, 0)
}

// clockRounding bounds the error of timeOf.
const clockRounding = 3

// timeOf returns about when the clock shows an elapsed time.
func (c *clock) timeOf(elapsed int64) int64 {
	const beyondAnyPlan = 1 << 32
	elapsed += c.origin
	switch {
	case elapsed >= beyondAnyPlan:
		return keyset.Never
	case c.driftPPB == 0:
		return elapsed
	}
	return elapsed * draw.Billion / (draw.Billion + c.driftPPB)
}

// hasLeft reports whether, by the resolver's clock, a set's signatures last for so many more seconds.
func (r *Resolver) hasLeft(set *keyset.KeySet, now, seconds int64) bool {
	c, bound := &r.clock, seconds+r.date(now)-now
	if c.driftPPB == 0 {
		doubt := r.clockDoubt()
		has := r.atLeast(Expiration, set, now, bound+doubt)
		if !has && doubt > 0 && r.atLeast(Expiration, set, now, bound-doubt) {
			r.particular()
		}
		return has
	}
	distance := Expiration.Of(set, now) - bound
	margin, within := r.driftMargin(now, distance), &r.Consulted.Ranges[Expiration]
	if distance < 0 {
		within.Most = min(within.Most, bound-margin-1)
		return false
	}
	within.Least = max(within.Least, bound+margin)
	// For this very set no margin is needed, since the clock will show that date at a known time.
	r.Consulted.SetsUntil = min(r.Consulted.SetsUntil, c.timeOf(c.elapsed(now)+distance)-clockRounding)
	return true
}

// driftMargin returns how far other sets must keep from a bound that moves as the clock drifts, given this set's
// distance from it. That is as much as it will ever move, or less for as long as it takes to, if that is long.
func (r *Resolver) driftMargin(now, distance int64) int64 {
	c, margin := &r.clock, abs(distance)/2
	if margin >= c.wander {
		return c.wander
	}
	lasts := (margin - clockRounding) * draw.Billion / abs(c.driftPPB)
	if lasts < r.World.Validity {
		return c.wander
	}
	r.changesAt(now + lasts)
	return margin
}

// isAheadBy compares its clock's error with a bound, which may be negative.
func (r *Resolver) isAheadBy(least, now int64) bool {
	c, margin := &r.clock, r.date(now)-now-least
	if doubt := r.clockDoubt(); doubt > 0 && abs(margin) <= doubt {
		r.particular()
	}
	if c.driftPPB != 0 && abs(margin) <= c.wander {
		r.changesAt(now + max(abs(margin)-clockRounding, 0)*draw.Billion/abs(c.driftPPB))
	}
	return margin >= 0
}

// timely reports whether a set's signatures are valid by the resolver's clock (RFC 4035 section
// 5.3.1, skew, waits_for_clock).
func (r *Resolver) timely(set *keyset.KeySet, now int64) bool {
	if r.profile.WaitsForClock && r.life.clockSetAt != keyset.Never {
		return true
	}
	return r.hasLeft(set, now, -r.clock.late) && !r.hasLeft(set, now, r.World.Validity+r.clock.early+1)
}

// keepsTime reports whether its clock accepts sets like the given one for some of each signing cycle.
func (r *Resolver) keepsTime(set *keyset.KeySet) bool {
	w, ahead := r.World, r.date(0)
	least, most := set.Inception-set.From-r.clock.early, set.Expiration-set.From+r.clock.late
	youngest, oldest := ahead+w.Fastest, ahead+w.Slowest+w.ResignEvery
	return least <= oldest && youngest <= most
}

// latestAcceptance returns the last elapsed time at which it can have accepted a key that it has at a moment. If its
// clock is too far ahead to verify anything, it did so before that went wrong.
func (r *Resolver) latestAcceptance(at int64) int64 {
	if !r.keepsTime(r.World.SignedAt(at)) {
		return r.clock.whenSet(at) - max(r.lastingError(at), 0)
	}
	return r.clock.whenSet(at)
}

// oversleeps returns by how much each start puts its timers off, because its clock is ahead until it is set.
func (r *Resolver) oversleeps() int64 {
	if p := r.profile; r.behaviour.ClockSetAfter == 0 || !p.ProbesFollowClock && !p.CacheFollowsClock {
		return 0
	}
	return max(r.clock.offset, 0)
}

// probesWakeAt returns until when its last start has put its probes off, or keyset.Always.
func (r *Resolver) probesWakeAt() int64 {
	if !r.profile.ProbesFollowClock || r.oversleeps() == 0 || r.life.clockSetAt != keyset.Never || r.started <= dawn {
		return keyset.Always
	}
	return r.started + r.oversleeps()
}
