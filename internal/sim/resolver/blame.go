package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// blame is what a resolver's past says about why it lacks a key.
type blame struct {
	// forgotten holds the keys that a restart erased, and missed those published while it could not see them.
	// It has trusted none of them since.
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

// miss leaves out the keys of which that would never be asked, so that more resolvers have the same State.
func (r *Resolver) miss(keys keyset.Keys) {
	if r.mayTrackKeys() {
		r.blame.missed |= keys &^ (r.store.Trusted | r.store.Revoked | r.blame.forgotten)
	}
}

// grounds is all that whyUntrusted reads of a State.
type grounds struct {
	blame
	// held has the keys that it has ever been given or trusted, and frozen is set while it cannot store any.
	held   keyset.Keys
	frozen bool
}

func (r *Resolver) grounds() grounds {
	return grounds{r.blame, r.store.Trusted | r.store.Revoked | r.life.image, r.life.frozen != nil}
}

// blameUntrusted returns why the resolver trusts none of a set's signers.
func (r *Resolver) blameUntrusted(set int32) verdict.Cause {
	r.blame.untrusted = r.whyUntrusted(r.grounds(), set)
	return r.blame.untrusted
}

func (r *Resolver) whyUntrusted(g grounds, set int32) verdict.Cause {
	if g.untrusted != verdict.NoCause {
		return g.untrusted
	}
	w := r.World
	at := w.LeftBehindIn(g.held, set)
	cause := r.diagnose(g, root.SignersOf(w.Eras[at]), at, w.Eras[at].From)
	if at == 0 && cause != verdict.UnsupportedAlgorithm && cause != verdict.ClockError {
		return verdict.StaleAnchor
	}
	return cause
}

// diagnose returns why the resolver trusts none of the wanted keys, which an era publishes, by the given time.
func (r *Resolver) diagnose(g grounds, wanted keyset.Keys, era int, by int64) verdict.Cause {
	w := r.World
	wanted &= r.supported
	switch {
	case wanted == 0:
		return verdict.UnsupportedAlgorithm
	case !r.tracksKeys():
		return verdict.StaleAnchor
	case g.setBack&wanted != 0:
		return verdict.ClockError
	}
	switch published := w.PublishedSince(wanted, era); {
	case by-published < r.profile.HoldDown(w.Sets[w.SetAt(published)].TTL):
		return verdict.ShortOverlap
	case g.forgotten&wanted != 0 && r.behaviour.State == population.ReadOnly,
		g.frozen && (r.profile.LearnsOnlyWhatItWrites || r.profile.WritesOnceVerified):
		return verdict.ReadOnlyState
	case g.forgotten&wanted != 0:
		return verdict.LostState
	case r.bornAfter(published):
		return verdict.LateStart
	case g.missed&wanted != 0:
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
	if r.behaviour.Born > keyset.Always {
		r.particular()
	}
	return r.behaviour.Born > moment
}
