package resolver

import (
	"math/bits"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A fetch stops at the first thing that goes wrong, and that is the cause in the record. Limits may except that cause,
// so each failure also lists the others that it hides.

// Standing is why a resolver is not serving its users, as its Account has it.
type Standing struct {
	Cause verdict.Cause
	// risks holds what the caches may do to the resolver. In a doubt, an empty set stands for anything.
	risks verdict.CauseSet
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
		if s.Cause != verdict.NoCause && r.whyInDoubt() == BadOffer {
			s.risks = r.cacheRisks()
		}
		return s
	}
	s.risks, s.clockUnset = r.cacheRisks(), r.life.clockSetAt != keyset.Never
	s.dataSites = r.dataSites()
	s.unlearned = r.unlearnedBehind(s.Cause)
	if s.hidesAnchors() {
		s.grounds, s.anchors = r.grounds(), r.sureAnchors()
		s.off, s.open = r.store.Off, r.evidence.open || s.anchors != r.store.Trusted
	}
	return s
}

// cacheRisks returns the causes of which a resolver's caches may fail it, although they seem to serve it.
func (r *Resolver) cacheRisks() (risks verdict.CauseSet) {
	f := &r.forwarding
	depends := !r.behaviour.ForwardFirst || r.profile.FallsBackAfter > 0
	if (f.mayMiss || f.doubt == SlowCache) && depends && !r.life.crashed {
		risks = cacheFaults | verdict.SetOf(r.doubtCause())
	}
	offered := f.causes()
	if bogus := offered &^ cacheFaults &^ verdict.SetOf(verdict.RootOutage); bogus != 0 &&
		r.behaviour.Validation != population.Enforcing {
		offered = offered&^bogus | verdict.SetOf(verdict.ValidationOff)
	}
	return risks | offered
}

// hidesAnchors reports whether a failure's cause says nothing about the trust anchors.
func (s Standing) hidesAnchors() bool { return !s.Cause.LacksKey() && s.Cause != verdict.ValidationOff }

// addHiddenCauses completes a part of a failure that has lasted since some second, and ends it where those causes may
// change. An Account asks when the State has moved on, so nothing here reads the State.
func (r *Resolver) addHiddenCauses(f *verdict.Failure, s Standing, since int64) {
	b, w := r.behaviour, r.World
	if s.Cause == verdict.ValidationOff { // No key set can fail a resolver that answers unvalidated.
		return
	}
	switch {
	case r.allLostPPB == draw.Billion:
		f.Also |= verdict.SetOf(verdict.PacketLoss)
	case r.allLostPPB > draw.Billion/2: // Most fetches would be lost.
		f.Maybe |= verdict.SetOf(verdict.PacketLoss)
	}
	if s.off {
		f.Also |= verdict.SetOf(verdict.ValidationOff)
		return
	}
	set := w.SetAt(f.From)
	if set+1 < len(w.Sets) {
		f.To = min(f.To, w.Sets[set+1].From)
	}
	own := verdict.Failure{Span: f.Span, Also: verdict.SetOf(r.pathCause(w.Sets[set].Bytes))}
	r.addClockCause(&own, s)
	r.addZoneCauses(&own, s, set)
	r.addDataCauses(&own, s)
	if s.hidesAnchors() {
		r.addAnchorsCause(&own, s, int32(set), since)
	}
	if b.Validation == population.Permissive && own.Also != 0 {
		own.Also = verdict.SetOf(verdict.ValidationOff)
	}
	f.To = own.To
	f.Also, f.Maybe = f.Also|own.Also, f.Maybe|own.Maybe
}

// pathCause returns why the resolver's own path lets no reply of some size through, or NoCause.
func (r *Resolver) pathCause(bytes int) verdict.Cause {
	if len(r.Upstreams) > 0 {
		return r.blocked(r.carry(r.cacheOf(new(reply)), ofSize(bytes)))
	}
	return r.blocked(r.carryFromRoot(ofSize(bytes)))
}

// addZoneCauses adds what is wrong with the signer's newest set, which a cached one may outlast.
func (r *Resolver) addZoneCauses(f *verdict.Failure, s Standing, newest int) {
	w, set := r.World, &r.World.Sets[newest]
	switch expires := set.Expiration + r.clock.late + 1; {
	case isUnsound(set):
		addCause(f, verdict.BadSignatures, keyset.Span{From: w.lastSoundCopy(newest), To: keyset.Never})
	case expires > f.From:
		f.To = min(f.To, expires)
	case s.clockUnset:
		f.Maybe |= verdict.SetOf(verdict.SignatureExpired)
	default:
		addCause(f, verdict.SignatureExpired, keyset.Span{From: r.clock.accepts(set).To, To: keyset.Never})
	}
}

