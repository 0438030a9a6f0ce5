package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// exposure is how a client stands with all that its caches offer. The client is in doubt while any of that would fail
// it, whether or not one of its simulated fetches falls into that time.
type exposure struct {
	// risks holds the causes of which a fetch might fail now.
	risks verdict.CauseSet
	// aftermath holds risks that are over, but from which the client may not have recovered before recoversAt.
	aftermath  verdict.CauseSet
	recoversAt when
	// reviewAt is when a set that is on offer goes bad, or zero.
	reviewAt when
	// timesOutAt is when a fetch has lost its last try, if it began as a cache first offered a timeout. Otherwise zero.
	timesOutAt when
	// passedOn is what the client in turn offers to clients of its own.
	passedOn Offers
	// mayReject is set if any of that is bogus, even if another cache would make up for it. firstReplies is set if
	// a bogus one is a firstReply.
	mayReject, firstReplies bool
}

var (
	lackOfKey = verdict.SetOf(verdict.LostState, verdict.MissedSightings, verdict.ShortOverlap, verdict.StaleAnchor,
		verdict.LateStart, verdict.ReadOnlyState, verdict.UnsupportedAlgorithm)
	tooLargeFor = verdict.SetOf(verdict.ResponseTooLarge, verdict.FragmentsLost)
	// noSetAtAll holds the risks that the CD bit of a client's client does not avert.
	noSetAtAll = tooLargeFor | verdict.SetOf(verdict.UpstreamDown, verdict.RootOutage)
)

func (e *exposure) causes() verdict.CauseSet { return e.risks | e.aftermath }

// mayGetNoSoundSet reports whether a fetch may bring no set that anybody could verify.
func (e *exposure) mayGetNoSoundSet() bool {
	return e.risks&^lackOfKey&^verdict.SetOf(verdict.StaleZSK, verdict.Opaque) != 0
}

// harm is what may come of asking one cache. The kinds differ in whether another cache can make up for them.
type harm struct{ bogus, refusal, silence, staleZSK verdict.CauseSet }

func (h *harm) all() verdict.CauseSet { return h.bogus | h.refusal | h.silence | h.staleZSK }

// weighOffers applies the rule of offers.go to what the caches offer now. It follows each time that the resolver asks
// them, and each change of its anchors.
func (r *Resolver) weighOffers(now int64) {
	f := &r.forwarding
	mayWaitAgain := f.fallenBack && f.fallsBackAt != 0 && r.behaviour.AnchorRefresh.Every > 0
	if !r.exposed && !mayWaitAgain && f.exposure == (exposure{}) {
		return
	}
	was := f.exposure
	f.exposure = exposure{}
	if r.exposed {
		timesOutAt := was.timesOutAt.or(now + int64(r.route.Tries-1)*r.profile.TryGap)
		r.weighEachUpstream(now, timesOutAt)
		// After one cache's bogus reply it asks the others with the CD bit, which opens more of their offers.
		if f.mayReject && r.profile.AsksWithoutCDFirst && !f.metError && len(r.Upstreams) > 1 {
			r.weighEachUpstream(now, timesOutAt)
		}
	}
	if mayWaitAgain {
		r.weighUndatedRestart(now)
	}
	if was.aftermath != 0 && !r.reached(now, was.recoversAt.second()) {
		f.aftermath, f.recoversAt = was.aftermath, was.recoversAt
	}
	// A client that has really met a risk recovers by its own timer.
	if over := was.risks &^ f.risks; over != 0 && r.cache.trouble == verdict.NoCause {
		f.aftermath |= over
		f.recoversAt = whenAt(now + r.recovery(f.aftermath))
	}
	if f.recoversAt != was.recoversAt || f.reviewAt != was.reviewAt {
		r.scheduleLife(now)
	}
}

