package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Skipping makes the cost of a resolver follow what changes, not how many days pass.
//
// While a fetch is under way, everything that it consults narrows asker.calm to the
// time at which the answer could differ: the site's next key set, an outage, an
// overloaded second, the upstream cache's next change. If the fetch then changes no
// anchor, each repeat that ends before that time would do nothing but set the same
// timers again. So the timers move on by whole periods, and the meter gets the
// repeats as one series.
//
// Any rule that makes a fetch depend on the time must narrow calm too. The engine's
// tests compare Run with the plain scheduler on random plans to catch one that does not.

// skip passes over repeats of the fetch that just ended.
func (r *Resolver) skip(a *asker, now int64, got *reply, c cycle) {
	if r.skipUntil <= now || a.calm <= now {
		a.calm = 0
		return
	}
	r.narrowCalm(a, now, got, c)
	deadline := r.clock.timeOf(r.store.NextDeadline(r.clock.elapsed(a.began))) - clockRounding
	if a.trouble == verdict.PacketLoss && r.behaviour.LossPPB < draw.Billion {
		a.calm = min(a.calm, deadline)
		r.skipLosses(a, now, c)
		return
	}
	if r.skipRestarts(a, now, got, c, deadline) || a.learned {
		a.calm = 0
		return
	}
	a.calm = min(a.calm, deadline)
	switch {
	case !got.inherited || !c.secure:
		r.skipSeries(a, now, got, c, c.period)
	case !r.followExpiries(a, now, got, c):
		r.skipSeries(a, now, got, c, r.inheritedCycle(a, now, got, c))
	}
}

// skipSeries passes over repeats at a fixed period, unless that is zero.
func (r *Resolver) skipSeries(a *asker, now int64, got *reply, c cycle, period int64) {
	var putOff *asker
	if client := &r.askers[refetch]; a.kind == probe && c.renews && client.due.Second() > now {
		putOff = client
	}
	horizon := r.horizon(a, putOff, now)
	next, lag := a.due.Second(), now-a.began
	var repeats int64
	if period > lag && next+lag < horizon {
		repeats = (horizon-lag-next-1)/period + 1
		if r.behaviour.LossPPB < draw.Billion {
			repeats = min(repeats, a.untilLoss)
		}
		if r.needsLastFetch(a, got) {
			repeats--
		}
	}
	if repeats > 0 {
		a.untilLoss = max(a.untilLoss-repeats, 0)
		r.count(a, a.background, next, period, repeats)
		r.moveTimers(a, now, got, c, period, repeats)
	}
	r.offerCalm(a, c, period)
}

// skipLosses passes over a run of fetches that lose every try, as the last did. Each takes a draw.
func (r *Resolver) skipLosses(a *asker, now int64, c cycle) {
	next, lag := a.due.Second(), now-a.began
	horizon := r.horizon(a, nil, now) - lag - c.period // the last fetch may meet a hold-down's end
	for ; a.untilLoss == 0 && c.period > lag && next < horizon; next += c.period {
		r.drawNextLoss(a)
	}
	a.due, a.calm = r.firstTry(next), 0
}

// skipTries passes over the remaining tries of a fetch, if none of them could get an answer or add load.
func (r *Resolver) skipTries(a *asker) {
	last := r.tries() - 1
	noCache := a.try == 0 && !r.behaviour.ForwardFirst && (a.trouble == verdict.UpstreamDown || a.trouble == verdict.UpstreamFailing)
	if (noCache || a.untilLoss == 0) && a.began+int64(last)*r.profile.TryGap < min(a.calm, r.skipUntil) {
		a.try = last
	}
}

// narrowCalm adds what the resolver's own clock and the zone's keys can change.
func (r *Resolver) narrowCalm(a *asker, now int64, got *reply, c cycle) {
	w := r.env.World
	if got.set == noSet {
		return
	}
	if c.secure {
		if rough, until := keyset.Within(r.roughTimes(), now); rough {
			a.calm = 0
		} else {
			a.calm = min(a.calm, until)
		}
	}
	if r.clock.steady {
		return
	}
	set, margin := &w.Sets[got.set], int64(0)
	if c.secure {
		margin = set.TTL + r.budget()
	}
	a.calm = min(a.calm, r.clock.sameUntil(set, now, margin))
	if got.inherited {
		sameSet := got.outlook.Renewal
		if cache, recorded := r.env.Upstream.(*History); recorded {
			sameSet = cache.sameSetUntil(now, got.set)
		}
		if now >= set.From+w.slowest+r.env.staleness() { // no older set is left anywhere
			sameSet = max(sameSet, w.replacedAt(got.set))
		}
		a.calm = min(a.calm, sameSet)
	}
}

func (r *Resolver) roughTimes() []keyset.Span {
	if r.env.Upstream == nil && r.profile.CappedTTL(keyset.Never) <= day {
		return r.env.World.roughWithinDay
	}
	return r.env.World.rough
}

// mayNotCount reports whether fetches can be skipped without knowing their
// number: none can be lost, and nobody below needs to know of them.
func (r *Resolver) mayNotCount() bool { return r.lossless() && r.env.History == nil }

func (r *Resolver) lossless() bool {
	return min(r.askers[probe].untilLoss, r.askers[refetch].untilLoss) > r.env.World.End
}

// horizon returns the first second that a skipped fetch may not reach. It leaves out an idle asker that the skip moves too.
func (r *Resolver) horizon(a, moved *asker, now int64) int64 {
	horizon := min(a.calm, r.skipUntil, r.life.due.Second())
	for kind := range r.askers {
		switch other := &r.askers[kind]; {
		case other == a, other == moved && !other.active:
		case other.active || other.due.Second() <= now:
			return 0
		default:
			horizon = min(horizon, max(other.due.Second(), other.calm))
		}
	}
	return horizon
}

// needsLastFetch reports whether the last repeat leaves more behind than its timers.
func (r *Resolver) needsLastFetch(a *asker, got *reply) bool {
	return r.store.TimersMove() || r.env.History != nil || got.inherited && a.kind == probe
}

func (r *Resolver) moveTimers(a *asker, now int64, got *reply, c cycle, period, repeats int64) {
	first := a.due.Second()
	last := first + (repeats-1)*period
	a.due = r.firstTry(last + period)
	r.cache.inheritedAt = keyset.Always
	if !c.renews || got.set == noSet {
		return
	}
	life := r.profile.CappedTTL(r.env.World.Sets[got.set].TTL)
	r.env.History.repeat(r, now, got, series{first: first, last: last, period: period, lag: now - a.began, life: life})
	if a.kind == probe {
		again := last + period + r.budget() + 1
		if !got.inherited {
			again = max(again, last+life)
		}
		r.askers[refetch].due = r.firstTry(again)
	}
}

// offerCalm leaves in calm how far the other askers may skip past this one's fetches.
func (r *Resolver) offerCalm(a *asker, c cycle, period int64) {
	switch {
	case a.kind == probe && c.renews, period == 0:
		a.calm = 0
	case r.behaviour.LossPPB < draw.Billion && a.untilLoss < r.env.World.End && a.due != Never:
		a.calm = min(a.calm, a.due.Second()+a.untilLoss*period)
	}
}

// unsettle withdraws every asker's promise that its next fetch changes nothing.
func (r *Resolver) unsettle() {
	for kind := range r.askers {
		r.askers[kind].calm = 0
	}
}

// unsettleOthers is unsettle for a change that a repeat of the asker's own fetch would not make again.
func (r *Resolver) unsettleOthers(a *asker) {
	calm := a.calm
	r.unsettle()
	a.calm = calm
}
