package resolver

import (
	"cmp"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Standing is why a resolver is not serving its users, as its Account has it.
type Standing struct {
	Cause verdict.Cause
	// mayBeUnserved is set if its own failure hides a doubt about its caches.
	mayBeUnserved bool
	supply        supply
	// While its servers fail it, anchors holds the keys that it is known to trust. It may have others if open is set,
	// does not validate if off is, and is waiting for its clock to be set if clockUnset is.
	open, off, clockUnset bool
	anchors               keyset.Keys
	grounds               grounds
}

// Standing returns the resolver's after its last event.
func (r *Resolver) Standing() Standing {
	s, f := Standing{Cause: r.failure()}, &r.forwarding
	depends := !r.behaviour.ForwardFirst || r.profile.FallsBackAfter > 0
	s.mayBeUnserved = (f.mayMiss || f.doubt == SlowCache) && depends && !r.life.crashed && s.Cause.IsFailure()
	s.supply = f.supply
	if s.blamesServers() {
		s.grounds, s.clockUnset = r.grounds(), r.life.clockSetAt != keyset.Never
		s.anchors, s.off = r.sureAnchors(), r.store.Off
		s.open = r.evidence.open || s.anchors != r.store.Trusted
	}
	return s
}

func (s Standing) blamesServers() bool {
	switch s.Cause { //nolint:exhaustive // All others lie with the resolver, or leave its own cause standing.
	case verdict.UpstreamDown, verdict.UpstreamFailing, verdict.RootOutage, verdict.SignatureExpired,
		verdict.BadSignatures:
		return true
	}
	return false
}

// hides returns the part of a lapse that may lie behind its cause. One fault of its own stands for all others of its
// own, and caches can do no more to one that is cut off or in doubt.
func (s Standing) hides(lapse verdict.Lapse) verdict.Lapse {
	if !s.blamesServers() {
		lapse.Own = verdict.NoCause
	}
	if s.Cause == verdict.UpstreamDown || s.Cause == verdict.UpstreamFailing || s.Cause == verdict.Opaque {
		lapse.Caches = verdict.NoCause
	}
	return lapse
}

// ownCause returns why a resolver that its servers fail would fail all the same if they gave it a sound set, or Opaque
// if that is open, and until when that holds. An Account asks when the State has moved on, so this reads none of that.
func (r *Resolver) ownCause(s Standing, now int64) (cause verdict.Cause, until int64) {
	b, w := r.behaviour, r.World
	set := w.SetAt(now)
	byClock, until := r.clockCause(s, now)
	if set+1 < len(w.Sets) {
		until = min(until, w.Sets[set+1].From)
	}
	switch bytes := w.Sets[set].Bytes; {
	case r.allLostPPB == draw.Billion:
		return verdict.PacketLoss, until
	case s.off:
		return verdict.ValidationOff, until
	case !b.TCP && bytes > b.EDNS:
		cause = verdict.ResponseTooLarge
	case !b.TCP && !b.Fragments && bytes > keyset.UnfragmentedBytes:
		cause = verdict.FragmentsLost
	case byClock == verdict.ClockError:
		cause = byClock
	default:
		cause = cmp.Or(r.anchorsCause(s, set), byClock)
	}
	switch {
	case cause == verdict.NoCause && r.allLostPPB > draw.Billion/2: // Most of its fetches would be lost.
		cause = verdict.Opaque
	case cause.IsFailure() && b.Validation == population.Permissive:
		cause = verdict.ValidationOff
	}
	return cause, until
}

// anchorsCause is what its anchors add to ownCause.
func (r *Resolver) anchorsCause(s Standing, set int) verdict.Cause {
	switch wanted := signers(&r.World.Sets[set]); {
	case wanted == 0 || wanted&s.anchors != 0:
		return verdict.NoCause
	case wanted&r.supported == 0:
		return verdict.UnsupportedAlgorithm
	case s.open || r.behaviour.RepairAfter > 0: // Its owner would have stepped in.
		return verdict.Opaque
	}
	return r.whyUntrusted(s.grounds, int32(set))
}

// clockCause is what its clock adds to ownCause, apart from its lapses. It fails while every set that it could get is
// too new or too old for it, and may fail while a cache could still have one that is too old.
func (r *Resolver) clockCause(s Standing, now int64) (cause verdict.Cause, until int64) {
	w, c := r.World, r.clock
	if r.behaviour.ClockSetAfter > 0 && !s.clockUnset {
		c.offset = 0
	}
	if c.offset == 0 && c.driftPPB == 0 || s.clockUnset && r.profile.WaitsForClock {
		return verdict.NoCause, keyset.Never
	}
	first := w.oldestHeld(now)
	until = w.goneBy(first)
	before := func(moment int64) bool {
		if now < moment {
			until = min(until, moment)
		}
		return now < moment
	}
	// A set that has really expired is the signer's fault, unless the clock would have rejected it from the first.
	tooOld := func(set *keyset.KeySet) bool {
		ends := c.accepts(set).To
		return !before(ends) && (ends <= set.From || before(set.Expiration+c.late+1))
	}
	switch oldest := &w.Sets[first]; {
	case before(c.accepts(oldest).From), tooOld(&w.Sets[w.SetAt(now)]):
		cause = verdict.ClockError
	case len(r.Upstreams) > 0 && tooOld(oldest):
		cause = verdict.Opaque
	}
	return cause, until
}
