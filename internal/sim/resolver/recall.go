package resolver

import (
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/verdict"
)

// Where a plan starts must change no verdict. So all that is dated before the start acts at its own date, by the rules
// that it would follow afterwards. Only its anchors and its timers last, and no verdict is given there.

// dawn stands for keyset.Always on a clock. It is longer ago than any timer runs.
const dawn = -1 << 30

// sinceDawn returns the cycle that has always gone on, and comes round at a given second.
func sinceDawn(second, every int64) population.Cycle {
	return population.Cycle{First: second + (dawn/every-1)*every, Every: every}
}

// A past is a resolver on its way to the plan's start.
type past struct {
	*Resolver
	// givenAt is when it gets anchors that it does not await, or keyset.Never. Those were observed before
	// its birth, or have no date and describe the start.
	givenAt int64
	// first is the reply that it had when its clock was set, which came at firstAt.
	first   pastReply
	firstAt int64
	// starvedUntil is when it asks again after a fetch that failed for starvedBy, if any did (failure_follows_clock).
	starvedUntil int64
	starvedBy    verdict.Cause
	// crashedAt is when its daemon last exited at a probe.
	crashedAt int64
	slumber
	rhythm
}

// A slumber is what has put its timers off since its last start.
type slumber struct {
	// asleepUntil is when its probes go on after its clock was set back, or keyset.Always.
	asleepUntil int64
	// cacheAwake is set if it holds no set from before that, and stalled if its probes have stopped.
	cacheAwake, stalled bool
}

var (
	awake = slumber{asleepUntil: keyset.Always}
	woken = slumber{asleepUntil: keyset.Always, cacheAwake: true}
)

// recall takes the resolver through its life before the plan's start.
func (r *Resolver) recall(p *past) {
	*p = past{Resolver: r, givenAt: r.whenGiven(), firstAt: keyset.Always, slumber: awake, rhythm: unknownRhythm}
	for now := keyset.Always; now < 0; {
		started := p.live(now)
		started = p.doUpkeep(now) || started
		now = p.run(now, started)
	}
	if p.adoptEvidence(0) {
		for _, m := range r.mends[:r.life.mends] { // A state without a date does not outrank them.
			r.addKeys(m.Keys)
		}
	}
}

// whenGiven returns a past's givenAt, before any observation has been passed.
func (r *Resolver) whenGiven() int64 {
	if look := r.lookBy(0); look != noLook {
		if o := r.behaviour.Observation(look); !o.Observed && o.HasLearned {
			return 0
		}
	}
	if look := r.lastLook(); look != noLook {
		if o := r.behaviour.Observation(look); o.Observed {
			return min(o.At, 0)
		}
	}
	return keyset.Never
}

// live does what is dated at a moment, in the order of Resolver.live, and reports whether the daemon starts.
func (p *past) live(now int64) (started bool) {
	if now >= p.life.clockSetAt {
		p.cacheAwake = p.heldUntil == keyset.Always
		if p.profile.FailureFollowsClock && p.clock.jump > 0 && p.cacheAwake && starves(p.unserved) {
			p.starvedUntil, p.starvedBy = now+p.clock.jump, p.unserved
		}
		if p.profile.ProbesFollowClock && p.clock.jump > 0 && (!p.cacheAwake || !p.profile.ClientFetchesAreSeen) {
			p.asleepUntil = now + p.clock.jump
		}
		if p.retriesExpired() && !p.first.timely {
			p.cacheAwake = true
		} else if p.since > dawn {
			p.since += p.oversleeps()
		}
		p.setClock(now)
	}
	p.adoptEvidence(now)
	wasOn := p.life.on
	started = p.advanceSchedules(now) || !wasOn || p.lastRestart(now+1) == now
	p.freezeIfReadOnly(now)
	if p.life.on && !wasOn && p.life.born {
		p.miss(p.World.publishedAt(now))
	}
	started = started && p.boot(now)
	if now < p.nextMend() {
		return started
	}
	if started && !p.life.crashed {
		got := p.replyAt(now)
		p.learn(&got, keyset.Span{From: now, To: now + 1}, true)
	}
	if !p.carryOutMends(now) {
		return started
	}
	p.life.crashed = false
	return p.boot(now)
}

