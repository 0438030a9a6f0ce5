package resolver

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
)

// evidence is how a resolver stands with anchors that are yet to be observed (observed_at).
//
// Until then it holds those of them that signed at the start, which it must have had all along. If it is seen with
// no others, it is stuck on them and fails once they stop signing. Otherwise it may have got the others at any time.
//
// Where it is said to get one in a certain way, by RFC 5011 or by an install, the observation confirms that, and it
// has the key when it would have had it unobserved. A set that it cannot verify even so is assumed to validate, and
// that time is in doubt. None of this may depend on later steps, which are no part of an earlier phase's key.
//
// It may have been seen before (seen_before). It then goes from one observation to the next, and between two of them
// starts with the keys that both show, and with the hold-downs that the second confirms. That time is open only if
// they differ.
type evidence struct {
	// awaited is set before the observation, and open if it may by then have held other keys.
	awaited, open bool
	// assumed is set while its cached set rests on the assumption, or on keys that are unsure.
	assumed bool
	// overlooked holds the new keys that a probe has brought, although it is then seen without them. So that probe
	// came at another hour, and so may the one at which it does see them.
	overlooked keyset.Keys
	// sight is that of the observation.
	sight  Sight
	unsure unsure
}

// awaitEvidence sets the anchors aside until they are next observed after now.
func (r *Resolver) awaitEvidence(now int64) {
	b := r.behaviour
	r.looks = Looks{next: keyset.Never}
	if !b.Observed || b.ObservedAt <= b.Born || b.Validation == population.Off {
		return
	}
	r.looks.next = b.ObservedAt
	for _, seen := range slices.Backward(b.SeenBefore) {
		if seen.Observed && seen.At > max(b.Born, now) {
			r.looks.next = seen.At
		}
	}
	r.looks.awaited = r.lookBy(r.looks.next)
	r.evidence = evidence{awaited: true, sight: r.sight(r.looks.awaited)}
	observed := r.observedKeys()
	stuck := observed&r.World.InitialSigners != 0 && observed&^(r.World.InitialSigners|r.World.OtherKey()) == 0
	if i := r.lastLook(); i != noLook {
		o := b.Observation(i)
		last := r.keysShown(o)
		if r.tracksKeys() && !o.Observed && !o.HasLearned { // An image without a date does not show what was stored.
			stuck = stuck && last&observed != 0
		} else {
			stuck = (last^observed)&^r.World.OtherKey() == 0
		}
		if !r.tracksKeys() {
			r.life.image = last
		}
	}
	r.evidence.open = !stuck || b.State == population.Lost && r.tracksKeys()
	r.blame.missed = ^observed
}

// resumeEvidence leaves a resolver with just its image, as it starts or stops validating. It awaits observations only
// while it validates.
func (r *Resolver) resumeEvidence(now int64) {
	r.evidence, r.looks = evidence{}, Looks{next: keyset.Never}
	if now < r.behaviour.ObservedAt {
		r.awaitEvidence(now)
	}
	r.life.frozen = nil
	r.seed()
}

// learnable hides from a resolver, until it is observed, the new keys that it is then seen to lack, and the revocation
// of those that it is seen to keep.
func (r *Resolver) learnable(set keyset.KeySet) keyset.KeySet {
	if r.evidence.awaited {
		kept := set.Revoked & r.observedKeys() & r.store.Trusted
		set.Revoked, set.Signers = set.Revoked&^kept, set.Signers&^kept
		set.Published = set.Published&(r.observedKeys()|r.store.Trusted|set.Revoked) | kept
	}
	return set
}

// observeUnobserved shows a fetched set to the anchors that it has before they are observed.
func (r *Resolver) observeUnobserved(kind Event, now int64, got *reply) {
	set := &r.World.Sets[got.set]
	if r.tracksKeys() {
		seen := r.learnable(*set)
		r.observe(kind, &seen, got.timely, now)
		if kind == Probe && got.timely && r.store.Verifies(set) {
			r.evidence.overlooked |= set.Published &^ (seen.Published | r.World.InitialSigners)
		}
		r.store.Off = false // It may have had other anchors than those that were revoked.
	}
	r.evidence.assumed = r.evidence.open && !r.store.Verifies(set)
}

