package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// Standing is why a resolver is not serving its users, as its Account has it.
type Standing struct {
	Cause verdict.Cause
	// risks holds what the caches may do to the resolver. In a doubt, an empty set stands for anything.
	risks verdict.CauseSet
	// byCaches is why they give it no key set while its daemon is down, and noDenials why they give it no denial.
	byCaches, noDenials verdict.Cause
	// unlearned holds why it fails for want of a key that it or a cache was to learn.
	unlearned verdict.CauseSet
	supply    supply
	dataSites uint64
	// While hidesAnchors, anchors holds the keys that the resolver is known to trust. It may have others if open is
	// set, and does not validate if off is. clockUnset is set while a failing resolver waits for its clock to be set.
	open, off, clockUnset bool
	anchors               keyset.Keys
	grounds               grounds
}

var (
	cacheFaults  = verdict.SetOf(verdict.UpstreamDown, verdict.UpstreamFailing)
	serverFaults = cacheFaults | verdict.SetOf(verdict.RootOutage, verdict.SignatureExpired, verdict.BadSignatures)
	// unknownAnchors is what may come of anchors that nobody knows.
	unknownAnchors = verdict.AnyFailure | verdict.SetOf(verdict.Opaque)
)

// Standing returns the resolver's after its last event.
func (r *Resolver) Standing() Standing {
	s := Standing{Cause: r.failure(), supply: r.forwarding.supply}
	if !s.Cause.IsFailure() {
		if s.Cause != verdict.NoCause && r.whyInDoubt().hasKnownRisks() {
			s.risks = r.risks()
		}
		return s
	}
	s.risks, s.clockUnset = r.risks(), r.life.clockSetAt != keyset.Never
	s.dataSites = r.dataSites()
	if !r.behaviour.ForwardFirst {
		s.byCaches, s.noDenials = r.forwarding.awaiting, r.forwarding.noDenials
	}
	s.unlearned = r.unlearnedBehind(s.Cause)
	if s.hidesAnchors() {
		s.grounds, s.anchors = r.grounds(), r.sureAnchors()
		s.off, s.open = r.store.Off, r.evidence.open || s.anchors != r.store.Trusted
	}
	return s
}

// risks returns the causes of which a resolver's servers may fail it, although they seem to serve it.
func (r *Resolver) risks() (risks verdict.CauseSet) {
	f := &r.forwarding
	depends := !r.behaviour.ForwardFirst || r.profile.FallsBackAfter > 0
	if (f.mayMiss || f.doubt == SlowCache) && depends && !r.life.crashed {
		risks = cacheFaults | verdict.SetOf(r.doubtCause())
	}
	offered := f.causes()
	if f.above.MayMixZSKs && !r.store.Off {
		offered |= verdict.SetOf(verdict.StaleZSK)
	}
	if r.mayKeepBadSet() {
		offered |= verdict.SetOf(verdict.BadSignatures)
	}
	if r.mayWaitForTCP() {
		offered |= verdict.SetOf(verdict.RootOutage)
	}
	if bogus := offered &^ cacheFaults &^ verdict.SetOf(verdict.RootOutage); bogus != 0 &&
		r.behaviour.Validation != population.Enforcing {
		offered = offered&^bogus | verdict.SetOf(verdict.ValidationOff)
	}
	return risks | offered
}