// adoptEvidence is that of the Resolver, and reports whether any was due.
func (p *past) adoptEvidence(now int64) bool {
	switch now {
	case p.givenAt:
		p.takeObserved(now)
	case p.evidence.next:
		probing, trusted := p.automatic && !p.store.Off, p.store.Trusted
		if p.passObservation(now) && !p.retrying {
			p.retrying, p.retryAt = true, now
			p.cacheAwake = true
		}
		switch {
		case !p.automatic:
		case p.seenProbing() && !p.stalled:
			p.slumber, p.since = woken, keyset.Always
			p.reprobing = false
		case !probing || p.stalled && p.store.Trusted&^trusted != 0:
			p.asleepUntil, p.stalled = p.probesWakeAt(), false
			p.since, p.reprobing = keyset.Always, false
		}
	default:
		return false
	}
	return true
}

// boot is that of the Resolver, and reports whether it is on.
func (p *past) boot(now int64) bool {
	if !p.life.on {
		return false
	}
	if now > dawn {
		p.awaitClock(now)
	}
	if p.life.clockSetAt != keyset.Never {
		p.life.clockSetAt = max(now, p.restarts.Before(burstEnd(now))) + p.behaviour.ClockSetAfter
	}
	p.startDaemon(now)
	return true
}

func (p *past) startDaemon(now int64) {
	p.life.born, p.started = true, now
	p.slumber, p.rhythm = awake, unknownRhythm
	p.starvedBy = verdict.NoCause
	p.forwarding = forwarding{stranding: p.forwarding.stranding}
	p.life.crashed = !p.canStart(now)
	switch {
	case p.life.crashed:
	case now > dawn:
		p.reloadAnchors(now)
		if p.behaviour.AnchorRefresh.AtStart && p.helperMayRun(now) {
			p.refresh(now)
		}
	case now > keyset.Always && (!p.automatic || p.behaviour.State == population.Lost):
		p.seed()
	}
}

// run takes it through a time in which nothing changes but its anchors, and returns when that ends.
// Its first fetch may set a timer, so only then is that known.
func (p *past) run(now int64, started bool) int64 {
	if !p.life.on || p.life.crashed {
		next := p.nextMoment(now)
		p.noteGap(keyset.Span{From: now, To: next}, pastService{down: true})
		return next
	}
	if started {
		p.since, p.retrying = now, false
		p.reprobing = false
	} else if now == p.signedUntil && !p.automatic {
		p.since = now
	}
	got := p.replyAt(max(now, dawn))
	p.hurry(&got, now)
	span := keyset.Span{From: now, To: p.nextMoment(now)}
	p.learn(&got, span, started)
	if p.behaviour.AnchorRefresh.Every > 0 && !p.automatic && !p.awaitsAnchors(span.From) {
		p.runHelper(span)
	}
	serving := span
	if p.life.crashed {
		serving.To = p.crashedAt
	}
	if serving.To > max(serving.From, dawn) || !p.life.crashed {
		p.serve(&got, serving)
	}
	p.noteGap(keyset.Span{From: serving.To, To: span.To}, pastService{down: true})
	return span.To
}

