package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A drop moves the timers of a resolver and its caches for good, and with them each later failure. With other timers
// a failure may begin up to a TTL later. It may also end sooner: a resolver goes on failing until its next fetch after
// the cause has gone, and an owner's repair_after counts from the first failure.

// latestStart counts a span of the present failure, and returns from when in that it has begun with any timers.
func (c *Account) latestStart(span keyset.Span, ttl int64) int64 {
	u := &c.unplayed
	if u.unsureOf != verdict.NoCause && u.unsureOf != c.failure.Cause {
		u.failedFor = 0
	}
	if u.cachesLag { // One that cannot validate a copy keeps it for a whole TTL more.
		ttl *= 2
	}
	expires := max(span.From+ttl-u.failedFor, c.failingSince)
	u.failedFor += span.To - span.From
	return max(span.From, expires+u.longestFetch)
}

// unmoved returns a part of a span at the end of the present failure, in which that surely has a cause.
func (c *Account) unmoved(r *Resolver, span keyset.Span, ttl int64) keyset.Span {
	u, cause := &c.unplayed, c.failure.Cause
	recent := keyset.Span{From: span.To - u.longestPause, To: span.To}
	if u.cachesLag || len(r.Upstreams) > 0 && !cacheFaults.Has(cause) || cause == verdict.TooManyAnchors {
		recent.From -= ttl // It waits for a cache's copy to expire, or for a probe.
	}
	var lasts bool
	switch {
	case slices.ContainsFunc(u.learners, hasJumpingClock):
		return keyset.Span{} // The keys that it keeps hang on which of its fetches fall before the clock is set.
	case cause == verdict.UpstreamDown,
		cause == verdict.ValidationOff && r.behaviour.Validation != population.Permissive:
		lasts = true
	case cause.LacksKey() && !u.fallsBack:
		lasts = !r.World.GainsSigner(recent)
	case cause == verdict.ClockError, byLapses.Has(cause) && r.lapses.beginBefore(span.To):
		if u.cachesLag { // Each may keep a set for any part of a TTL, until the clock accepts it.
			return keyset.Span{}
		}
		// Its pauses may have skipped each time in which a clock accepts a set. Such a set may outstay its end by one.
		outstays := u.longestPause + u.longestFetch
		span.From -= outstays
		span = c.longestWith(r, verdict.SetOf(verdict.ClockError), span)
		span.From += outstays
		return span
	case cause == verdict.UpstreamFailing && u.cachesRepaired,
		u.fallsBack: // However the root fails a forwarder, a cache may recover at any time.
		recent.From -= ttl
	default:
		lasts = r.World.IsUneventful(recent) || c.longestWith(r, beyondProbes, recent) == recent
	}
	if !lasts {
		span.To = recent.From
	}
	return span
}

func hasJumpingClock(b *population.Behaviour) bool { return b.ClockSetAfter > 0 && b.ClockOffset != 0 }

var (
	byLapses     = verdict.SetOf(verdict.ValidationOff, verdict.UpstreamFailing)
	beyondProbes = verdict.AnyFailure &^ verdict.SetOf(verdict.TooManyAnchors)
)

// longestWith returns the longest part of a span in which the timeline alone shows any of some causes.
func (c *Account) longestWith(r *Resolver, causes verdict.CauseSet, span keyset.Span) (longest keyset.Span) {
	for from := span.From; span.From < span.To; {
		part := verdict.Failure{Span: span}
		r.addHiddenCauses(&part, c.failure, c.failingSince)
		if part.Also&causes == 0 {
			from = part.To
		} else if part.To-from > longest.To-longest.From {
			longest = keyset.Span{From: from, To: part.To}
		}
		span.From = part.To
	}
	return longest
}

// mayBeRepaired returns from when its owner might have ended the failure of a span, or keyset.Never.
func (c *Account) mayBeRepaired(r *Resolver, span keyset.Span, ttl int64) int64 {
	u, w := &c.unplayed, r.World
	wanted := root.SignersOf(w.SignedAt(span.To - 1))
	switch {
	case span.To <= u.From || c.failure.hidesAnchors() || !r.Validates():
		return keyset.Never
	case wanted&u.repaired != 0:
		return span.From
	}
	from := c.failingSince - ttl - u.longestPause
	if c.failure.Cause == verdict.LostState { // Drops may have kept it from learning the keys in the first place.
		if switched := w.Eras[w.LeftBehindIn(^wanted, int32(w.SetAt(span.To-1)))].From; switched > u.From {
			from = min(from, switched)
		}
	}
	soonest := r.soonestRepair(from)
	if soonest < span.To {
		u.repaired |= wanted
	}
	return soonest
}

// soonestRepair returns when its owner steps in, if it fails for want of a key from a second on, or keyset.Never.
func (r *Resolver) soonestRepair(from int64) int64 {
	if r.behaviour.RepairAfter == 0 {
		return keyset.Never
	}
	return from + r.behaviour.RepairAfter
}
