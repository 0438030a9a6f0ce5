package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A drop does not only harm. It moves the resolver's later probes, and it can hide a key set that the root later takes
// back, which would have stayed in a cache or restarted a hold-down. So a resolver that follows RFC 5011 is sure to
// lack a key only if no choice of sightings would have given it that key in time.

// unlearned returns why the resolver lacks a key that RFC 5011 was to give it.
func (r *Resolver) unlearned() verdict.CauseSet {
	own := r.blame.untrusted
	switch {
	case !r.tracksKeys():
		own = verdict.NoCause
	case own != verdict.NoCause || !r.store.Off || r.store.Revoked == 0:
	case r.blame.missed != 0: // A revocation came with the first set that it could not verify.
		own = verdict.MissedSightings
	default:
		own = verdict.ShortOverlap
	}
	return verdict.SetOf(own) & bySightings
}

// unlearnedBehind returns that of the resolver and its caches, as far as a failure of some cause may come of it.
func (r *Resolver) unlearnedBehind(cause verdict.Cause) (causes verdict.CauseSet) {
	if cause == verdict.UpstreamFailing || r.forwarding.fallenBack { // Its caches might have spared it the root.
		causes = r.forwarding.above.Unlearned
	}
	if r.forwarding.rejecting && r.tracksKeys() { // No reply need have told it why.
		causes |= bySightings
	}
	// Once it has ceased to validate, it may forward without the CD bit.
	if cause.LacksKey() || cause == verdict.ValidationOff || cause == verdict.UpstreamFailing && r.store.Off {
		causes |= r.unlearned()
	}
	return causes
}

var bySightings = verdict.SetOf(verdict.ShortOverlap, verdict.LostState, verdict.LateStart, verdict.MissedSightings)

// mayHaveLearned returns from when any learner might have had a wanted key, which one of them lacks in a span for some
// causes. That may be keyset.Never.
func (u *unplayed) mayHaveLearned(w *root.World, causes verdict.CauseSet, span keyset.Span) int64 {
	first := keyset.Never
	if causes == 0 {
		return first
	}
	hides := slices.ContainsFunc(w.Retractions, func(r keyset.Span) bool { return r.From < span.To && r.To > u.From })
	o := w.OverlapOf(u.wanted, span.To, hides)
	for _, b := range u.learners {
		// A drop can move a probe into the few hours for which it is on, so no sighting is surely missed.
		began, own := b.Born, verdict.SetOf(verdict.ShortOverlap, verdict.MissedSightings)
		if b.Born > o.Published {
			own |= verdict.SetOf(verdict.LateStart)
		}
		if lost := lastLossOfState(b, span.From); lost > keyset.Always {
			began, own = lost, own|verdict.SetOf(verdict.LostState)
		}
		if own&causes != 0 {
			first = min(first, soonestTrust(w, o, b, began, u.From))
		}
	}
	return first
}

// lastLossOfState returns when a behaviour last started without its state by some moment, or keyset.Always.
func lastLossOfState(b *population.Behaviour, by int64) int64 {
	for i := range slices.Backward(b.Mends) {
		if m := &b.Mends[i]; m.At <= by && m.Then.State == population.Lost {
			return lastBoot(b, b.Mends, by)
		} else if m.At <= by {
			by = m.At - 1
		}
	}
	if b.State != population.Lost {
		return keyset.Always
	}
	return lastBoot(b, b.Mends, by)
}

// soonestTrust returns when a behaviour whose state began at some moment could first trust the keys. That is
// keyset.Never if it could not, or if its last chance was in the time that was played.
func soonestTrust(w *root.World, o root.Overlap, b *population.Behaviour, began, playedUntil int64) int64 {
	p, seen := b.Profile, max(o.Published+w.Fastest, began)
	for _, outage := range b.Outages {
		if outage.Contains(seen) {
			seen = outage.To
		}
	}
	ttl := w.SignedAt(seen).TTL
	nextProbe := max(ttl, input.Hour)
	ready, last := seen+p.HoldDown(ttl), o.Vouched
	if len(b.Upstreams) > 0 {
		last += ttl
	}
	if p.TrustsAllAtFirstStart && o.Hides && began+nextProbe > max(playedUntil, o.Published) {
		ready = seen
	}
	switch {
	case seen >= last:
		return keyset.Never
	case p.PromotesUnverified, p.PromotesAtStart && !p.UnverifiedResetsTimers:
		last = max(last, o.Revoked+nextProbe)
	case p.PromotesAtStart && last+nextProbe > playedUntil: // Drops may hide each set that would restart its hold-down.
		last = keyset.Never
	}
	if ready >= last || last <= playedUntil {
		return keyset.Never
	}
	return ready
}
