package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// evidence is how a resolver stands with anchors that are observed after the plan's start (observed_at).
//
// Until then it holds those of them that signed at the start, which it must have had all along. If it is seen with
// no others, it is stuck on them and fails once they stop signing. Otherwise it may have got the others at any time.
//
// Where it is said to get one in a certain way, by RFC 5011 or by an install, the observation confirms that, and it
// has the key when it would have had it unobserved. A set that it cannot verify even so is assumed to validate, and
// that time is in doubt. None of this may depend on later steps, which are no part of an earlier phase's key.
//
// Fixed anchors may have been seen before (seen_before). It then goes from one observation to the next, and between
// two of them holds the keys that both show. That time is open only if they differ.
type evidence struct {
	// awaited is set before the observation, and open if it may by then have held other keys.
	awaited, open bool
	// assumed is set while its cached set rests on the assumption.
	assumed bool
	// next is when the observation is due.
	next int64
}

// awaitEvidence sets the anchors aside until they are next observed after now.
func (r *Resolver) awaitEvidence(now int64) {
	b := r.behaviour
	r.evidence.next = keyset.Never
	if b.ObservedAt <= max(b.Born, 0) || b.Validation == population.Off {
		return
	}
	r.evidence = evidence{awaited: true, next: b.ObservedAt}
	for _, seen := range slices.Backward(r.sightings()) {
		if seen.At > max(b.Born, now) {
			r.evidence.next = seen.At
		}
	}
	observed := r.observedKeys()
	stuck := observed&r.World.InitialSigners != 0 && observed&^(r.World.InitialSigners|r.World.OtherKey()) == 0
	if last, seen := r.seenBy(r.evidence.next - 1); seen {
		r.life.image, stuck = last, (last^observed)&^r.World.OtherKey() == 0
	}
	r.evidence.open = !stuck || b.State == population.Lost
	hasLearnt := observed&^(r.World.InitialSigners|r.World.OtherKey()) != 0
	r.automatic = r.automatic && hasLearnt && b.State != population.ReadOnly
	r.blame.missed = ^observed
}

// learnable hides from a resolver, until it is observed, the new keys that it is then seen to lack.
func (r *Resolver) learnable(set keyset.KeySet) keyset.KeySet {
	if r.evidence.awaited {
		set.Published &= r.observedKeys() | r.store.Trusted | set.Revoked
	}
	return set
}

// observeUnobserved shows a fetched set to the anchors that it has before they are observed.
func (r *Resolver) observeUnobserved(kind Event, now int64, got *reply) {
	set := &r.World.Sets[got.set]
	// Where it may have seen another reply than this one, it is not sure to learn from it.
	plain := got.disputed == 0 && !got.retried && !r.forwarding.rejecting &&
		(!r.forwarding.relaying || got.upstream == None)
	if r.automatic && plain {
		learnable := r.learnable(*set)
		r.observe(kind, &learnable, got.timely, now)
		r.store.Off = false // It may have had other anchors than those that were revoked.
	}
	r.evidence.assumed = r.evidence.open && !r.store.Verifies(set)
}

// sightings returns the observations before the last. They say nothing of anchors that follow RFC 5011.
func (r *Resolver) sightings() []population.Install {
	if r.tracksKeys() {
		return nil
	}
	return r.behaviour.SeenBefore
}

// seenBy returns the anchors of the latest of those observations up to a time, if there is one.
func (r *Resolver) seenBy(at int64) (anchors keyset.Keys, seen bool) {
	for _, s := range slices.Backward(r.sightings()) {
		if s.At <= at {
			return s.Anchors, true
		}
	}
	return 0, false
}

// observedKeys returns the keys that it is seen to trust at the observation that it awaits.
func (r *Resolver) observedKeys() keyset.Keys { return r.keysObservedAt(r.evidence.next) }

// keysObservedAt returns the keys that it is seen to trust at a time, which must be that of an observation or later.
func (r *Resolver) keysObservedAt(at int64) keyset.Keys {
	if at < r.behaviour.ObservedAt {
		anchors, _ := r.seenBy(at)
		return anchors
	}
	b := r.behaviour
	accepted, pending := b.Stored()
	switch {
	case accepted != 0 && r.tracksKeys(): // A program that has a state ignores its image.
		return accepted
	case accepted != 0: // Fixed anchors are the image's, and it was seen to have no others than these.
		return cmp.Or(accepted&(b.Anchors|b.ImageAt(b.ObservedAt-1)), r.World.OtherKey())
	case r.tracksKeys():
		return b.Anchors &^ pending
	}
	return b.Anchors
}