const noLook = -1

// lookBy returns the place of the last observation that is dated no later than a time, or noLook.
func (r *Resolver) lookBy(at int64) int {
	i := len(r.behaviour.SeenBefore)
	for i > noLook && r.behaviour.Observation(i).At > at {
		i--
	}
	return i
}

// lastLook returns the place of the observation that it goes on from, or noLook while it awaits the first.
func (r *Resolver) lastLook() int {
	if r.evidence.awaited {
		return r.lookBy(r.looks.next - 1)
	}
	return len(r.behaviour.SeenBefore)
}

// observedKeys returns the keys that it is seen to trust at the observation that it awaits.
func (r *Resolver) observedKeys() keyset.Keys {
	if s := &r.evidence.sight; !s.has(isOwn) {
		return s.keys
	}
	return r.keysShown(r.behaviour.Observation(r.lookBy(r.looks.next)))
}

func (r *Resolver) keysShown(o population.Observation) keyset.Keys {
	return r.behaviour.KeysShown(o, r.World.Timeline)
}

// mayKeep returns the keys that it can hold from before the observation that it awaits, up to that.
// One whose state then has a new key may meanwhile have seen the initial signers revoked.
func (r *Resolver) mayKeep() keyset.Keys {
	switch {
	case !r.evidence.awaited:
		return ^keyset.Keys(0)
	case r.tracksKeys() && r.observedKeys()&^(r.World.InitialSigners|r.World.OtherKey()) != 0 &&
		r.behaviour.Observation(r.lookBy(r.looks.next)).HasLearned:
		return r.observedKeys() | r.World.InitialSigners
	}
	return r.observedKeys()
}

// seedUnobserved gives it the anchors that it starts from before the observation.
func (r *Resolver) seedUnobserved() {
	b := r.behaviour
	var anchors keyset.Keys
	switch i := r.lastLook(); {
	case i == noLook:
		anchors = r.anchorsBeforeAnyLook()
	case r.tracksKeys() && b.State != population.Lost:
		anchors = r.stateAfter(b.Observation(i)) & r.mayKeep()
	default:
		anchors = r.life.image & r.mayKeep()
	}
	r.store.Seed(r.profile, r.supported, anchors, false)
	r.store.Off = r.store.Off && !r.evidence.open
}

// stateAfter returns the keys that an observation leaves in its state. If that shows only the image of one that is yet
// to be born, the installs until then replace them.
func (r *Resolver) stateAfter(o population.Observation) keyset.Keys {
	b, keys := r.behaviour, r.keysShown(o)
	for _, install := range b.Installs[:r.schedules.install] {
		if !o.HasLearned && install.At <= b.Born && (!o.Observed || install.At >= o.At) {
			keys = install.Anchors
		}
	}
	return keys
}

// anchorsBeforeAnyLook returns the initial signers that it is seen with or may have seen revoked, as far as its
// installs leave it those, and what the installs are seen to have brought.
func (r *Resolver) anchorsBeforeAnyLook() keyset.Keys {
	b, observed := r.behaviour, r.observedKeys()
	initial, first := r.World.InitialSigners, b.Observation(0).Anchors
	if r.schedules.install == 0 {
		return initial & (observed | first&r.mayKeep())
	}
	left := r.life.image
	if r.tracksKeys() && b.State != population.Lost { // Only those before its birth reach its state.
		left = ^keyset.Keys(0)
		if b.Installs[0].At <= b.Born {
			left = b.ImageAt(first, b.Born)
		}
	}
	// What it lacks now and is seen with may have come back by RFC 5011 or upkeep, and otherwise by a later install.
	if !r.evidence.open || !r.tracksKeys() && b.AnchorRefresh == (population.AnchorRefresh{}) && b.RepairAfter == 0 {
		left |= ^b.ImageAt(first, r.looks.next-1)
	}
	initial &= left
	return initial&(observed|first&r.life.image&r.mayKeep()) | observed&r.life.image
}

