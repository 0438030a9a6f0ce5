package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// A pause is a time with validation off. The daemon then has no anchors, but its stored state stays on the disk
// (after_pause). Only mends read or change a pause, so it is no part of the State.
type pause struct {
	// since is keyset.Always if the resolver has never run with validation on.
	since int64
	// stored is nil unless there is a state. It is replaced, never changed.
	stored *rfc5011.Store
	unsure unsure
	// setBack is set if a mend has set its clock back since it last read that state.
	setBack bool
}

// beginPause sets the stored state aside, before validation goes off.
func (r *Resolver) beginPause(now int64) {
	r.pause = pause{since: keyset.Always}
	if !r.life.born {
		return
	}
	r.pause.since = now
	if !r.tracksKeys() {
		return
	}
	if r.behaviour.State == population.Lost {
		r.blame.forgotten |= (r.store.Trusted | r.store.Pending) &^ r.life.image
		return
	}
	r.pause = pause{since: now, stored: r.life.frozen, unsure: r.evidence.unsure, setBack: r.life.setBack}
	if r.life.frozen == nil {
		r.pause.stored = new(r.store)
	}
}

// endPause gives the resolver the anchors that it finds once validation is on again: the state that it left, or one
// that was observed since, with the keys that were installed or added after that.
func (r *Resolver) endPause(now int64) {
	p := r.pause
	r.pause = pause{since: keyset.Always}
	rule, image := r.profile.AfterPause, r.store.Trusted
	if !r.ranWritableSince(p.since) {
		rule = profile.KeepsState
	}
	if p.stored != nil && rule == profile.ForgetsState {
		r.blame.forgotten |= (p.stored.Trusted | p.stored.Pending) &^ r.life.image
		p.stored = nil
	}
	if p.stored != nil {
		r.store, r.evidence.unsure = *p.stored, p.unsure
		r.life.setBack = r.life.setBack || p.setBack
		r.missKeys(now)
	}
	doubted := rule == profile.MayForgetState
	if look := r.lastLook(); look != noLook && p.hides(r.behaviour.Observation(look), now) {
		r.takeObserved(now)
		r.repeatChanges(r.behaviour.Observation(look).At)
		image = r.life.image
		doubted = rule != profile.KeepsState // The file may have been copied before the daemon had emptied it.
	} else if p.stored != nil {
		r.repeatChanges(p.since)
	}
	if r.tracksKeys() && doubted {
		r.assumeTheWorse(image, now)
	}
}

// ranWritableSince reports whether the daemon has run on a writable disk in the pause that is ending. Otherwise it
// cannot have discarded its state.
func (r *Resolver) ranWritableSince(since int64) bool {
	for i, m := range r.mends[:r.life.mends] {
		to := r.mends[i+1].At
		if m.Then.TurnsReadOnly() {
			to = min(to, m.Then.ReadOnlyFrom)
		}
		if off, until := keyset.Within(r.behaviour.Outages, m.At); since <= m.At && m.At < to && (!off || until < to) {
			return true
		}
	}
	return since == keyset.Always
}

// assumeTheWorse is for a state that may have been forgotten. From the image of its next start, the resolver would have
// the other keys again at the first set that verifies, and would fail if none does.
func (r *Resolver) assumeTheWorse(image keyset.Keys, now int64) {
	if off, until := keyset.Within(r.behaviour.Outages, now); off {
		image &= r.behaviour.ImageAt(image, until)
	}
	learned := (r.store.Trusted | r.store.Pending) &^ image
	if u := &r.evidence.unsure; root.SignersOf(r.World.SignedAt(now))&image != 0 {
		u.ended |= learned
		u.opaque = u.keys() != 0
	} else if learned != 0 {
		r.store.Seed(r.profile, r.supported, cmp.Or(r.store.Stored()&^learned, r.World.OtherKey()), false)
		r.store.Resume()
		r.blame.forgotten |= learned
	}
}

// hides reports whether an observation fell into a pause that ends now. A state without a date is that of the start.
func (p *pause) hides(o population.Observation, now int64) bool {
	return o.ShowsKeysBy(now) &&
		(p.since == keyset.Always || o.Observed && o.At > p.since || !o.Observed && p.since < 0)
}

// repeatChanges applies the installs and the added keys of a pause again, in order, from a second on.
func (r *Resolver) repeatChanges(from int64) {
	installs := r.behaviour.Installs[:r.schedules.install]
	for _, m := range r.mends[:r.life.mends+1] { // The last of them ends the pause.
		for ; len(installs) > 0 && installs[0].At <= m.At; installs = installs[1:] {
			if installs[0].At >= from {
				r.install(installs[0])
			}
		}
		if m.At >= from {
			r.addKeys(m.Keys)
		}
	}
}