// seedUnobserved gives it the anchors that it starts from before the observation.
func (r *Resolver) seedUnobserved() {
	observed := r.observedKeys()
	anchors := observed & r.World.InitialSigners
	if r.schedules.install > 0 {
		anchors |= observed & r.life.image
	}
	if _, seen := r.seenBy(r.evidence.next - 1); seen {
		anchors = observed & r.life.image
	}
	if r.automatic && r.behaviour.HasLearned { // It began from its image, and may since have seen those keys revoked.
		anchors |= r.behaviour.Anchors & r.World.InitialSigners
	}
	r.store.Seed(r.profile, r.supported, anchors, false)
	r.store.Off = r.store.Off && !r.evidence.open
}

// observationClears reports whether a phase's last time of doubt ends with the resolver being seen to hold the signing
// key. Its verdict for that phase is then given from the observation on. The doubt still counts for the decision.
func (r *Resolver) observationClears(doubt, phase keyset.Span) bool {
	w, at := r.World, doubt.To
	observed := at == r.behaviour.ObservedAt ||
		slices.ContainsFunc(r.sightings(), func(s population.Install) bool { return s.At == at })
	return len(r.Upstreams) == 0 && observed && phase.Contains(at) &&
		signers(&w.Sets[w.SetAt(at)])&r.keysObservedAt(at) != 0
}

// adoptEvidence replaces the anchors by what was observed. Being looked at does not restart a resolver,
// so it keeps its cache, and its next probe is somewhere in its cycle.
func (r *Resolver) adoptEvidence(now int64) {
	if now < r.behaviour.ObservedAt {
		assumed := r.evidence.assumed
		r.awaitEvidence(now)
		r.seed()
		r.evidence.assumed = assumed && signers(&r.World.Sets[r.World.SetAt(now)])&r.life.image == 0
		return
	}
	r.evidence = evidence{next: keyset.Never}
	r.automatic = r.tracksKeys()
	r.takeObserved(now)
	set := &r.World.Sets[r.served(int(r.route.Home), now)]
	if r.automatic && !r.store.Off && r.life.on && !r.life.crashed {
		r.resumeProbes(now, set)
	}
}

// takeObserved gives the resolver the anchors of its last observation.
func (r *Resolver) takeObserved(now int64) {
	b, forecast := r.behaviour, r.store
	trusted := r.keysObservedAt(b.ObservedAt)
	accepted, _ := b.Stored()
	if !b.HasLearned || !r.automatic && (b.Observed || accepted != 0) {
		r.life.image = trusted
	}
	r.seed()
	if r.automatic && (r.life.born || b.HasLearned) {
		stored := trusted
		if accepted == 0 && r.life.born {
			stored = r.storable(&forecast, trusted, now)
		}
		r.store.Seed(r.profile, r.supported, trusted, b.AnchorsAsDS)
		r.store.ResumeWith(stored, &forecast)
		r.holdLearned()
	}
	r.life.frozen = nil
	r.freezeIfReadOnly(now)
	if r.life.born && b.Observed {
		r.blame.missed, r.blame.forgotten = 0, 0
		r.miss(r.World.publishedAt(now))
	}
}

// storable returns the keys that the resolver can have stored, where only its image is observed. A date on that does
// not store a key that was shipped early: it must have been published at the first start, or been learned since.
func (r *Resolver) storable(forecast *rfc5011.Store, image keyset.Keys, now int64) keyset.Keys {
	w, first := r.World, r.behaviour.Born
	signing := signers(&w.Sets[w.SetAt(now)]) & w.publishedAt(now)
	if signing&image == 0 { // It has had no set to make a state from.
		return image
	}
	if r.behaviour.State == population.Lost {
		first = r.started
	}
	if first == keyset.Always {
		first = min(now, -1)
	}
	if !forecast.Seeded() {
		signing |= forecast.Stored()
	}
	return signing | w.publishedAt(first)
}

// holdLearned starts the hold-downs that were seen to be running.
func (r *Resolver) holdLearned() {
	for _, learned := range r.behaviour.Learned {
		if learned.PendingSince != keyset.Always {
			firstSeen := &r.World.Sets[r.World.SetAt(min(learned.PendingSince, r.behaviour.ObservedAt-1))]
			r.store.Hold(learned.Key, firstSeen, r.clock.elapsed(learned.PendingSince))
		}
	}
}

func (r *Resolver) resumeProbes(now int64, set *keyset.KeySet) {
	usual := r.probeInterval(r.probedTTL(set.TTL), keyset.Never)
	r.scheduleProbe(now, interval{1 + r.key.For(purposeAge).Below(now, usual), usual}, false)
}