// learn takes its anchors through a span in which all fetches get the same reply.
func (p *past) learn(got *pastReply, span keyset.Span, started bool) {
	if !p.automatic {
		return
	}
	got.seen = p.learnable(got.seen)
	if p.evidence.awaited && (got.disputed != 0 || got.chosen.retried || got.afterRejecting) { // See observeUnobserved.
		got.seen.Published &= p.store.Trusted | p.store.Pending
	}
	switch {
	case span.From == keyset.Always: // One that has always been running once made a state of its image.
		p.store.Observe(&got.seen, true, dawn)
		p.store.MissingSince(-1) // A key that was shipped early has not been waiting for ever.
	case got.arrives() && !p.stalled:
		p.probe(got, span, started)
	}
	if !got.arrives() || !got.seenTimely || p.stalled {
		p.miss(p.learnable(got.set).Published)
	}
	p.miss(got.disputed)
}

// probe shows a set to its anchors at each probe in a span that can change them.
func (p *past) probe(got *pastReply, span keyset.Span, started bool) {
	now := max(span.From, dawn)
	probes := population.Cycle{First: p.lastProbe(got.set.TTL, now+1), Every: p.probeCycle(got.set.TTL)}
	if !started {
		now = max(now, p.asleepUntil)
		now = p.wakeOr(p.nextSighting(got.set.TTL, now), now-1, span, &probes)
	}
	for now < span.To {
		before, next := p.store, now+1
		var postponed keyset.Keys
		if got.resets {
			p.observe(Probe, &got.set, false, now)
			postponed = p.Consulted.Postponed
		}
		p.observe(Probe, &got.seen, got.seenTimely, now)
		postponed |= p.Consulted.Postponed
		if p.mayStall() && p.rejects(got) && now+input.Hour < span.To && !p.yetToBeSeenProbing(now) {
			p.stalled = true
			return
		}
		switch {
		case p.crashes(now):
			return
		case p.store.States != before.States:
		case postponed == 0 && p.store.Pending&^got.seen.Published != 0 && p.store != before: // keeps_absent_pending
		case postponed != 0 && p.clock.jump < 0: // See observe.
			return
		case postponed != 0:
			p.Postpone(&p.State, postponed, max(now, probes.From(span.To-probes.Every)))
			return
		default:
			next = min(max(next, p.clock.timeOf(p.store.NextDeadline(p.clock.elapsed(now)))), span.To)
			if sure := p.evidence.unsure.until; sure != 0 && sure > now {
				next = min(next, sure)
			}
		}
		if started && now == span.From { // The first gap may be longer than the others.
			next = max(next, p.secondProbe(got.set.TTL))
		}
		now = p.wakeOr(probes.From(next), now, span, &probes)
	}
}

// wakeOr returns its next probe after a moment, given the usual one. If the end of a hold-down brings that forward,
// the later ones count from there (wakes_at_hold_down).
func (p *past) wakeOr(usual, now int64, span keyset.Span, probes *population.Cycle) int64 {
	wake := max(p.holdDownWake(now), now+1)
	if wake >= min(usual, span.To) {
		return usual
	}
	p.since, probes.First = wake, wake
	return wake
}

// crashes ends a daemon that has failed to write its state at a moment, and reports whether it did.
func (p *past) crashes(now int64) bool {
	if p.life.crashAt == keyset.Never {
		return false
	}
	p.life.crashed, p.life.crashAt = true, keyset.Never
	p.crashedAt = now
	return true
}

// canStart reports whether the daemon starts on its disk as that is now (when_read_only, writes_once_verified).
func (r *Resolver) canStart(now int64) bool {
	r.freezeIfReadOnly(now)
	if r.life.frozen == nil || r.profile.WhenReadOnly == profile.Continues {
		return true
	}
	return r.profile.WritesOnceVerified && !r.life.frozen.Heeds(&r.World.Sets[r.served(int(r.route.Home), now)], true)
}

// signedAt returns the keys of the set that leaves the signer at any moment, however early.
func (w *World) signedAt(at int64) *keyset.KeySet {
	set := w.Sets[w.SetAt(at)]
	if at < 0 {
		set = w.AsOf(set, at)
	}
	return &set
}

func (w *World) publishedAt(at int64) keyset.Keys { return w.signedAt(at).Published }
