package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A slow clock rejects each new key set for a while, and a fast one a replaced set that a cache may still hand on.
// Whether a fetch gets such a set hangs on the minute of the resolver's timers and its caches', which no date fixes for
// long. So where none does, that is not taken for validating.

// Lapses are the times in which a resolver may fail so, by its own clock or that of a cache.
// They have no stages if there are none.
type Lapses struct {
	stages []stage
	// caches holds those of its upstreams, or nil for one that has none.
	caches [population.MaxUpstreams]*Lapses
}

// A stage is the time until a mend, with what the lapses depend on of the behaviour until then.
type stage struct {
	until int64
	// own holds the lapses of its clock, in order.
	own       []keyset.Span
	upstreams int

	enforces, strict, setsCD, forwardFirst, takesFirstError bool
}

// supply is which of its caches a resolver that is served can turn to.
type supply struct {
	// idle has a bit for each that does not serve it, and thin for each that is Thin.
	idle, thin uint8
}

// Lapses returns the resolver's, for the whole plan.
func (r *Resolver) Lapses() *Lapses { return &r.lapses }

func (r *Resolver) findLapses() {
	l, some := &r.lapses, false
	for i, cache := range r.Upstreams {
		if cache != nil && len(cache.Lapses().stages) > 0 {
			l.caches[i], some = cache.Lapses(), true
		}
	}
	b, c := r.behaviour, &r.clock
	slow := min(c.offset, 0)-c.wander < c.slowestSafe(r.World, r.World.Foresight.Fastest)
	if !some && len(r.mends) == 0 && !slow && !r.mayFindCopiesExpired(max(c.offset, 0)+c.wander) {
		return
	}
	var room [4]stage
	stages := room[:0]
	for i := range r.mends {
		b, stages = &r.mends[i].Then, append(stages, r.stageOf(b, r.mends[i].At))
	}
	stages = append(stages, r.stageOf(b, keyset.Never))
	if some || slices.ContainsFunc(stages, func(s stage) bool { return len(s.own) > 0 }) {
		l.stages = append(l.stages, stages...)
	}
}

func (r *Resolver) stageOf(b *population.Behaviour, until int64) stage {
	return stage{
		until: until, own: r.rejections(b), upstreams: len(r.Upstreams),
		enforces: b.Validation == population.Enforcing, strict: b.Strict, forwardFirst: b.ForwardFirst,
		setsCD: b.Profile.SetsCD(b.Validation == population.Off), takesFirstError: b.Profile.TakesFirstError,
	}
}

// beginBefore reports whether any does. Later ones belong to the plan's future, and must make no difference yet.
func (l *Lapses) beginBefore(now int64) bool {
	if l == nil {
		return false
	}
	return slices.ContainsFunc(l.stages, func(s stage) bool { return len(s.own) > 0 && s.own[0].From < now }) ||
		slices.ContainsFunc(l.caches[:], func(cache *Lapses) bool { return cache.beginBefore(now) })
}

func (l *Lapses) stageAt(now int64) *stage {
	return &l.stages[slices.IndexFunc(l.stages, func(s stage) bool { return now < s.until })]
}

// at returns the causes of which it may fail in a second, and until when that holds.
func (l *Lapses) at(now int64, from supply) (lapse verdict.CauseSet, until int64) {
	if len(l.stages) == 0 {
		return lapse, keyset.Never
	}
	s := l.stageAt(now)
	own, ownUntil := keyset.Within(s.own, now)
	switch {
	case own && s.enforces:
		lapse = verdict.SetOf(verdict.ClockError)
	case own:
		lapse = verdict.SetOf(verdict.ValidationOff)
	}
	refused, until := l.mayBeRefused(now, from, !s.setsCD, false)
	if refused {
		lapse |= verdict.SetOf(verdict.UpstreamFailing)
	}
	return lapse, min(ownUntil, until)
}

