package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Where a plan starts must change no verdict. So all that is dated before the start acts at its own date, by the rules
// that it would follow afterwards. Only the anchors have a past: nothing else lasts, and no verdict is given there.

// dawn stands for keyset.Always on a clock. It is longer ago than any timer runs.
const dawn = -1 << 30

// sinceDawn returns the cycle that has always gone on, and comes round at a given second.
func sinceDawn(second, every int64) population.Cycle {
	return population.Cycle{First: second + (dawn/every-1)*every, Every: every}
}

// A past is a resolver on its way to the plan's start.
type past struct {
	*Resolver
	// observedAt is when its anchors are observed, if no later than the start, or else keyset.Never.
	observedAt int64
	// lag is how long its caches go on handing on a set that the root has replaced.
	lag int64
	// probes come at this time of their cycle, and at each start.
	probes population.Cycle
	// heldUntil is when the last set that it got since it started expires, or keyset.Always.
	heldUntil int64
	// first is the reply that it had when its clock was set.
	first pastReply
	slumber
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
func (r *Resolver) recall() slumber {
	p := past{Resolver: r, observedAt: keyset.Never, heldUntil: keyset.Always, slumber: awake}
	if last := r.lastLook(); last != noLook {
		if o := r.behaviour.Observation(last); o.Observed || o.HasLearned {
			p.observedAt = min(o.At, 0)
		}
	}
	if len(r.Upstreams) > 0 {
		p.lag = 1 + r.key.For(purposeAge).Below(-1, max(r.World.Sets[0].TTL, 1))
	}
	for now := keyset.Always; now < 0; {
		started := p.live(now)
		started = p.doUpkeep(now) || started
		next := p.nextMoment(now)
		p.run(keyset.Span{From: now, To: next}, started)
		now = next
	}
	if p.observedAt == 0 {
		p.adoptEvidence(0)
		for _, m := range r.mends[:r.life.mends] { // A state without a date does not outrank them.
			r.addKeys(m.Keys)
		}
	}
	return p.slumber
}

// live does what is dated at a moment, in the order of Resolver.live, and reports whether the daemon starts.
func (p *past) live(now int64) (started bool) {
	if now >= p.life.clockSetAt {
		p.cacheAwake = p.heldUntil == keyset.Always
		if p.profile.ProbesFollowClock && p.clock.jump > 0 && (!p.cacheAwake || !p.profile.ClientFetchesAreSeen) {
			p.asleepUntil = now + p.clock.jump
		}
		p.setClock(now)
	}
	if now == p.observedAt {
		p.adoptEvidence(now)
	}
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
	if started {
		p.run(keyset.Span{From: now, To: now + 1}, true)
	}
	if !p.carryOutMends(now) {
		return started
	}
	p.life.crashed = false
	return p.boot(now)
}

// adoptEvidence is that of the Resolver. An observation that has a date sets its probes going.
func (p *past) adoptEvidence(now int64) {
	p.takeObserved(now)
	if p.automatic && p.behaviour.Observation(p.lastLook()).Observed {
		p.slumber = woken
	}
}

// boot is that of the Resolver, and reports whether it is on.
func (p *past) boot(now int64) bool {
	if !p.life.on {
		return false
	}
	if now > dawn {
		p.awaitClock(now)
	}
	p.startDaemon(now)
	return true
}

func (p *past) startDaemon(now int64) {
	p.life.born, p.started = true, now
	p.slumber, p.heldUntil = awake, keyset.Always
	p.life.crashed = !p.canStart(now)
	switch {
	case p.life.crashed:
	case now > dawn:
		p.reloadAnchors(now)
		if p.behaviour.AnchorRefresh.AtStart && p.anchorsDated(now) {
			p.refresh(now)
		}
	case now > keyset.Always && (!p.automatic || p.behaviour.State == population.Lost):
		p.seed()
	}
}

// lastRestart returns the last one before a second, or keyset.Always if no restart can change its anchors.
// Of several between two other moments, only the last leaves a trace, unless its clock is wrong at each.
func (p *past) lastRestart(before int64) int64 {
	matters := p.behaviour.State != population.Kept || p.automatic && p.life.image&^p.World.InitialSigners != 0 ||
		p.startsWithWrongClock()
	if !matters || before <= dawn {
		return keyset.Always
	}
	return p.restarts.Before(before)
}

// nextMoment returns the first after now at which anything happens to the resolver, the root or its caches.
func (p *past) nextMoment(now int64) int64 {
	next := min(0, p.schedules.next, p.nextMend(), p.life.clockSetAt, p.upkeep.repairAt)
	consider := func(moments ...int64) {
		for _, moment := range moments {
			if moment > now {
				next = min(next, moment)
			}
		}
	}
	consider(p.observedAt)
	if p.keepsFirstSet(now) {
		consider(p.started+p.oversleeps(), p.first.set.Expiration+1)
	}
	for _, moment := range p.World.pastMoments {
		consider(moment, moment+p.lag)
	}
	for _, expiry := range p.World.pastExpiries {
		consider(expiry+p.clock.late, expiry+p.clock.late-p.date(0))
	}
	for _, upstream := range p.Upstreams {
		if upstream != nil {
			for _, gap := range upstream.Gaps() {
				consider(gap.From, gap.To)
			}
		}
	}
	refresh, awaited := p.behaviour.AnchorRefresh, p.awaitsRefresh(now)
	if awaited && refresh.Every > 0 {
		consider(p.helperRuns().From(now + 1))
	}
	if now > dawn && (p.automatic && p.startsWithWrongClock() || awaited && refresh.AtStart) {
		var restart population.RestartCursor
		p.restarts.Seek(&restart, now+1)
		consider(restart.Next)
	}
	consider(p.lastRestart(next))
	return next
}

// run takes it through a time in which nothing changes but its anchors.
func (p *past) run(span keyset.Span, started bool) {
	if !p.life.on || p.life.crashed {
		p.noteGap(span, pastService{down: true})
		return
	}
	got := p.replyAt(max(span.From, dawn))
	if p.automatic {
		got.seen = p.learnable(got.seen)
		switch {
		case span.From == keyset.Always: // One that has always been running once made a state of its image.
			p.store.Observe(&got.seen, true, dawn)
			p.store.MissingSince(-1) // A key that was shipped early has not been waiting for ever.
		case got.arrives && !p.stalled:
			p.probe(&got, span, started)
		}
		if !got.arrives || !got.seenTimely || p.stalled {
			p.miss(p.learnable(got.set).Published)
		}
		p.miss(got.disputed)
	}
	if p.behaviour.AnchorRefresh.Every > 0 && !p.automatic {
		p.runHelper(span)
	}
	if !p.life.crashed {
		p.serve(&got, span)
	}
}

// probe shows a set to its anchors at each probe in a span that can change them.
func (p *past) probe(got *pastReply, span keyset.Span, started bool) {
	if p.probes.Every == 0 {
		cycle := p.probeCycle(got.set.TTL)
		p.probes = sinceDawn(-1-p.key.For(purposeAge).Below(0, cycle), cycle)
	}
	now := max(span.From, dawn)
	if !started {
		now = p.probes.From(max(now, p.asleepUntil))
	}
	for now < span.To {
		before, next := p.store.States, now+1
		var postponed keyset.Keys
		if got.resets {
			p.observe(Probe, &got.seen, false, now)
			postponed = p.Consulted.Postponed
		}
		p.observe(Probe, &got.seen, got.seenTimely, now)
		postponed |= p.Consulted.Postponed
		if p.mayStall() && p.rejects(got) && now+input.Hour < span.To {
			p.stalled = true
			return
		}
		switch {
		case p.life.crashAt != keyset.Never:
			p.life.crashed, p.life.crashAt = true, keyset.Never
			p.noteGap(keyset.Span{From: now, To: span.To}, pastService{down: true})
			return
		case p.store.States != before:
		case postponed != 0 && p.clock.jump < 0: // See observe.
			return
		case postponed != 0:
			p.Postpone(&p.State, postponed, max(now, p.probes.From(span.To-p.probes.Every)))
			return
		case p.evidence.unsure.until != 0 && p.evidence.unsure.until > now:
			next = min(p.evidence.unsure.until, span.To)
		default:
			next = min(max(next, p.clock.timeOf(p.store.NextDeadline(p.clock.elapsed(now)))), span.To)
		}
		now = min(p.probes.From(next), max(p.holdDownWake(now), now+1))
	}
}

// canStart reports whether the daemon starts on its disk as that is now (when_read_only).
func (r *Resolver) canStart(now int64) bool {
	r.freezeIfReadOnly(now)
	return r.life.frozen == nil || r.profile.WhenReadOnly == profile.Continues
}

// publishedAt returns the keys in the set that leaves the signer at any moment, however early.
func (w *World) publishedAt(at int64) keyset.Keys {
	set := w.Sets[w.SetAt(at)]
	if at < 0 {
		set = w.AsOf(set, at)
	}
	return set.Published
}

// findPastMoments returns those before the start at which the root changes in a way that anchors may notice,
// and apart from them those at which a set that is still served has expired.
func (w *World) findPastMoments() (moments, expiries []int64) {
	for i := range w.Sites {
		site := &w.Sites[i]
		for _, key := range w.Keys {
			if key.PublishedSince > keyset.Always {
				moments = append(moments, key.PublishedSince+site.Propagation)
			}
		}
		for _, outage := range slices.Concat(site.Outages[:]...) {
			moments = append(moments, outage.From, outage.To)
		}
		stretches := w.Served[i].Stretches
		for k, s := range stretches[:w.Served[i].At(-1)+1] {
			set := &w.Sets[s.Set]
			if set.Expiration+1 < s.To {
				moments, expiries = append(moments, s.To), append(expiries, set.Expiration+1)
			}
			if k > 0 && w.eraOf[s.Set] != w.eraOf[stretches[k-1].Set] {
				moments = append(moments, s.From)
			}
		}
	}
	slices.Sort(moments)
	return slices.DeleteFunc(slices.Compact(moments), func(at int64) bool { return at >= 0 }), expiries
}
