package resolver

import (
	"cmp"
	"math/bits"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// A fetch stops at the first thing that goes wrong, and that is the cause in the record. Limits may except that cause,
// so each failure also lists the others that it hides. They are found by looking at each stage of a fetch alone: the
// caches, the path, the sites, the signer, the clock, the anchors and the zone's data.

// hidesAnchors reports whether a failure's cause says nothing about the trust anchors.
func (s Standing) hidesAnchors() bool { return !s.Cause.LacksKey() && s.Cause != verdict.ValidationOff }

// addHiddenCauses completes a part of a failure that has lasted since some second, and ends it where those causes may
// change. An Account asks when the State has moved on, so nothing here reads the State.
func (r *Resolver) addHiddenCauses(f *verdict.Failure, s Standing, since int64) {
	w := r.World
	data, until := w.DataAt(r.profile, f.From, false)
	f.To = min(f.To, until)
	r.addDenialCauses(f, s, data)
	if s.Cause == verdict.ValidationOff { // No key set can fail a resolver that answers unvalidated.
		if r.behaviour.Validation == population.Enforcing { // Only the lack of an anchor has turned that off.
			f.Also |= verdict.SetOf(verdict.StaleAnchor)
		}
		return
	}
	switch {
	case r.allLostPPB == draw.Billion:
		f.Also |= verdict.SetOf(verdict.PacketLoss)
	case r.allLostPPB > draw.Billion/2: // Most fetches would be lost.
		f.Maybe |= verdict.SetOf(verdict.PacketLoss)
	}
	f.Also |= verdict.SetOf(s.byCaches)
	if s.off {
		f.Also |= verdict.SetOf(verdict.ValidationOff)
		return
	}
	set := w.SetAt(f.From)
	if set+1 < len(w.Sets) {
		f.To = min(f.To, w.Sets[set+1].From)
	}
	own := verdict.Failure{Span: f.Span, Also: verdict.SetOf(r.pathCause(w.Sets[set].Bytes))}
	if own.Also == 0 {
		own.Maybe = r.gapCauses(data, s.dataSites, w.Sets[set].Bytes)
	}
	r.addSiteCauses(&own, s.dataSites)
	r.addSignerCauses(&own, s, set)
	r.addClockCause(&own, s)
	r.addAnchorsCause(&own, s, int32(set), since)
	r.addZSKCause(&own, s.dataSites)
	r.addDataCauses(&own, s, data)
	if r.behaviour.Validation == population.Permissive && own.Also != 0 {
		own.Also = verdict.SetOf(verdict.ValidationOff)
	}
	f.To = own.To
	f.Also, f.Maybe = f.Also|own.Also, f.Maybe|own.Maybe
}

// precedes reports whether a failure begins before a moment, and if so ends it by then.
func precedes(f *verdict.Failure, moment int64) bool {
	if f.From < moment {
		f.To = min(f.To, moment)
	}
	return f.From < moment
}

// addDenialCauses adds why no denial would reach the resolver. One that does not validate may not ask for its RRSIGs.
func (r *Resolver) addDenialCauses(f *verdict.Failure, s Standing, data root.DataState) {
	bytes := r.World.WorstData(data, s.dataSites).DenialBytes
	causes := cmp.Or(verdict.SetOf(r.pathCause(bytes), s.noDenials), r.gapCauses(data, s.dataSites, bytes))
	if r.behaviour.Validation == population.Off {
		f.Maybe |= causes
	} else {
		f.Also |= causes
	}
}

// gapCauses returns what comes of a reply of some size if it needs TCP, and none of some sites has that.
func (r *Resolver) gapCauses(data root.DataState, sites uint64, bytes int) verdict.CauseSet {
	if r.stoppedBy(r.World.DataEras[data.Era].Gap, sites, ofSize(bytes)) == verdict.NoCause {
		return 0
	}
	return r.outageCauses()
}

// outageCauses returns what the resolver fails of when no site answers.
func (r *Resolver) outageCauses() verdict.CauseSet {
	if len(r.Upstreams) > 0 && !r.behaviour.ForwardFirst {
		return verdict.SetOf(verdict.UpstreamFailing)
	}
	return verdict.SetOf(verdict.RootOutage)
}

// pathCause returns why the resolver's own path lets no reply of some size through, or NoCause.
func (r *Resolver) pathCause(bytes int) verdict.Cause {
	if len(r.Upstreams) > 0 {
		return r.blocked(r.carry(r.cacheOf(new(reply)), ofSize(bytes)))
	}
	return r.blocked(r.carryFromRoot(ofSize(bytes)))
}

// addSignerCauses adds what is wrong with the signer's newest set, which a cached one may outlast.
func (r *Resolver) addSignerCauses(f *verdict.Failure, s Standing, newest int) {
	w, set := r.World, &r.World.Sets[newest]
	switch expires := set.Expiration + r.clock.late + 1; {
	case root.IsUnsound(set):
		addCause(f, verdict.BadSignatures, keyset.Span{From: w.LastSoundCopy(newest), To: keyset.Never})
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

// addSiteCauses adds what may come of sites that are out, or that have an older set than the signer.
func (r *Resolver) addSiteCauses(f *verdict.Failure, sites uint64) {
	w := r.World
	ailing, until := keyset.Within(w.Ailing, f.From)
	f.To = min(f.To, until)
	if !ailing {
		return
	}
	s, until := w.SitesAt(f.From, sites, r.clock.late)
	f.To = min(f.To, until)
	if s.Up == 0 {
		f.Maybe |= r.outageCauses()
	}
	if mayEndUpAt(r.behaviour, s.Unsound|s.Expired, s.Up) {
		f.Maybe |= s.CausesAt(s.Up)
	}
}

// addZSKCause adds that the resolver may hold a key set and zone data from different sides of a ZSK roll.
func (r *Resolver) addZSKCause(f *verdict.Failure, sites uint64) {
	w := r.World
	astray, until := w.Astray(r.profile, f.From)
	f.To = min(f.To, until)
	stale := astray&sites != 0 && bits.OnesCount64(sites) > 1
	held := func(ttl int64) int64 {
		if len(r.Upstreams) == 0 { // A cache may keep either for the whole TTL.
			ttl = r.profile.CappedTTL(ttl)
		}
		return w.Slowest + ttl
	}
	newest := w.SetAt(f.From)
	if signed := r.signedBy(&w.Sets[newest]); precedes(f, signed.From+held(w.DataTTL)) {
		stale = true
	}
	// The older a set, the sooner its keys cease to sign, so the oldest that may be held decides.
	oldest := w.OldestHeld(f.From)
	for oldest < newest && !precedes(f, w.Sets[oldest+1].From+held(w.Sets[oldest].TTL)) {
		oldest++
	}
	if signed := r.signedBy(&w.Sets[oldest]); !precedes(f, signed.To+w.Fastest) || stale {
		f.Maybe |= verdict.SetOf(verdict.StaleZSK)
	}
}

// addDataCauses is dataTrouble, apart from denials.
func (r *Resolver) addDataCauses(f *verdict.Failure, s Standing, data root.DataState) {
	if r.cannotRead(data, s.dataSites, s.anchors) {
		f.Also |= verdict.SetOf(verdict.UnsupportedAlgorithm)
	}
	if mayEndUpAt(r.behaviour, data.Bad, data.InService(s.dataSites)) {
		f.Also |= verdict.SetOf(verdict.BadSignatures)
	}
}

// addAnchorsCause adds why none of the trust anchors would verify a set.
func (r *Resolver) addAnchorsCause(f *verdict.Failure, s Standing, set int32, since int64) {
	switch wanted := root.SignersOf(&r.World.Sets[set]); {
	case wanted != 0 && wanted&r.supported == 0:
		f.Also |= verdict.SetOf(verdict.UnsupportedAlgorithm)
	case !s.hidesAnchors():
		f.Maybe |= r.absences(set)
	case r.profile.MostAnchors > 0 && bits.OnesCount32(uint32(s.anchors)) > r.profile.MostAnchors:
		f.Also |= verdict.SetOf(verdict.TooManyAnchors)
	case wanted == 0:
	case wanted&s.anchors != 0:
		if r.lacksAlgorithm(s.anchors, &r.World.Sets[set]) {
			f.Also |= verdict.SetOf(verdict.UnsupportedAlgorithm)
		}
	case s.open:
		f.Maybe |= unknownAnchors
	case s.grounds.untrusted == verdict.NoCause && r.wouldHaveLearned(s, set):
	default:
		w, cause := r.World, r.whyUntrusted(s.grounds, set)
		// But for the failure, an owner may have stepped in by now, or the key may have been learned.
		mended := r.soonestRepair(max(since, w.Eras[w.LeftBehindIn(s.anchors, set)].From))
		if b := r.behaviour; cause == verdict.MissedSightings && s.grounds.untrusted != cause {
			mended = min(mended, soonestTrust(w, w.OverlapOf(wanted, f.From+1, true), b, b.Born, keyset.Always))
		}
		addCause(f, cause, keyset.Span{From: keyset.Always, To: mended})
	}
}

// wouldHaveLearned reports whether nothing but a fault of its own has kept RFC 5011 from giving the resolver a signer
// of a set. The missing key is then no cause by itself.
func (r *Resolver) wouldHaveLearned(s Standing, set int32) bool {
	keepsState := r.behaviour.State == population.Kept || s.Cause == verdict.ReadOnlyState
	era := r.World.LeftBehindIn(s.grounds.held, set)
	if serverFaults.Has(s.Cause) || !r.tracksKeys() || !keepsState || era <= 0 {
		return false
	}
	if known := &r.Account.learning; known.era != era { // A failure asks again in each signing cycle.
		known.era, known.inTime = era, r.learnsInTime(era, r.behaviour.Born, r.probesAgainBy)
	}
	return r.Account.learning.inTime
}

// absences returns those by which alone the resolver could miss the signers of a set: its late birth, or its outages.
func (r *Resolver) absences(set int32) (causes verdict.CauseSet) {
	b, era := r.behaviour, r.World.LeftBehindIn(^root.SignersOf(&r.World.Sets[set]), set)
	alwaysOn := func(after, gap int64) int64 { return after + gap }
	if !r.tracksKeys() || era == 0 || !r.learnsInTime(era, keyset.Always, alwaysOn) {
		return 0
	}
	trustsAtOnce := r.profile.TrustsAllAtFirstStart && b.Born < r.World.Eras[era].From
	if !trustsAtOnce && !r.learnsInTime(era, b.Born, alwaysOn) {
		causes |= verdict.SetOf(verdict.LateStart)
	}
	if !r.learnsInTime(era, keyset.Always, r.probesAgainBy) {
		causes |= verdict.SetOf(verdict.MissedSightings)
	}
	return causes
}

// learnsInTime reports whether a resolver that was born at a moment is sure to trust the signers of an era when that
// begins, given the latest that it probes after any moment.
func (r *Resolver) learnsInTime(era int, born int64, probesBy func(after, gap int64) int64) bool {
	w, step := r.World, r.World.Eras[era]
	interval := rfc5011.QueryInterval(step.TTL, keyset.Never)
	seen := probesBy(max(w.PublishedSince(root.SignersOf(step), era)+w.Slowest, born), interval)
	learned := func() int64 { return probesBy(seen+r.profile.HoldDown(step.TTL), interval) }
	for _, span := range w.Ailing { // The root may hide the key at first, or restart its hold-down.
		if span.Contains(seen) || r.profile.UnverifiedResetsTimers && seen < span.From && span.From < learned() {
			seen = probesBy(min(span.To, step.From), interval)
		}
	}
	return learned() < step.From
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
	first := w.OldestHeld(f.From)
	f.To = min(f.To, w.GoneBy(first))
	// A set that has really expired is the signer's fault, unless the clock would have rejected it from the first.
	tooOld := func(set *keyset.KeySet) bool {
		ends := c.accepts(set).To
		return !precedes(f, ends) && (ends <= set.From || precedes(f, set.Expiration+c.late+1))
	}
	switch oldest := &w.Sets[first]; {
	case precedes(f, c.accepts(oldest).From), tooOld(&w.Sets[w.SetAt(f.From)]):
		f.Also |= verdict.SetOf(verdict.ClockError)
	case len(r.Upstreams) > 0 && tooOld(oldest):
		f.Maybe |= verdict.SetOf(verdict.ClockError)
	}
}
