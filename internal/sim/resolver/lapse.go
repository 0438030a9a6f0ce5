package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A slow clock rejects each new key set for a while. Whether a fetch falls into that time hangs on the minute of its
// timers and its caches', which no date fixes for long. So where none does, that is not taken for validating.

// Lapses are the times in which a resolver may fail so, by its own clock or that of a cache. Each list is in order.
type Lapses struct {
	// own holds those of its clock, and all adds its caches'. In strict, it would also fail a client that disables
	// checking.
	own, all, strict []keyset.Span
}

// Lapses returns the resolver's, for the whole plan.
func (r *Resolver) Lapses() *Lapses { return &r.lapses }

func (r *Resolver) findLapses() {
	b, during := r.behaviour, keyset.Span{To: keyset.Never}
	for i := range r.mends {
		r.addLapses(b, keyset.Span{From: during.From, To: r.mends[i].At})
		b, during.From = &r.mends[i].Then, max(r.mends[i].At, 0)
	}
	r.addLapses(b, during)
	if len(r.lapses.all) > 0 {
		r.lapses = Lapses{keyset.Merge(r.lapses.own), keyset.Merge(r.lapses.all), keyset.Merge(r.lapses.strict)}
	}
}

// addLapses finds those of the time in which it has some behaviour.
func (r *Resolver) addLapses(b *population.Behaviour, during keyset.Span) {
	l, own := &r.lapses, r.World.rejections(b)
	l.own = appendWithin(l.own, own, during)
	add := func(spans []keyset.Span, strict bool) {
		l.all = appendWithin(l.all, spans, during)
		if strict {
			l.strict = appendWithin(l.strict, spans, during)
		}
	}
	add(own, b.Strict)
	for _, cache := range r.Upstreams {
		if cache == nil || b.ForwardFirst { // That one takes an error to the root at once.
			continue
		}
		add(cache.Lapses().strict, true)
		if !b.Profile.SetsCD(b.Validation == population.Off) {
			add(cache.Lapses().all, b.Strict)
		}
	}
}

func appendWithin(to, spans []keyset.Span, within keyset.Span) []keyset.Span {
	for _, span := range spans {
		if part := (keyset.Span{From: max(span.From, within.From), To: min(span.To, within.To)}); part.From < part.To {
			to = append(to, part)
		}
	}
	return to
}

// at returns the cause of which it may fail in a second, if any, and until when that holds.
func (l *Lapses) at(now int64) (cause verdict.Cause, until int64) {
	own, ownUntil := keyset.Within(l.own, now)
	lapsing, until := keyset.Within(l.all, now)
	switch {
	case own:
		cause = verdict.ClockError
	case lapsing:
		cause = verdict.UpstreamFailing
	}
	return cause, min(ownUntil, until)
}

// rejections returns the times in which a behaviour's clock rejects the newest set, or has only just ceased to,
// and it may still be holding the one before.
func (w *World) rejections(b *population.Behaviour) (spans []keyset.Span) {
	if b.ClockOffset >= 0 && b.ClockDriftPPB >= 0 || b.Validation == population.Off {
		return nil
	}
	c, delay := newClock(b, w), w.soonest(b)
	if b.ClockSetAfter > 0 { // Its offset holds only at a start, when it has no set.
		c.offset = 0
	}
	if c.offset-c.wander >= c.slowestSafe(w, b) {
		return nil
	}
	accepts := func(set *keyset.KeySet) int64 { return c.timeOf(set.Inception - c.early - c.offset) }
	for i := 1; i < len(w.Sets); i++ {
		set, last := &w.Sets[i], &w.Sets[i-1]
		if from := set.From + delay; accepts(last) <= from && from < accepts(set) {
			retry := max(b.Profile.RetryWhenFailing, b.Profile.BogusTTL)
			spans = append(spans, keyset.Span{From: from, To: min(accepts(set), set.From+w.slowest+last.TTL) + retry})
		}
	}
	return spans
}

// soonest returns how long after its signing a set can first reach a behaviour.
func (w *World) soonest(b *population.Behaviour) int64 {
	if b.Site != population.None && len(b.Upstreams) == 0 {
		return w.Sites[b.Site].Propagation
	}
	return w.fastest
}

// slowestSafe returns the least error with which a behaviour's clock accepts each set as soon as it can get it.
func (c *clock) slowestSafe(w *World, b *population.Behaviour) int64 {
	return w.Sets[0].Inception - w.Sets[0].From - c.early - w.soonest(b)
}

// mayRestartHoldDowns reports whether any probe may get a set that is too new for its clock, and so start its
// hold-downs again (unverified_resets_timers).
func (r *Resolver) mayRestartHoldDowns(now int64) bool {
	if !r.profile.UnverifiedResetsTimers {
		return false
	}
	c := &r.clock
	margin := r.date(now) - now - c.slowestSafe(r.World, r.behaviour)
	if c.doubt > 0 && abs(margin) <= c.doubt {
		r.particular()
	}
	if c.driftPPB != 0 && abs(margin) <= c.wander {
		r.changesAt(now + max(abs(margin)-clockRounding, 0)*draw.Billion/abs(c.driftPPB))
	}
	return margin < 0 && r.life.clockSetAt == keyset.Never
}