// adoptEvidence replaces the anchors by what was observed. Being looked at does not restart a resolver, so it keeps
// its cache and its timers. But it cannot hold a set whose signers it is seen to lack. If it had no probes, or is seen
// with what only a probe or a repair could have brought, the next is somewhere in its cycle, unless
// the look dates a probe.
func (r *Resolver) adoptEvidence(now int64) {
	probing, trusted := r.tracksKeys() && !r.store.Off, r.store.Trusted
	refuted := r.passObservation(now)
	if r.store.Timed() || r.behaviour.ClockSetAfter > 0 { // Then it matters since when it has had each key.
		r.particular()
	}
	if w := r.World; int(w.EraOf[w.SetAt(now)])+1 < len(w.Eras) {
		r.changesAt(w.Eras[w.EraOf[w.SetAt(now)]+1].From)
	}
	set, probe := &r.World.Sets[r.served(int(r.route.Home), now)], &r.Timers.Fetch[Probe]
	if !r.life.on || r.life.crashed {
		return
	}
	switch {
	case !r.tracksKeys() || r.store.Off:
	case r.probeSeen() != keyset.Always && (!probing || probe.Due != keyset.Never): // It may have stalled since.
		r.resumeProbes(now, set)
	case !probing || probe.Due == keyset.Never && r.store.Trusted&^trusted != 0:
		r.resumeProbes(now, set)
		probe.Due = max(probe.Due, r.probesWakeAt())
	}
	if refuted && r.cache.secure() {
		r.Timers.Fetch[Refetch] = Fetch{Due: now}
	}
	r.joinRace(now)
}

func (r *Resolver) resumeProbes(now int64, set *keyset.KeySet) {
	usual := r.probeInterval(r.probedTTL(set.TTL), keyset.Never)
	first := usual // A stand-in tells how late it may be.
	switch seen := r.probeSeen(); {
	case r.standIn != nil:
	case seen != keyset.Always && seen <= now && r.profile.ProbeJitterPPB == 0 && r.World.Calendar(seen)%input.Day != 0:
		first -= (now - seen) % usual
	default: // Jitter has moved the hour since, or the date has none.
		first = 1 + r.key.For(purposeAge).Below(r.World.Calendar(now), usual)
	}
	r.scheduleProbe(now, interval{first, usual}, false)
}

// probeSeen returns when the latest hold-down of its last observation began, if that was after its last start had its
// clock set. Otherwise it returns keyset.Always.
func (r *Resolver) probeSeen() int64 {
	seen := keyset.Always
	for _, l := range r.behaviour.Observation(r.lastLook()).Learned {
		if l.PendingSince > max(r.started, dawn)+r.behaviour.ClockSetAfter {
			seen = max(seen, l.PendingSince)
		}
	}
	return seen
}

// yetToBeSeenProbing reports whether an observation shows a hold-down that begins after a moment, with no start
// in between, so that it does not stall then. Its owner or a helper may start it at any time.
func (r *Resolver) yetToBeSeenProbing(now int64) bool {
	if b := r.behaviour; !r.evidence.awaited || b.RepairAfter > 0 || b.AnchorRefresh.Every > 0 {
		return false
	}
	r.particular()
	for i := range len(r.behaviour.SeenBefore) + 1 {
		for _, learned := range r.behaviour.Observation(i).Learned {
			if !r.reached(now, learned.PendingSince) && r.reached(now, r.lastBoot(learned.PendingSince)) {
				return true
			}
		}
	}
	return false
}

// passObservation takes the one that is due, and reports whether it shows none of the signers that were assumed.
func (r *Resolver) passObservation(now int64) (refuted bool) {
	assumed, overlooked := r.evidence.assumed, r.evidence.overlooked
	refuted = (assumed || r.store.Off) && root.SignersOf(r.World.SignedAt(now))&r.observedKeys() == 0
	if now < r.behaviour.ObservedAt {
		r.awaitEvidence(now)
		r.evidence.assumed = assumed && refuted
	} else {
		r.evidence, r.looks = evidence{}, Looks{next: keyset.Never}
	}
	r.takeObserved(now)
	r.evidence.overlooked = overlooked &^ (r.store.Trusted | r.store.Pending)
	return refuted
}

