package resolver

import (
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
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

// leftOverFrom returns from when a failure in a span may come only of a copy of what the root has taken back.
// It may linger for some time after the last cache has ceased to offer that.
func (w *World) leftOverFrom(span keyset.Span, lingers int64) int64 {
	from := span.To
	for _, r := range w.retractions {
		if span.To <= r.To+lingers {
			from = min(from, max(r.From, span.From))
		}
	}
	return from
}

// mayHaveLearned returns from when any learner might have had a wanted key, which one of them lacks in a span for some
// causes. That may be keyset.Never.
func (u *unplayed) mayHaveLearned(w *World, causes verdict.CauseSet, span keyset.Span) int64 {
	first := keyset.Never
	if causes == 0 {
		return first
	}
	hides := slices.ContainsFunc(w.retractions, func(r keyset.Span) bool { return r.From < span.To && r.To > u.From })
	o := w.overlapOf(u.wanted, span.To, hides)
	for _, b := range u.learners {
		// A drop can move a probe into the few hours for which it is on, so no sighting is surely missed.
		began, own := b.Born, verdict.SetOf(verdict.ShortOverlap, verdict.MissedSightings)
		if b.Born > o.published {
			own |= verdict.SetOf(verdict.LateStart)
		}
		if lost := lastLossOfState(b, span.From); lost > keyset.Always {
			began, own = lost, own|verdict.SetOf(verdict.LostState)
		}
		if own&causes != 0 {
			first = min(first, o.soonestTrust(w, b, began, u.From))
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

// An overlap is the time in which some keys could be learned.
type overlap struct {
	// They are in the set from published, and another key signs that at some site before vouched.
	// No key is revoked from then until revoked.
	published, vouched, revoked int64
	// hides is set if drops may have hidden what interrupts it.
	hides bool
}

// overlapOf returns that of some keys, by the sets that are signed before a moment.
func (w *World) overlapOf(keys keyset.Keys, before int64, hides bool) overlap {
	o := overlap{published: keyset.Never, vouched: keyset.Always, revoked: keyset.Never, hides: hides}
	alone := false
	for i, era := range w.eras[:w.eraOf[w.SetAt(before-1)]+1] {
		if era.Published&keys == 0 {
			continue
		}
		if !hides && !alone || o.published == keyset.Never {
			o.published = w.publishedSince(keys, i)
		}
		if signers(era)&^keys == 0 {
			alone = true
		} else if hides || !alone {
			o.vouched = w.eraGone[i]
		}
		if alone && !hides && era.Revoked != 0 {
			o.revoked = min(o.revoked, w.eraGone[max(i-1, 0)])
		}
	}
	return o
}

// soonestTrust returns when a behaviour whose state began at some moment could first trust the keys. That is
// keyset.Never if it could not, or if its last chance was in the time that was played.
func (o overlap) soonestTrust(w *World, b *population.Behaviour, began, playedUntil int64) int64 {
	p, seen := b.Profile, max(o.published+w.fastest, began)
	for _, outage := range b.Outages {
		if outage.Contains(seen) {
			seen = outage.To
		}
	}
	ttl := w.signedAt(seen).TTL
	nextProbe := max(ttl, input.Hour)
	ready, last := seen+p.HoldDown(ttl), o.vouched
	if len(b.Upstreams) > 0 {
		last += ttl
	}
	if p.TrustsAllAtFirstStart && o.hides && began+nextProbe > max(playedUntil, o.published) {
		ready = seen
	}
	switch {
	case seen >= last:
		return keyset.Never
	case p.PromotesUnverified, p.PromotesAtStart && !p.UnverifiedResetsTimers:
		last = max(last, o.revoked+nextProbe)
	case p.PromotesAtStart && last+nextProbe > playedUntil: // Drops may hide each set that would restart its hold-down.
		last = keyset.Never
	}
	if ready >= last || last <= playedUntil {
		return keyset.Never
	}
	return ready
}

// findRetractions notes when each era has left every site, and each time in which the root takes something back: a key
// is published again or signs again, a brief revocation ends, or expired signatures are renewed.
func (w *World) findRetractions() {
	w.eraGone = slices.Repeat([]int64{keyset.Always}, len(w.eras))
	for _, served := range w.Served {
		for _, s := range served.Stretches {
			set, era := &w.Sets[s.Set], w.eraOf[s.Set]
			w.eraGone[era] = max(w.eraGone[era], s.To)
			if set.Expiration+1 < s.To && s.To < keyset.Never {
				w.retractions = append(w.retractions, keyset.Span{From: s.To, To: s.To + set.TTL})
			}
		}
	}
	const brief = 30 * input.Day // RFC 5011 section 2.4.2
	var published, signed keyset.Keys
	revokedAt := keyset.Always
	for i, era := range w.eras[1:] {
		last := w.eras[i]
		w.eraGone[i+1] = max(w.eraGone[i+1], w.eraGone[i]) // A frozen site may never serve it.
		published, signed = published|last.Published, signed|last.Signers&^last.Revoked
		if era.Published&^last.Published&published != 0 || era.Signers&^era.Revoked&^last.Signers&signed != 0 ||
			last.Revoked&^era.Revoked != 0 && era.From-revokedAt < brief {
			w.retractions = append(w.retractions, keyset.Span{From: era.From, To: w.eraGone[i] + last.TTL})
		}
		if era.Revoked&^last.Revoked != 0 {
			revokedAt = era.From
		}
	}
}