func (r *Resolver) weighEachUpstream(now, timesOutAt int64) {
	f := &r.forwarding
	var possible, bogus verdict.CauseSet
	spared, rejected := false, 0
	for i, upstream := range r.Upstreams {
		if upstream == nil { // An opaque cache is a doubt of its own.
			spared = true
			continue
		}
		upstream.Answer(now, &r.answer)
		if !r.isServedBy(&r.answer.UpstreamState) && (!f.relaying || !r.answer.Bogus) {
			continue
		}
		h := r.weighAnswer(&r.answer, i, now)
		if h.silence != 0 {
			r.particular()
			f.timesOutAt = whenAt(timesOutAt)
			if now < timesOutAt {
				h.silence = 0
				r.reviewBy(timesOutAt)
			}
		}
		possible, bogus = possible|h.all(), bogus|h.bogus
		spared = spared || h.all() == 0
		if h.bogus != 0 {
			rejected++
		}
		f.risks |= h.staleZSK
		if r.profile.TakesFirstError {
			f.risks |= h.refusal
		} else if r.profile.StaysOnTCP {
			f.risks |= h.refusal & tooLargeFor
		}
	}
	f.mayReject = rejected > 0
	if !spared {
		f.risks = possible
	} else if rejected >= r.triesAmongUpstreams() {
		f.risks |= bogus
	}
}

// weighAnswer returns what may come of asking one cache, and notes what the resolver may pass on of its offers.
func (r *Resolver) weighAnswer(answer *UpstreamAnswer, cache int, now int64) (h harm) {
	f := &r.forwarding
	if answer.Passes { // Each fetch gets the root's reply of its moment, as if there were no cache.
		return h
	}
	var got reply
	r.takeReply(answer, cache, now, &got)
	// The copy of an only cache is no matter of luck: the client's own expires with it.
	if len(r.Upstreams) > 1 && got.set != root.NoSet {
		r.weighSet(&h, &got, now)
	}
	if answer.Offers.empty() {
		return h
	}
	for _, o := range answer.Offers.list() {
		kind, rejected := o.kind(), false
		gets := r.mayGet(kind, answer, &got)
		got.set = o.set()
		switch {
		case !gets:
		case kind == servfail:
			h.refusal |= cacheFaults
		case kind == servfailUnlessCD,
			kind == relayedSet && r.isRefused(&r.World.Sets[got.set], answer.Lacks, answer.ChecksAll):
			h.refusal |= verdict.SetOf(verdict.UpstreamFailing)
			if answer.ChecksAll {
				h.refusal |= cacheFaults
			}
		case !o.hasSet():
			h.silence |= verdict.SetOf(verdict.RootOutage)
		default:
			rejected = r.weighSet(&h, &got, now)
			f.firstReplies = f.firstReplies || rejected && kind == firstReply
			if r.storesUnchecked() && kind == relayedSet && root.IsUnsound(&r.World.Sets[got.set]) {
				f.risks |= verdict.SetOf(verdict.BadSignatures) // It would keep that one for the whole TTL.
			}
		}
		if passed := r.passesOnAs(kind, gets, rejected); passed != 0 && !r.Leaf {
			f.passedOn.add(r.World, offerOf(passed, o.set()))
		}
	}
	if r.behaviour.ForwardFirst { // It takes an error to the root at once.
		h.refusal = 0
	}
	return h
}

// mayGet reports whether the resolver's own queries can meet a kind of offer.
func (r *Resolver) mayGet(kind offerKind, answer *UpstreamAnswer, got *reply) bool {
	switch kind { //nolint:exhaustive // Anybody can meet the others.
	case firstReply, uncheckedSet:
		return r.disablesChecking() &&
			(!r.profile.AsksWithoutCDFirst || r.forwarding.metError || r.forwarding.mayReject)
	case repeatedSet:
		return r.tracksKeys()
	case servfailUnlessCD:
		return !r.disablesChecking()
	case timeoutOverTCP:
		r.particular() // A Class does not know who needs TCP.
		for _, o := range answer.Offers.list() {
			if o.kind() == relayedSet && r.World.Sets[o.set()].Bytes > min(r.behaviour.EDNS, got.maxReply) {
				return true
			}
		}
		return false
	}
	return true
}

// passesOnAs returns the kind under which the resolver offers its own clients what a cache offers it, or zero.
func (r *Resolver) passesOnAs(kind offerKind, gets, rejected bool) offerKind {
	relays := r.profile.RelaysTransport
	switch {
	case kind == cachedSet: // Each fetch lists those anew.
		return 0
	case kind == timeoutOverTCP && relays:
		return kind
	case kind >= servfail: // Those reach its clients as risks of its own: see offerRisks.
		return 0
	case kind == firstReply:
		return kind
	case !gets && kind == repeatedSet && !relays:
		return 0
	case !gets, kind == relayedSet && relays:
		return kind
	case rejected && r.behaviour.Validation == population.Enforcing:
		return uncheckedSet
	}
	return keptSet
}