// takeObserved gives the resolver the anchors of its last observation.
func (r *Resolver) takeObserved(now int64) {
	b, forecast := r.behaviour, r.store
	i := r.lastLook()
	o := b.Observation(i)
	trusted := r.keysShown(o)
	accepted, _ := o.Stored()
	switch {
	case !o.HasLearned || !r.tracksKeys() && (o.Observed || accepted != 0):
		r.life.image = trusted
	case i > 0 && o.Anchors != b.Observation(i-1).Anchors:
		r.life.image = o.Anchors
	}
	r.life.fetched = r.mayBeFetched(i)
	r.seed()
	if r.tracksKeys() && (r.life.born || o.HasLearned) {
		trusted &= r.mayKeep()
		stored := trusted
		if accepted == 0 && r.life.born {
			stored = r.storable(&forecast, trusted, now)
		}
		r.store.Seed(r.profile, r.supported, trusted, b.AnchorsAsDS)
		r.store.ResumeWith(stored, &forecast)
		if r.life.born && r.store.Stored() != r.store.Trusted && r.restartedOnItsState(now) {
			r.store.ForgetUnsaved()
		}
		seenAt := now
		if o.Observed {
			seenAt = o.At
		}
		r.store.AcceptedBy(r.latestAcceptance(seenAt), ^r.World.InitialSigners, &forecast)
		r.holdLearned(o)
		for keys := r.store.Pending; keys != 0; keys &= keys - 1 {
			r.particular()
			r.watchLeeway(keys&-keys, r.clock.timeOf(r.store.HoldDownEndOf(keys&-keys))-r.profile.AddHoldDown)
		}
		if r.life.born {
			r.weighEarlyKeys(r.World.PublishedAt(now), now)
		}
		r.store.Off = r.store.Off && !r.evidence.open
	}
	r.life.frozen, r.upkeep.sighting = nil, sighting{}
	r.upkeep.late.keys = 0
	r.freezeIfReadOnly(now)
	if r.life.born && !r.evidence.awaited {
		r.blame.missed, r.blame.forgotten = 0, 0
		r.miss(r.World.PublishedAt(now))
	}
}

// storable returns the keys that the resolver can have stored, where only its image is observed. A date on that does
// not store a key that was shipped early: it must have been published at the first start, or been learned since.
func (r *Resolver) storable(forecast *rfc5011.Store, image keyset.Keys, now int64) keyset.Keys {
	w, first := r.World, r.behaviour.Born
	signing := root.SignersOf(w.SignedAt(now)) & w.PublishedAt(now)
	if signing&image == 0 { // It has had no set to make a state from.
		return image
	}
	if !forecast.Seeded() {
		signing |= forecast.Stored()
	}
	if image&^signing == 0 {
		return image
	}
	if first > keyset.Always || r.behaviour.State == population.Lost {
		r.particular()
	}
	if r.behaviour.State == population.Lost {
		first = r.started
	}
	return signing | w.PublishedAt(max(first, dawn))
}

// restartedOnItsState reports whether it has started again before a moment, on the state that its first start made.
func (r *Resolver) restartedOnItsState(now int64) bool {
	b := r.behaviour
	r.particular()
	return b.State != population.Lost && (r.started > max(b.Born, dawn) || r.restarts.Before(now) > b.Born)
}

// holdLearned starts the hold-downs that were seen to be running.
func (r *Resolver) holdLearned(o population.Observation) {
	for _, learned := range o.Learned {
		if learned.PendingSince != keyset.Always && learned.Key&r.mayKeep() != 0 {
			firstSeen := &r.World.Sets[r.World.SetAt(min(learned.PendingSince, o.At-1))]
			r.store.Hold(learned.Key, firstSeen, r.clock.elapsed(learned.PendingSince))
			if r.profile.NeedsTwoSightings && r.store.Pending&learned.Key != 0 {
				r.weighSecondSighting(learned, firstSeen, o.At)
			}
		}
	}
}