// mayBeRefused reports whether its caches may leave it with an error, and until when that holds. Each that serves it
// has to give one, unless it takes the first, or it is not known which do serve it.
func (l *Lapses) mayBeRefused(now int64, from supply, checking, anyWillDo bool) (may bool, until int64) {
	s := l.stageAt(now)
	until = s.until
	if s.forwardFirst { // That one takes an error to the root at once.
		return false, until
	}
	spared := false
	for i, cache := range l.caches[:s.upstreams] {
		if from.idle>>i&1 == 0 {
			refuses, changes := cache.mayRefuse(now, checking, anyWillDo || from.thin>>i&1 == 1)
			may, spared = may || refuses, spared || !refuses
			until = min(until, changes)
		}
	}
	return may && (!spared || anyWillDo || s.takesFirstError), until
}

// mayRefuse reports whether a cache may give a client an error, and until when that holds.
func (l *Lapses) mayRefuse(now int64, checking, thin bool) (may bool, until int64) {
	if l == nil {
		return false, keyset.Never
	}
	s := l.stageAt(now)
	checking = checking || s.strict
	own, ownUntil := keyset.Within(s.own, now)
	refused, until := l.mayBeRefused(now, supply{}, checking && !s.setsCD, thin)
	return refused || own && checking && s.enforces, min(ownUntil, until)
}

// rejections returns the times in which a behaviour's clock rejects one set that it may get and accepts another, or
// has only just ceased to.
func (r *Resolver) rejections(b *population.Behaviour) []keyset.Span {
	if b.Validation == population.Off {
		return nil
	}
	c := newClock(b, r.World)
	if b.ClockSetAfter == 0 {
		return r.untimely(b, &c)
	}
	var spans []keyset.Span
	if c.offset != 0 && !b.Profile.WaitsForClock {
		for _, span := range r.untimely(b, &c) {
			for _, start := range r.startsIn(keyset.Span{From: span.From - b.ClockSetAfter + 1, To: span.To}) {
				spans = append(spans, keyset.Span{From: max(span.From, start), To: min(span.To, start+b.ClockSetAfter)})
			}
		}
	}
	c.offset = 0
	return keyset.Merge(append(spans, r.untimely(b, &c)...))
}

// untimely is rejections, for a clock that keeps its offset.
func (r *Resolver) untimely(b *population.Behaviour, c *clock) (spans []keyset.Span) {
	for _, w := range r.World.Worlds {
		for _, span := range append(c.tooNew(w, b), r.tooOld(w, b, c)...) {
			if span.From < w.Lasts.To && w.Lasts.From < span.To {
				spans = append(spans, keyset.Span{From: max(span.From, w.Lasts.From), To: span.To})
			}
		}
	}
	return keyset.Merge(spans)
}

// startsIn lists the starts that its schedules have in a span, in no order.
func (r *Resolver) startsIn(span keyset.Span) []int64 {
	b := r.behaviour
	starts := b.Restarts.During(span)
	eachSingleBoot(b, r.mends, func(at int64) {
		if span.Contains(at) {
			starts = append(starts, at)
		}
	})
	return starts
}

// tooNew returns the times in which a clock rejects a new set, while an older one may still be held.
func (c *clock) tooNew(w *root.World, b *population.Behaviour) (spans []keyset.Span) {
	if c.offset-c.wander >= c.slowestSafe(w, w.Soonest(b)) {
		return nil
	}
	delay, retry := w.Soonest(b), max(b.Profile.RetryWhenFailing, b.Profile.BogusTTL)
	for i := 1; i < len(w.Sets); i++ {
		set := &w.Sets[i]
		from, to := set.From+delay, min(c.accepts(set).From, w.GoneBy(i-1))
		if from < to && to+retry > 0 && c.accepts(&w.Sets[w.OldestHeld(from)]).From < to {
			spans = append(slices.Grow(spans, len(w.Sets)-i), keyset.Span{From: from, To: to + retry})
		}
	}
	return spans
}

