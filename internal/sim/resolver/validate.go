package resolver

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// validate shows a reply to the anchors, and returns why it cannot be used, if it cannot.
func (r *Resolver) validate(kind Event, now int64, got *reply) verdict.Cause {
	if got.set == NoSet {
		r.missKeys(now)
		return got.trouble
	}
	set := &r.World.Sets[got.set]
	r.observe(kind, set, got.timely, now)
	switch {
	case r.store.Off: // RFC 5011 section 5
		r.Timers.Fetch[Probe] = Fetch{Due: keyset.Never}
	case set.BadSigners != 0:
		return verdict.BadSignatures
	case !got.timely && !r.atLeast(Expiration, set, now, -r.clock.late):
		return verdict.SignatureExpired
	case !got.timely:
		r.blame.missed |= set.Published &^ r.store.Trusted
		return verdict.ClockError
	case !r.store.Verifies(set):
		return r.blameUntrusted(got.set)
	}
	r.blame.untrusted = verdict.NoCause
	return verdict.NoCause
}

// observe applies RFC 5011 section 4 to a fetched set (client_fetches_are_seen, learns_only_what_it_writes).
func (r *Resolver) observe(kind Event, set *keyset.KeySet, timely bool, now int64) {
	switch {
	case !r.automatic:
		if timely {
			r.store.DropRevoked(set)
		}
	case kind == Probe || r.profile.ClientFetchesAreSeen:
		r.writeState(now)
		if r.life.frozen != nil && r.profile.LearnsOnlyWhatItWrites {
			known := *set
			known.Published &= r.store.Trusted | r.store.Pending
			set = &known
		}
		r.store.Observe(set, timely, r.clock.elapsed(now))
		r.watchHoldDowns(now)
	}
}

// watchHoldDowns says that the anchors may respond differently once one of their timers has run out.
func (r *Resolver) watchHoldDowns(now int64) {
	if deadline := r.store.NextDeadline(r.clock.elapsed(now)); deadline != keyset.Never {
		r.changesAt(r.clock.timeOf(deadline) - clockRounding)
	}
}