// weighSet adds the harm of a reply, and reports whether the resolver would find that bogus.
func (r *Resolver) weighSet(h *harm, got *reply, now int64) (rejected bool) {
	set := &r.World.Sets[got.set]
	var bogus verdict.CauseSet
	switch {
	case r.store.Off:
	case !r.carries(got, now):
		if !r.behaviour.ForwardFirst {
			_, snag := r.firstToCarry(set, now, got)
			h.refusal |= verdict.SetOf(snag)
		}
	case root.IsUnsound(set):
		bogus = verdict.SetOf(verdict.BadSignatures)
	case r.findsExpired(set, now):
		bogus = verdict.SetOf(verdict.SignatureExpired)
		if r.atLeast(Expiration, set, now, -r.clock.late) {
			bogus = verdict.SetOf(verdict.ClockError)
		}
	case root.SignersOf(set)&r.sureAnchors() != 0:
		if r.cannotVerifyZone(set, now) {
			h.staleZSK = verdict.SetOf(verdict.StaleZSK)
		}
	case r.evidence.open, r.store.Verifies(set) && r.evidence.unsure.opaque:
		bogus = lackOfKey | verdict.SetOf(verdict.Opaque)
	case r.store.Verifies(set):
		bogus = verdict.SetOf(verdict.MissedSightings)
	default:
		bogus = verdict.SetOf(r.whyUntrusted(r.grounds(), got.set))
	}
	h.bogus |= bogus
	return bogus != 0
}

// findsExpired reports whether a set's RRSIGs have expired by the resolver's clock. If they will within a TTL, it has
// the resolver look again then. RRSIGs that are not yet valid are a matter for its Lapses.
func (r *Resolver) findsExpired(set *keyset.KeySet, now int64) bool {
	c := r.clock
	switch {
	case r.profile.WaitsForClock && r.life.clockSetAt != keyset.Never, r.hasLeft(set, now, set.TTL-c.late):
		return false
	case !r.hasLeft(set, now, -c.late):
		return true
	}
	c.offset = r.date(now) - c.run(now)
	r.reviewBy(max(c.accepts(set).To, now+1))
	return false
}

// cannotVerifyZone reports whether the resolver may have zone data that no key of a set signs. It has the resolver look
// again when that changes.
func (r *Resolver) cannotVerifyZone(set *keyset.KeySet, now int64) bool {
	matches := r.matchesZone(set, now)
	switch {
	case now < matches.From:
		r.reviewBy(matches.From)
	case now < matches.To && matches.To != keyset.Never:
		r.reviewBy(matches.To)
	}
	return !matches.Contains(now)
}

func (r *Resolver) reviewBy(second int64) {
	r.changesAt(second)
	f := &r.forwarding
	f.reviewAt = whenAt(min(f.reviewAt.or(second), second))
}

// storesUnchecked reports whether the resolver caches whatever it gets.
func (r *Resolver) storesUnchecked() bool {
	return r.behaviour.Validation == population.Off && !r.profile.RelaysTransport
}

// recovery returns the longest that the resolver goes on failing of some causes once a fetch would succeed.
func (r *Resolver) recovery(causes verdict.CauseSet) int64 {
	retry := max(r.profile.RetryWhenFailing, r.profile.BogusTTL) + r.route.Budget()
	if r.storesUnchecked() && causes.Has(verdict.BadSignatures) {
		return max(retry, r.cache.period)
	}
	return retry
}

// offerRisks adds the errors that a cache may give because of risks of its own.
func (r *Resolver) offerRisks(offers *Offers) {
	b := r.behaviour
	switch risks := r.forwarding.causes(); {
	case risks == 0:
	case risks == verdict.SetOf(verdict.RootOutage) && r.profile.RelaysTransport:
		offers.add(r.World, offerOf(timeout, 0))
	case risks&noSetAtAll != 0, b.Strict, r.storesUnchecked() && risks.Has(verdict.BadSignatures):
		offers.add(r.World, offerOf(servfail, 0))
	case b.Validation == population.Enforcing, risks.Has(verdict.UpstreamFailing):
		offers.add(r.World, offerOf(servfailUnlessCD, 0))
	}
}
