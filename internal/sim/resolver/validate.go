package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// validate shows a reply to the anchors, and returns why it cannot be used, if it cannot.
func (r *Resolver) validate(kind Event, now int64, got *reply) verdict.Cause {
	r.weighOldKeys(got, now)
	if got.set == root.NoSet {
		r.missKeys(now)
		return got.trouble
	}
	set := &r.World.Sets[got.set]
	r.miss(got.disputed)
	r.cache.scrubbed = r.scrubs(set)
	r.cache.mayHaveHung = r.mayHang(func(bytes int) bool { return r.atLeast(Bytes, set, now, int64(bytes)+1) })
	anchors := r.sureAnchors()
	var postponed keyset.Keys
	if kind == Probe && got.upstream != None && r.profile.UnverifiedResetsTimers &&
		r.forwarding.firstReplies { // Any probe may get the unsound set, which restarts a hold-down.
		r.observe(kind, set, false, now)
		postponed = r.Consulted.Postponed
	}
	switch {
	case r.evidence.awaited:
		r.observeUnobserved(kind, now, got)
	case r.forwarding.relaying && got.upstream != None: // It has the set only to hand it on.
	case kind == Probe && r.profile.KeepsFirstReply && r.forwarding.rejecting && r.usable(got):
		r.observe(kind, set, false, now) // Its anchors saw only the cache's reply, which did not verify.
	case kind == Probe && r.profile.KeepsFirstReply && got.retried:
		first := &r.World.Sets[got.rejected]
		r.observe(kind, first, r.timely(first, now), now)
	case got.disputed&set.Published != 0: // A hold-down is sure to run only while every server has the key.
		common := *set
		common.Published &^= r.notSureToSee(got.disputed, set)
		r.observe(kind, &common, got.timely, now)
	default:
		r.observe(kind, set, got.timely, now)
	}
	r.Consulted.Postponed |= postponed
	if r.sureAnchors() != anchors {
		r.weighOffers(now)
	}
	e := &r.evidence
	e.assumed = e.awaited && e.assumed || got.timely && r.mayHaveSigner(set) && root.SignersOf(set)&r.sureAnchors() == 0
	switch {
	case r.store.Off: // RFC 5011 section 5
		r.Timers.Fetch[Probe] = Fetch{Due: keyset.Never}
	case root.IsUnsound(set):
		return verdict.BadSignatures
	case !got.timely && !r.atLeast(Expiration, set, now, -r.clock.late):
		return verdict.SignatureExpired
	case !got.timely:
		r.miss(set.Published)
		return verdict.ClockError
	case r.profile.MostAnchors > 0 && bits.OnesCount32(uint32(r.store.Trusted)) > r.profile.MostAnchors:
		return verdict.TooManyAnchors
	case !r.verifies(set):
		return r.blameUntrusted(got.set)
	case r.lacksAlgorithm(r.store.Trusted, set):
		return verdict.UnsupportedAlgorithm
	}
	r.blame.untrusted = verdict.NoCause
	r.blame.missed &^= r.sureAnchors()
	r.blame.forgotten &^= r.sureAnchors()
	return verdict.NoCause
}

// scrubs reports whether the program drops some of a set's RRSIGs. Which, depends on their order (most_signatures).
func (r *Resolver) scrubs(set *keyset.KeySet) bool {
	room := r.profile.MostSignatures - bits.OnesCount32(uint32(set.Signers))
	if r.profile.MostSignatures == 0 || room >= len(r.World.Cosigning) {
		return false
	}
	r.thisSet()
	for _, span := range r.World.Cosigning {
		if span.Contains(set.From) {
			room--
		}
	}
	return room < 0
}

// notSureToSee returns the disputed keys that its anchors take a set to lack. A signer that it has stored does not go
// missing so, unless this is the set from which it makes its state.
func (r *Resolver) notSureToSee(disputed keyset.Keys, set *keyset.KeySet) keyset.Keys {
	if r.store.Seeded() {
		return disputed
	}
	return disputed &^ (set.Signers & r.store.Stored())
}

// verifies reports whether one of its anchors signs a set (RFC 4035 section 5), or may before they are observed.
func (r *Resolver) verifies(set *keyset.KeySet) bool {
	return r.mayHaveSigner(set) || r.evidence.open && set.Signers&^set.Revoked&r.supported != 0
}

func (r *Resolver) mayHaveSigner(set *keyset.KeySet) bool {
	return r.store.Verifies(set) || set.Signers&^set.Revoked&r.evidence.unsure.leapt != 0
}

// lacksAlgorithm reports whether the program insists on the algorithm of one of some anchors, and none of them signs a
// set with that (needs_every_algorithm).
func (r *Resolver) lacksAlgorithm(anchors keyset.Keys, set *keyset.KeySet) bool {
	w := r.World
	return r.profile.NeedsEveryAlgorithm && w.AlgorithmsOf(anchors) != w.AlgorithmsOf(anchors&root.SignersOf(set))
}

// observe applies RFC 5011 section 4 to a fetched set (client_fetches_are_seen, learns_only_what_it_writes).
func (r *Resolver) observe(kind Event, set *keyset.KeySet, timely bool, now int64) {
	switch {
	case !r.tracksKeys():
		if timely {
			r.store.DropRevoked(set)
		}
	case kind == Probe || r.profile.ClientFetchesAreSeen:
		if r.life.frozen != nil && r.writes(set, timely) {
			r.writeState(now)
		}
		if r.life.frozen != nil && r.profile.LearnsOnlyWhatItWrites {
			known := *set
			known.Published &= r.store.Trusted | r.store.Pending
			set = &known
		}
		before := r.store
		r.Consulted.Postponed = r.store.Observe(set, timely, r.clock.elapsed(now))
		r.weighSighting(set, timely, &before.States, now)
		r.watchRace(&before, now)
		r.watchLeeway(r.store.Pending&^before.Pending|r.Consulted.Postponed, now)
		if r.clock.jump < 0 && r.Consulted.Postponed != 0 {
			// Whether a probe gets any reply with such a clock is open, so it is not taken to shorten a hold-down.
			r.store.KeepLater(r.Consulted.Postponed, &before)
		}
		if r.Consulted.Postponed != 0 && r.profile.AddHoldDown == 0 {
			r.unrepeatable() // The deadline has moved to this very second, so watchHoldDowns finds none ahead.
		}
		r.watchHoldDowns(now)
	}
}