// tooOld returns the times in which a clock takes a replaced set for expired, while a cache may still hand that on.
// A set that has really expired is the signer's fault, and a cache with a dated start leaves nothing to luck.
func (r *Resolver) tooOld(w *root.World, b *population.Behaviour, c *clock) (spans []keyset.Span) {
	if !r.mayFindCopiesExpired(c.offset+c.wander) || b.ForwardFirst && b.Profile.FallsBackWhenBogus {
		return nil
	}
	retry := max(b.Profile.RetryWhenFailing, b.Profile.BogusTTL)
	for i := range len(w.Sets) - 1 {
		set, next := &w.Sets[i], &w.Sets[i+1]
		from := c.accepts(set).To
		if from >= w.GoneBy(i) {
			continue
		}
		first, last := w.Reach(keyset.AllSites, next.From)
		from = max(from, first)
		lingers := r.lingersAbove(set.TTL, from)
		to := min(last+lingers, set.Expiration+c.late+1)
		if lingers > 0 && from < min(to, c.accepts(next).To) && to+retry > w.Origin {
			spans = append(spans, keyset.Span{From: from, To: to + retry})
		}
	}
	return spans
}

// mayFindCopiesExpired reports whether a clock that is so far ahead can take any cache's copy for expired.
func (r *Resolver) mayFindCopiesExpired(ahead int64) bool {
	return len(r.Upstreams) > 0 && ahead > max(r.World.Foresight.LeastMargin, 0)
}

// lingersAbove returns the longest that any of the resolver's caches hands on a replaced set with some TTL. It counts
// only those whose timers are still drawn at a moment.
func (r *Resolver) lingersAbove(ttl, drawnAt int64) (longest int64) {
	for _, cache := range r.Upstreams {
		if cache != nil && drawnAt <= cache.Renewal().drawnUntil { // An opaque cache is a doubt of its own.
			longest = max(longest, cache.Renewal().lingers(ttl))
		}
	}
	return longest
}

// accepts returns the time in which a set's signatures are valid by a clock that keeps its offset.
func (c *clock) accepts(set *keyset.KeySet) keyset.Span {
	by := c.offset + c.origin
	return keyset.Span{From: c.timeOf(set.Inception - c.early - by), To: c.timeOf(set.Expiration + c.late + 1 - by)}
}

// slowestSafe returns the least error with which a clock accepts each set that reaches it after some delay.
func (c *clock) slowestSafe(w *root.World, delay int64) int64 {
	return w.Sets[0].Inception - w.Sets[0].From - c.early - delay
}

// mayRestartHoldDowns reports whether any probe may get a set that is too new for its clock, and so start its
// hold-downs again (unverified_resets_timers).
func (r *Resolver) mayRestartHoldDowns(now int64) bool {
	if !r.profile.UnverifiedResetsTimers {
		return false
	}
	c, w := &r.clock, r.World
	delay := w.Fastest
	if r.route.Pinned { // A stand-in's behaviour names a site even if it may ask any.
		delay = w.Soonest(r.behaviour)
	}
	if r.life.clockSetAt != keyset.Never {
		end := w.Phases[w.PhaseAt(now)].To
		if now >= end || r.profile.WaitsForClock {
			return false
		}
		// Whether the next step brings a set is not for this phase to know, so it is taken to.
		next := &keyset.KeySet{From: end, Inception: end + w.Sets[0].Inception - w.Sets[0].From}
		if i := w.SetAt(now-delay) + 1; i < len(w.Sets) && w.Sets[i].From < end {
			next = &w.Sets[i]
		}
		r.changesAt(min(next.From+delay, end))
		return next.From+delay < min(r.life.clockSetAt, c.accepts(next).From)
	}
	return !r.isAheadBy(c.slowestSafe(w, delay), now)
}
