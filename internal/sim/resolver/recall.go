package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// Where a plan starts must change no verdict. So all that is dated before the start acts at its own date, by the rules
// that it would follow afterwards. Only the anchors have a past: nothing else lasts, and no verdict is given there.

// A Gap is a time before the plan's start in which a shared cache gave its clients no valid key set.
type Gap struct {
	keyset.Span
	kind gapKind
}

type gapKind uint8

const (
	switchedOffGap gapKind = iota
	failingGap
	// In a bogusGap it still handed the set on to those who disable checking.
	bogusGap
)

// Gaps returns the resolver's, in order.
func (r *Resolver) Gaps() []Gap { return r.pastGaps }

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
	// shipped holds the keys of an image of unknown age that are published by the start, or by its observation.
	// Such an image is taken to be no older than they are.
	shipped keyset.Keys
	// lag is how long its caches go on handing on a set that the root has replaced.
	lag int64
	// probes come at this time of their cycle, and at each start.
	probes population.Cycle
}

// recall takes the resolver through its life before the plan's start.
func (r *Resolver) recall() {
	p := past{Resolver: r, observedAt: keyset.Never}
	last := r.lastLook()
	if last != noLook && (!r.evidence.awaited || r.tracksKeys()) {
		if o := r.behaviour.Observation(last); o.Observed || o.HasLearned {
			p.observedAt = min(o.At, 0)
		}
	}
	if len(r.Upstreams) > 0 {
		p.lag = 1 + r.key.For(purposeAge).Below(-1, max(r.World.Sets[0].TTL, 1))
	}
	for now := keyset.Always; now < 0; {
		started := p.live(now)
		next := p.nextMoment(now)
		p.run(keyset.Span{From: now, To: next}, started)
		now = next
	}
	if p.observedAt == 0 {
		r.takeObserved(0)
		for _, m := range r.mends[:r.life.mends] { // A state without a date does not outrank them.
			r.addKeys(m.Keys)
		}
	}
	if last != noLook && r.evidence.awaited && !r.tracksKeys() {
		r.life.image = r.keysShown(r.behaviour.Observation(last))
		r.seed()
	}
}

// live does what is dated at a moment, in the order of Resolver.live, and reports whether the daemon starts.
func (p *past) live(now int64) (started bool) {
	if now == p.observedAt {
		p.takeObserved(now)
	}
	wasOn := p.life.on
	started = p.advanceSchedules(now) || !wasOn || p.lastRestart(now+1) == now
	p.freezeIfReadOnly(now)
	if p.life.on && !wasOn && p.life.born {
		p.miss(p.World.publishedAt(now))
	}
	started = started && p.start(now)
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
	return p.start(now)
}

// start is startDaemon, and reports whether the resolver is on.
func (p *past) start(now int64) bool {
	if !p.life.on {
		return false
	}
	p.life.born, p.started = true, now
	p.life.crashed = !p.canStart(now)
	switch {
	case p.life.crashed:
	case now > dawn:
		p.reloadAnchors(now)
	case now > keyset.Always && (!p.automatic || p.behaviour.State == population.Lost):
		p.seed()
	}
	return true
}

// lastRestart returns the last one before a second, or keyset.Always if no restart can change its anchors.
// Of several between two other moments, only the last leaves a trace.
func (p *past) lastRestart(before int64) int64 {
	matters := p.behaviour.State != population.Kept || p.automatic && p.life.image&^p.World.InitialSigners != 0 ||
		p.oversleeps() > 0
	if !matters || before <= dawn {
		return keyset.Always
	}
	return p.restarts.Before(before)
}

// nextMoment returns the first after now at which anything happens to the resolver, the root or its caches.
func (p *past) nextMoment(now int64) int64 {
	next := min(0, p.schedules.next, p.nextMend())
	consider := func(moments ...int64) {
		for _, moment := range moments {
			if moment > now {
				next = min(next, moment)
			}
		}
	}
	consider(p.observedAt)
	for _, moment := range p.World.pastMoments {
		consider(moment, moment+p.lag)
	}
	for _, upstream := range p.Upstreams {
		if upstream != nil {
			for _, gap := range upstream.Gaps() {
				consider(gap.From, gap.To)
			}
		}
	}
	consider(p.lastRestart(next))
	return next
}

// run takes it through a time in which nothing changes but its anchors.
func (p *past) run(span keyset.Span, started bool) {
	if !p.life.on || p.life.crashed {
		p.noteGap(Gap{span, switchedOffGap})
		return
	}
	set, timely, arrives := p.replyAt(max(span.From, dawn))
	if p.automatic {
		set = p.learnable(set)
		switch {
		case span.From == keyset.Always:
			p.firstRun(set)
		case arrives:
			p.probe(set, timely, span, started)
		}
		if !arrives || !timely {
			p.miss(set.Published)
		}
	}
	if p.behaviour.AnchorRefresh.Every > 0 && !p.automatic {
		p.runHelper(&set, span)
	}
	bogus := p.behaviour.Validation == population.Enforcing && !p.store.Off && (!timely || !p.verifies(&set))
	switch {
	case !arrives, bogus && p.behaviour.Strict:
		p.noteGap(Gap{span, failingGap})
	case bogus:
		p.noteGap(Gap{span, bogusGap})
	}
}

func (p *past) noteGap(gap Gap) {
	if last := len(p.pastGaps) - 1; last >= 0 && p.pastGaps[last].To == gap.From && p.pastGaps[last].kind == gap.kind {
		p.pastGaps[last].To = gap.To
	} else {
		p.pastGaps = append(p.pastGaps, gap)
	}
}