// addCause adds one that is sure within a span, and otherwise only possible.
func addCause(f *verdict.Failure, cause verdict.Cause, sure keyset.Span) {
	within, until := keyset.Within([]keyset.Span{sure}, f.From)
	f.To = min(f.To, until)
	if within {
		f.Also |= verdict.SetOf(cause)
	} else {
		f.Maybe |= verdict.SetOf(cause)
	}
}

// lastSoundCopy returns when no cache has any set left from before the era of an unsound one.
func (w *World) lastSoundCopy(set int) int64 {
	if era := w.eraOf[set]; era > 0 {
		return w.eraGone[era-1] + w.Sets[w.firstOfEra[era]-1].TTL
	}
	return keyset.Always
}

// addAnchorsCause adds why none of the trust anchors would verify a set.
func (r *Resolver) addAnchorsCause(f *verdict.Failure, s Standing, set int32, since int64) {
	switch wanted := signers(&r.World.Sets[set]); {
	case r.profile.MostAnchors > 0 && bits.OnesCount32(uint32(s.anchors)) > r.profile.MostAnchors:
		f.Also |= verdict.SetOf(verdict.TooManyAnchors)
	case wanted == 0 || wanted&s.anchors != 0:
	case wanted&r.supported == 0:
		f.Also |= verdict.SetOf(verdict.UnsupportedAlgorithm)
	case s.open:
		f.Maybe |= unknownAnchors
	case s.grounds.untrusted == verdict.NoCause && r.wouldHaveLearned(s, set):
	default:
		w, cause := r.World, r.whyUntrusted(s.grounds, set)
		// But for the failure, an owner may have stepped in by now, or the key may have been learned.
		mended := r.soonestRepair(max(since, w.eras[w.leftBehindIn(s.anchors, set)].From))
		if b := r.behaviour; cause == verdict.MissedSightings && s.grounds.untrusted != cause {
			mended = min(mended, w.overlapOf(wanted, f.From+1, true).soonestTrust(w, b, b.Born, keyset.Always))
		}
		addCause(f, cause, keyset.Span{From: keyset.Always, To: mended})
	}
}

// wouldHaveLearned reports whether nothing but a fault of its own has kept RFC 5011 from giving the resolver a signer
// of a set. The missing key is then no cause by itself.
func (r *Resolver) wouldHaveLearned(s Standing, set int32) bool {
	keepsState := r.behaviour.State == population.Kept || s.Cause == verdict.ReadOnlyState
	w := r.World
	era := w.leftBehindIn(s.grounds.held, set)
	if serverFaults.Has(s.Cause) || !r.tracksKeys() || !keepsState || era == 0 {
		return false
	}
	step := w.eras[era]
	interval := rfc5011.QueryInterval(step.TTL, keyset.Never)
	seen := r.probesAgainBy(max(w.publishedSince(signers(step), era)+w.slowest, r.behaviour.Born), interval)
	return r.probesAgainBy(seen+r.profile.HoldDown(step.TTL), interval) < step.From
}

// addClockCause adds what the clock does, apart from its lapses. The resolver fails while every set that it could get
// is not yet valid or has expired by that clock, and may fail while a cache could still have one that has expired.
func (r *Resolver) addClockCause(f *verdict.Failure, s Standing) {
	w, c := r.World, r.clock
	if r.behaviour.ClockSetAfter > 0 && !s.clockUnset {
		c.offset = 0
	}
	if c.offset == 0 && c.driftPPB == 0 || s.clockUnset && r.profile.WaitsForClock {
		return
	}
	first := w.oldestHeld(f.From)
	f.To = min(f.To, w.goneBy(first))
	before := func(moment int64) bool {
		if f.From < moment {
			f.To = min(f.To, moment)
		}
		return f.From < moment
	}
	// A set that has really expired is the signer's fault, unless the clock would have rejected it from the first.
	tooOld := func(set *keyset.KeySet) bool {
		ends := c.accepts(set).To
		return !before(ends) && (ends <= set.From || before(set.Expiration+c.late+1))
	}
	switch oldest := &w.Sets[first]; {
	case before(c.accepts(oldest).From), tooOld(&w.Sets[w.SetAt(f.From)]):
		f.Also |= verdict.SetOf(verdict.ClockError)
	case len(r.Upstreams) > 0 && tooOld(oldest):
		f.Maybe |= verdict.SetOf(verdict.ClockError)
	}
}
