package resolver

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A run is simulated from World.Origin, by the same rules on both sides of the plan's start. Nothing has a date before
// World.FirstDate, so a resolver comes to that moment with only its image and the phases of its timers.

// dawn stands for keyset.Always on a clock. It is longer ago than any timer runs.
const dawn = -1 << 30

// begin leaves the resolver dormant at the end of a second: it has its anchors, but no cached set and no timers.
func (r *Resolver) begin(now int64) {
	b := r.behaviour
	r.State, r.schedules = State{}, Agenda{next: keyset.Always}
	r.set, r.seen = root.NoSet, root.NoSet
	r.pause = pause{since: keyset.Always}
	r.started = b.Born
	r.clock.origin, r.clock.jump = firstOrigin, 0
	r.cache.probeRetry, r.life.zoneChange = input.Hour, keyset.Always
	r.Timers.Strays = keyset.Never
	r.halt()
	r.life.image = b.Anchors
	r.life.clockSetAt, r.upkeep = keyset.Never, upkeep{repairAt: keyset.Never, refreshAt: keyset.Never}
	r.awaitEvidence(keyset.Always)
	if r.tracksKeys() {
		r.life.image = b.Observation(max(r.lastLook(), 0)).Anchors
	}
	r.seed()
	if look := r.lastLook(); look != noLook && b.Observation(look).Observed { // That was before its birth.
		r.takeObserved(now)
	}
	r.applyOldDates(now)
	r.Timers.Expires, r.Timers.Restart = now, population.RestartCursor{Next: now}
	r.scheduleLife(now)
}

// Wake plays the prelude of a dormant resolver, up to the second in which it was left so.
func (r *Resolver) Wake(now int64) {
	if now == lastBeforeStart && r.hasUndatedState() {
		r.takeUndatedState()
	} else {
		r.playPrelude(now)
	}
	r.Record(now)
}

// applyOldDates does what has no date or is older than keyset.MaxPast, in order and with no fetch in between.
func (r *Resolver) applyOldDates(until int64) {
	for now := keyset.Always; now <= until; now = min(r.looks.next, r.schedules.next, r.nextMend()) {
		if now >= r.looks.next {
			r.passObservation(now)
		}
		r.advanceSchedules(now)
		if r.life.on && !r.life.born {
			r.makeFirstState(now)
		}
		r.carryOutMends(now)
	}
	r.freezeIfReadOnly(until)
}

// makeFirstState is a first start of long ago, at which the daemon got the root's DNSKEY RRset.
func (r *Resolver) makeFirstState(born int64) {
	r.life.born = true
	r.freezeIfReadOnly(born)
	if r.tracksKeys() {
		set := r.learnable(r.World.Sets[r.World.SetAt(r.World.Origin-1)])
		shipped := r.store.Trusted
		r.store.Observe(&set, true, dawn)
		r.evidence.unsure.ofOld = (r.store.Trusted | r.store.Pending) &^ shipped
		r.store.MissingSince(r.clock.elapsed(r.World.FirstKeyChange()))
		r.weighEarlyKeys(set.Published, born)
	}
}

// weighEarlyKeys is for a state that does not show since when its new keys have been waiting to be published. They
// have done so since its birth, if it can still have them then. Otherwise a program that ever forgets such a key has to
// learn it like any other (keeps_missing_for).
func (r *Resolver) weighEarlyKeys(published keyset.Keys, now int64) {
	b, w := r.behaviour, r.World
	keeps := r.profile.KeepsMissingFor
	early := r.store.Stored() &^ (published | w.InitialSigners | w.OtherKey())
	if early == 0 || keeps == 0 {
		return
	}
	r.particular()
	dated := b.Born > keyset.Always && b.State != population.Lost && early&w.PublishedBy(now) == 0
	if u := &r.evidence.unsure; dated && b.Born+keeps > now {
		r.store.Missing |= early
		r.store.MissingSince(r.clock.elapsed(b.Born))
	} else {
		u.begun, u.opaque = u.begun|early, true
	}
}

// weighOldKeys follows a fetch. If none succeeds before the first date, perhaps none ever has.
func (r *Resolver) weighOldKeys(got *reply, now int64) {
	switch u := &r.evidence.unsure; {
	case u.ofOld == 0:
	case r.reached(now, max(r.World.FirstDate, r.World.Origin)):
		u.ofOld = 0
	case got.set != root.NoSet && got.timely && !r.forwarding.mayMiss && !r.forwarding.relaying:
		u.settle(u.ofOld)
		u.ofOld = 0
	default:
		u.begun |= u.ofOld
	}
}