// firstRun gives one that has always been running the state that it once made of its image.
func (p *past) firstRun(set keyset.KeySet) {
	p.shipped = p.store.Trusted & p.World.publishedAt(min(p.observedAt, -1))
	set.Published |= p.shipped
	p.store.Observe(&set, true, dawn)
	p.store.MissingSince(-1) // A key that was shipped early has not been waiting for ever.
}

// probe shows a set to its anchors at each probe in a span that can change them.
func (p *past) probe(set keyset.KeySet, timely bool, span keyset.Span, started bool) {
	set.Published |= p.shipped & p.store.Trusted
	if p.probes.Every == 0 {
		cycle := p.probeCycle(set.TTL)
		p.probes = sinceDawn(-1-p.key.For(purposeAge).Below(0, cycle), cycle)
	}
	now := max(span.From, dawn)
	if !started {
		now = p.probes.From(now)
	}
	if p.profile.ProbesFollowClock { // What it sees after a start counts from the date that its clock shows.
		now = max(now, p.started+p.oversleeps())
	}
	for now < span.To {
		before, next := p.store.States, now+1
		p.observe(Probe, &set, timely, now)
		switch postponed := p.Consulted.Postponed; {
		case p.life.crashAt != keyset.Never:
			p.life.crashed, p.life.crashAt = true, keyset.Never
			p.noteGap(Gap{keyset.Span{From: now, To: span.To}, switchedOffGap})
			return
		case p.store.States != before:
		case postponed != 0:
			p.Postpone(&p.State, postponed, max(now, p.probes.From(span.To-p.probes.Every)))
			return
		default:
			next = min(max(next, p.clock.timeOf(p.store.NextDeadline(p.clock.elapsed(now)))), span.To)
		}
		now = min(p.probes.From(next), max(p.holdDownWake(now), now+1))
	}
}

// runHelper has the helper follow RFC 5011 for fixed anchors, in a span.
func (p *past) runHelper(set *keyset.KeySet, span keyset.Span) {
	runs := p.helperRuns()
	now := runs.From(max(span.From, dawn))
	for now < span.To {
		p.track(set, now)
		if p.upkeep.sighting.keys == 0 {
			return
		}
		now = runs.From(max(p.upkeep.sighting.since+rfc5011.AddHoldDown(set.TTL), now+1))
	}
}

// replyAt returns what a probe gets at a moment before the start, which may lie before the timeline's first set.
func (p *past) replyAt(now int64) (set keyset.KeySet, timely, arrives bool) {
	w, home := p.World, int(p.route.Home)
	var got reply
	p.receive(home, max(now, w.Sets[0].From), &got)
	set = w.AsOf(w.Sets[got.set], now-w.Sites[home].Propagation-p.lag)
	set.Published &^= got.disputed
	if len(p.Upstreams) == 0 || p.behaviour.ForwardFirst {
		arrives = p.reachesRoot(now) && p.carried(&set, &got)
	}
	for i, upstream := range p.Upstreams {
		arrives = upstream == nil || p.handedOn(i, &set, now) || arrives
	}
	arrives = arrives && (!p.forwarding.stranded || p.behaviour.ForwardFirst)
	return set, now <= set.Expiration && p.keptTime(&set), arrives && p.allLostPPB < draw.Billion
}

// handedOn reports whether a set reached the resolver through one of its caches.
func (p *past) handedOn(cache int, set *keyset.KeySet, now int64) bool {
	p.Upstreams[cache].Offer(-1, &p.offer)
	for _, gap := range p.Upstreams[cache].Gaps() {
		if gap.Contains(now) && (gap.kind != bogusGap || !p.disablesChecking()) {
			p.forwarding.stranded = p.forwarding.stranded || gap.kind == switchedOffGap && p.canStrand(p.offer.NoTCP)
			return false
		}
	}
	got := p.replyOf(&p.offer, cache)
	return p.carried(set, &got)
}

// carried is carries, for a set that need not be one of the timeline's.
func (p *past) carried(set *keyset.KeySet, got *reply) bool {
	first, _ := p.firstToCarry(set, -1, got)
	return first < int64(p.route.Tries)
}

// keptTime reports whether its clock let it learn from sets like the given one. One that rejects them for a part of
// each signing cycle still does, unless that starts its hold-downs again.
func (p *past) keptTime(set *keyset.KeySet) bool {
	ahead, cycle := p.date(0), p.World.ResignEvery
	least, most := set.Inception-set.From-p.clock.early, set.Expiration-set.From+p.clock.late
	if p.profile.UnverifiedResetsTimers {
		return ahead == 0 || least <= ahead && ahead+cycle <= most
	}
	return least <= ahead+cycle && ahead <= most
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

// findPastMoments returns those before the start at which the root changes in a way that anchors may notice.
func (w *World) findPastMoments() (moments []int64) {
	for i := range w.Sites {
		site := &w.Sites[i]
		for _, key := range w.Keys {
			if key.PublishedSince > keyset.Always {
				moments = append(moments, key.PublishedSince+site.Propagation)
			}
		}
		for _, outage := range site.Outages[keyset.UDP] {
			moments = append(moments, outage.From, outage.To)
		}
		stretches := w.Served[i].Stretches
		for k, s := range stretches[:w.Served[i].At(-1)+1] {
			set := &w.Sets[s.Set]
			if set.Expiration+1 < s.To {
				moments = append(moments, set.Expiration+1, s.To)
			}
			if k > 0 && w.eraOf[s.Set] != w.eraOf[stretches[k-1].Set] {
				moments = append(moments, s.From)
			}
		}
	}
	slices.Sort(moments)
	return slices.DeleteFunc(slices.Compact(moments), func(at int64) bool { return at >= 0 })
}