// weighSecondSighting follows an observation of a pending key, which does not show whether that was seen twice. It was
// if a later probe verified a set. Where that is open, the key is unsure until one does. So it is if a probe was due
// after the hold-down, since the key would then not be pending.
func (r *Resolver) weighSecondSighting(learned population.Learned, firstSeen *keyset.KeySet, observed int64) {
	since, ttl := learned.PendingSince, firstSeen.TTL
	vouchers := (firstSeen.Signers | r.store.Trusted) &^ r.store.Pending
	interval := r.probeInterval(r.probedTTL(ttl), keyset.Never)
	soonest, latest := r.probesAgainBy(since, 2*r.probeCycle(ttl)-interval), r.probesAgainBy(since, interval)
	ends := r.clock.timeOf(r.store.HoldDownEndOf(learned.Key))
	var lag int64
	if len(r.Upstreams) > 0 {
		lag = ttl
	}
	var once, twice bool
	if first := min(since, observed-1); r.World.ServesSignedBy(vouchers, first-lag, first) {
		once = soonest > observed || !r.World.ServesSignedBy(vouchers, soonest-lag, observed)
		twice = latest <= observed && r.sureToVerify(vouchers, soonest, latest)
	} else { // A plan that starts after a switch does not date that. It is taken to have waited for the hold-down.
		once, twice = soonest > max(observed, 0), latest <= min(ends, max(observed, 0))
	}
	overdue := r.profile.PromotesUnverified && r.behaviour.Born <= ends && r.oversleeps() == 0 &&
		r.probesAgainBy(ends, interval) < observed
	switch {
	case once:
		r.store.SeenOnce(learned.Key)
	case !twice || overdue:
		r.evidence.unsure.ended |= learned.Key
	}
}

// sureToVerify reports whether a probe between two past moments got a set that one of some keys signs, whichever site
// it asked. What its caches had then is not kept.
func (r *Resolver) sureToVerify(keys keyset.Keys, from, to int64) bool {
	if len(r.Upstreams) > 0 || r.mayMissReplies(from, to) {
		return false
	}
	w, sites := r.World, uint64(0)
	for _, then := range w.Worlds {
		if then.Lasts.From <= to && from < then.Lasts.To {
			sites |= then.SitesAskedBy(r.behaviour)
		}
	}
	for ; sites != 0; sites &= sites - 1 {
		i := bits.TrailingZeros64(sites)
		site := &w.Sites[i]
		for _, transport := range []keyset.Transport{keyset.UDP, keyset.TCP} {
			out, until := keyset.Within(site.Outages[transport], from)
			if capacity, _ := site.CapacityAt(transport, from); out || until <= to || capacity == 0 {
				return false
			}
		}
		for _, s := range w.Served[i].Between(from, to) {
			if set := &w.Sets[s.Set]; root.SignersOf(set)&keys == 0 || set.Expiration < min(s.To, to) {
				return false
			}
		}
	}
	return true
}

// mayMissReplies reports whether its own path or clock can have kept a sound set from it between two moments.
func (r *Resolver) mayMissReplies(from, to int64) bool {
	b := r.behaviour
	changed := func(m population.Mended) bool { return m.At >= from && m.At <= b.ObservedAt }
	if b.LossPPB > 0 || b.ClockOffset != 0 || slices.ContainsFunc(r.mends, changed) {
		return true
	}
	largest := r.largestOverUDP()
	if b.LosesFragments() {
		largest = min(largest, int32(b.Unfragmented()))
	}
	reshaped := from < r.World.Lasts.From
	return (!b.TCP || b.LosesFragments()) && (reshaped || r.World.SignsLarger(largest, from).From <= to)
}

// probesAgainBy returns the latest that it does after a moment, given the gap between its probes while it runs.
func (r *Resolver) probesAgainBy(after, gap int64) int64 {
	next := after + gap
	for _, start := range r.startsIn(keyset.Span{From: after + 1, To: next}) {
		next = min(next, start)
	}
	for _, outage := range r.behaviour.Outages {
		if outage.Contains(next) {
			return outage.To
		}
	}
	return next
}