// beginsAgainAt returns when a resolver that began before the run's first date begins again, or keyset.Never.
//
// Loss, restarts at random and wrong clocks shift timers for good, so their phases depend on how long they have been
// simulated. Drawing them again just before the first date gives every start of the plan the same records from there.
func (r *Resolver) beginsAgainAt() int64 {
	b, w := r.behaviour, r.World
	tended := b.RepairAfter > 0 || b.AnchorRefresh != population.AnchorRefresh{}
	if w.FirstDate <= w.Origin || w.FirstDate >= w.End || r.hasUndatedState() || tended && r.tendedFrom() == 0 {
		return keyset.Never
	}
	return w.FirstDate - 1
}

// beginAgain spares a resolver that overload is failing, since its timers then do not come by chance alone.
func (r *Resolver) beginAgain(now int64) {
	if r.cache.trouble == verdict.Overload {
		return
	}
	was := r.forwarding.stranding
	r.fallDormant(now)
	r.Wake(now)
	if was != (stranding{}) && r.oldStranding(now) == (stranding{}) { // No outage at random accounts for it.
		r.forwarding.strand(was)
		r.Notice(now)
	}
}

// fallDormant records the present second as it was.
func (r *Resolver) fallDormant(now int64) {
	r.Account.reach(r, now+1)
	r.Account.settle(r, now+1)
	r.begin(now)
}

// BeginsAgainAt reports whether the resolver does so in a second.
func (r *Resolver) BeginsAgainAt(now int64) bool {
	return now == r.freshStateAt && now != lastBeforeStart && now < r.nextMend()
}

// forgetsAll reports whether it will begin again with nothing left of the time before, whatever it has then done.
func (r *Resolver) forgetsAll() bool {
	return r.BeginsAgainAt(r.freshStateAt) && (len(r.Upstreams) == 0 || !r.profile.StaysOnTCP) &&
		r.Shares.NextRiskAnywhere(r.World.Origin) > r.freshStateAt
}

// BeginAgain leaves a resolver dormant that has coasted to that second, and has a Forgettable shape there.
func (r *Resolver) BeginAgain(s *Shape, now int64) {
	r.assumeRecords(s)
	r.freshStateAt = keyset.Never
	r.fallDormant(now)
}

// Forgettable reports whether a resolver that begins again keeps nothing of a shape.
func (s *Shape) Forgettable() bool {
	return s.state.cache.trouble != verdict.Overload && s.state.forwarding.stranding == stranding{} && !s.Dated()
}

// lastBeforeStart is when a resolver is given a state that has no date, since that describes the plan's start.
const lastBeforeStart = -1

// hasUndatedState reports whether the resolver has learned keys without an observed_at.
func (r *Resolver) hasUndatedState() bool {
	look := r.lookBy(0)
	if look == noLook {
		return false
	}
	o := r.behaviour.Observation(look)
	return !o.Observed && o.HasLearned
}

// takeUndatedState gives the resolver those keys, and the cached set that goes with them.
func (r *Resolver) takeUndatedState() {
	take := func() {
		r.takeObserved(lastBeforeStart)
		for _, m := range r.mends[:r.life.mends] { // A state without a date does not outrank them.
			r.addKeys(m.Keys)
		}
	}
	take()
	r.playPrelude(lastBeforeStart)
	take() // The state is from after the fetches of the prelude.
	r.joinRace(lastBeforeStart)
	r.scheduleLife(lastBeforeStart)
}

// planFreshState returns when the resolver is next given a state that does not follow from its last, or keyset.Never.
func (r *Resolver) planFreshState() int64 {
	if r.World.Origin < 0 && r.hasUndatedState() {
		return lastBeforeStart
	}
	return r.beginsAgainAt()
}

// takeFreshState does what planFreshState has made due.
func (r *Resolver) takeFreshState(now int64) {
	r.freshStateAt = keyset.Never
	if now == lastBeforeStart {
		r.takeUndatedState()
		r.Notice(now)
	} else {
		r.beginAgain(now)
	}
	r.unrepeatable()
}
