package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Standing is why a resolver is not serving its users, as its Account has it.
type Standing struct {
	Cause verdict.Cause
	// mayBeUnserved is set if its own failure hides a doubt about its caches.
	mayBeUnserved bool
	// While its servers fail it, anchors holds the keys that it is known to trust. It may have others if open is set,
	// and does not validate if off is.
	open, off bool
	anchors   keyset.Keys
}

// Standing returns the resolver's after its last event.
func (r *Resolver) Standing() Standing {
	s, f := Standing{Cause: r.failure()}, &r.forwarding
	depends := !r.behaviour.ForwardFirst || r.profile.FallsBackAfter > 0
	s.mayBeUnserved = (f.mayMiss || f.doubt == SlowCache) && depends && !r.life.crashed && s.Cause.IsFailure()
	if s.blamesServers() {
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

// ownCause returns why a resolver that its servers fail would fail all the same if they gave it a sound set with some
// keys, or Opaque if that is open. An Account asks when the State has moved on, so this reads none of that.
func (r *Resolver) ownCause(s Standing, set *keyset.KeySet) verdict.Cause {
	b, wanted := r.behaviour, signers(set)
	var cause verdict.Cause
	switch {
	case s.off:
		return verdict.ValidationOff
	case !b.TCP && set.Bytes > b.EDNS:
		cause = verdict.ResponseTooLarge
	case !b.TCP && !b.Fragments && set.Bytes > keyset.UnfragmentedBytes:
		cause = verdict.FragmentsLost
	case r.rejectsAllSets():
		cause = verdict.ClockError
	case wanted == 0 || wanted&s.anchors != 0:
		return verdict.NoCause
	case wanted&r.supported == 0:
		cause = verdict.UnsupportedAlgorithm
	case s.open || b.RepairAfter > 0: // Its owner would have stepped in.
		return verdict.Opaque
	case !r.tracksKeys():
		cause = verdict.StaleAnchor
	default:
		cause = [...]verdict.Cause{
			population.Kept: verdict.MissedSightings, population.Lost: verdict.LostState,
			population.ReadOnly: verdict.ReadOnlyState,
		}[b.State]
	}
	if b.Validation == population.Permissive {
		return verdict.ValidationOff
	}
	return cause
}

func (r *Resolver) rejectsAllSets() bool {
	if r.clock.offset == 0 || r.behaviour.ClockSetAfter > 0 {
		return false
	}
	sometimes, _ := r.keepsTime(&r.World.Sets[0])
	return !sometimes
}
