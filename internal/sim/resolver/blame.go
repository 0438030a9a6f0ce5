package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// blame is what a resolver's past says about why it lacks a key.
type blame struct {
	// forgotten holds the keys that a restart erased, and missed those published while it could not see them,
	// and not trusted since.
	forgotten, missed keyset.Keys
	// setBack holds the keys that it ceased to trust because it started with its clock behind.
	setBack keyset.Keys
	// untrusted is the cause found when it last ceased to trust the signers. It stands until it does again.
	untrusted verdict.Cause
}

// missKeys notes that it cannot see the keys that are published now.
func (r *Resolver) missKeys(now int64) {
	if r.mayTrackKeys() {
		r.miss(r.World.Sets[r.served(int(r.route.Home), now)].Published)
	}
}

func (r *Resolver) miss(keys keyset.Keys) {
	if r.mayTrackKeys() {
		r.blame.missed |= keys &^ r.store.Trusted
	}
}

// blameUntrusted returns why the resolver trusts none of a set's signers.
func (r *Resolver) blameUntrusted(set int32) verdict.Cause {
	if r.blame.untrusted == verdict.NoCause {
		// Go back to the step that left it behind.
		w, held := r.World, r.store.Trusted|r.store.Revoked|r.life.image
		at := int(w.eraOf[set])
		for at > 0 && signers(w.eras[at-1])&held == 0 {
			at--
		}
		for signers(w.eras[at]) == 0 {
			at++
		}
		r.blame.untrusted = r.diagnose(signers(w.eras[at]), at, w.eras[at].From)
		if at == 0 && r.blame.untrusted != verdict.UnsupportedAlgorithm && r.blame.untrusted != verdict.ClockError {
			r.blame.untrusted = verdict.StaleAnchor
		}
	}
	return r.blame.untrusted
}

func signers(set *keyset.KeySet) keyset.Keys { return (set.Signers | set.BadSigners) &^ set.Revoked }

// diagnose returns why the resolver trusts none of the wanted keys, which an era publishes, by the given time.
func (r *Resolver) diagnose(wanted keyset.Keys, era int, by int64) verdict.Cause {
	w := r.World
	wanted &= r.supported
	switch {
	case wanted == 0:
		return verdict.UnsupportedAlgorithm
	case !r.tracksKeys():
		return verdict.StaleAnchor
	case r.blame.setBack&wanted != 0:
		return verdict.ClockError
	}
	switch published := w.publishedSince(wanted, era); {
	case by-published < r.profile.HoldDown(w.Sets[w.SetAt(max(published, -1))].TTL):
		return verdict.ShortOverlap
	case r.blame.forgotten&wanted != 0 && r.behaviour.State == population.ReadOnly,
		r.life.frozen != nil && (r.profile.LearnsOnlyWhatItWrites || r.profile.WritesOnceVerified):
		return verdict.ReadOnlyState
	case r.blame.forgotten&wanted != 0:
		return verdict.LostState
	case r.bornAfter(published):
		return verdict.LateStart
	case r.blame.missed&wanted != 0:
		return verdict.MissedSightings
	case r.startsAhead():
		return verdict.ClockError
	}
	return verdict.ShortOverlap
}

// startsAhead reports whether its clock is ahead for a while after each start, which puts its hold-downs off.
func (r *Resolver) startsAhead() bool {
	if r.behaviour.ClockSetAfter == 0 {
		return false
	}
	r.particular()
	return r.clock.offset > 0
}

func (r *Resolver) bornAfter(moment int64) bool {
	r.particular()
	return r.behaviour.Born > moment
}

// publishedSince returns since when one of the keys has been in the set without a break, as of an era.
func (w *World) publishedSince(keys keyset.Keys, era int) int64 {
	for ; era > 0; era-- {
		keys &= w.eras[era-1].Published
		if keys == 0 {
			return w.eras[era].From
		}
	}
	since := w.eras[0].From
	for i := range w.Keys {
		if keys&(1<<i) != 0 {
			since = min(since, w.Keys[i].PublishedSince)
		}
	}
	return since
}
