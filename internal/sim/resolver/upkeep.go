package resolver

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/rfc5011"
	"halvard.example/rollcall/verdict"
)

// upkeep is what mends a resolver's anchors from outside: its owner (repair_after), or a helper (anchor_refresh).
type upkeep struct {
	// repairAt is when the owner will step in, and refreshAt when the helper will next find work.
	// Each may be keyset.Never.
	repairAt, refreshAt int64
	// masking is zero unless its owner's time was running when it began to get a set that has expired.
	masking masking
	late    lateRepair
	// wanted holds the keys that the owner will have to add.
	wanted keyset.Keys
	// signers holds those of the last set that it received, if its owner may ever go by that.
	signers keyset.Keys
	// refreshFor holds the anchors for which refreshAt was worked out, if it has been planned.
	refreshFor keyset.Keys
	planned    bool
	// sighting is the helper's own hold-down, for anchors that the resolver does not track.
	sighting sighting
}

// A masking is a time in which a resolver that lacks a key fails on an expired set instead. If that is over by until,
// its owner keeps to repairAt. A cache may hand such a set on for the rest of its TTL, and whether it does is luck.
type masking struct{ repairAt, until int64 }

// A sighting is the new keys that a helper has found in its runs since some time, with no install in between.
type sighting struct {
	keys  keyset.Keys
	since int64
}

var purposeRefresh = draw.NewPurpose("anchor refresh")

// see notes a set that it has received.
func (r *Resolver) see(set int32) {
	r.seen = set
	if r.behaviour.RepairAfter > 0 || r.prospects.repaired {
		r.upkeep.signers = root.SignersOf(&r.World.Sets[set])
	}
}

// planUpkeep brings both times up to date after an event.
func (r *Resolver) planUpkeep(now int64) {
	if b := r.behaviour; b.RepairAfter|b.AnchorRefresh.Every != 0 {
		r.replanUpkeep(now)
	}
}

func (r *Resolver) replanUpkeep(now int64) {
	b := r.behaviour
	u := &r.upkeep
	was := r.upkeep
	if b.RepairAfter > 0 {
		u.wanted = r.wantedKeys()
	}
	var expired *keyset.KeySet
	if r.life.on && !r.life.crashed && r.cache.trouble == verdict.SignatureExpired {
		expired = &r.World.Sets[max(r.seen, 0)]
	}
	r.awaitOwner(u.wanted, expired, now)
	r.followLateRepair(now)
	outdated := !u.planned || u.refreshAt <= now || u.refreshFor != r.store.Trusted
	if b.AnchorRefresh.Every > 0 && !r.evidence.awaited && outdated {
		u.refreshAt = r.nextRefresh(now)
		u.refreshFor = r.store.Trusted
		u.planned = true
	}
	if *u != was {
		r.unrepeatable()
		r.scheduleLife(now)
	}
}

// awaitOwner keeps the time of repair_after, given the keys for want of which it fails, or the expired set on which.
func (r *Resolver) awaitOwner(wanted keyset.Keys, expired *keyset.KeySet, now int64) {
	u := &r.upkeep
	switch running := u.repairAt != keyset.Never; {
	case wanted == 0 && expired == nil:
		u.repairAt, u.masking = keyset.Never, masking{}
	case wanted == 0 && running:
		u.repairAt, u.masking = keyset.Never, masking{u.repairAt, now + expired.TTL + r.retryCycle(true)}
	case wanted == 0, running:
	case u.masking != masking{} && now <= u.masking.until:
		u.repairAt, u.masking = max(u.masking.repairAt, now+1), masking{}
	default:
		u.repairAt, u.masking = max(now, r.tendedFrom())+r.behaviour.RepairAfter, masking{}
	}
}

// retryCycle returns the gap between fetches that fail, with a reply or without.
func (r *Resolver) retryCycle(answered bool) int64 {
	if answered {
		return max(r.profile.RetryWhenFailing, r.profile.BogusTTL, 1)
	}
	return max(r.route.Budget()+r.profile.RetryWhenFailing, 1)
}

// tendedFrom returns the first moment at which an owner or a helper may replace the anchors. Anchors without a date
// describe the plan's start. So if they are stale, nobody has replaced them before that, unless an install did.
func (r *Resolver) tendedFrom() int64 {
	switch b := r.behaviour; {
	case r.hasUndatedState():
		return 0
	case b.Born > keyset.Always || b.Observed || b.Anchors&r.World.InitialSigners != 0:
		return keyset.Always
	case len(b.Installs) > 0:
		return min(b.Installs[0].At, 0)
	}
	return 0
}

func (r *Resolver) isTended(now int64) bool {
	if r.reached(now, 0) {
		return true
	}
	r.particular()
	return r.reached(now, r.tendedFrom())
}

// doUpkeep does what is due.
func (r *Resolver) doUpkeep(now int64) {
	if now < min(r.upkeep.refreshAt, r.upkeep.repairAt) {
		return
	}
	r.particular()
	if now >= r.upkeep.refreshAt && r.life.on && !r.life.crashed &&
		(r.refresh(now) || r.track(r.homeSet(now), now)) {
		r.halt()
		r.fetchFirst(now)
	}
	switch {
	case now < r.upkeep.repairAt:
	case r.evidence.awaited: // It is yet to be seen without the keys, so its owner was not in time.
		r.upkeep.repairAt = r.looks.next + r.behaviour.RepairAfter
	default:
		r.upkeep.repairAt = keyset.Never
		if r.wantedKeys() != 0 {
			r.repair(now)
		}
	}
}

// wantedKeys returns the keys for want of which it is failing, if it could use them and has the time.
func (r *Resolver) wantedKeys() keyset.Keys {
	untrusted := r.cache.trouble != verdict.NoCause && r.cache.trouble == r.blame.untrusted
	if !r.life.on || r.life.crashed || r.life.clockSetAt != keyset.Never || !untrusted && !r.store.Off {
		return 0
	}
	return r.upkeep.signers & r.supported &^ (r.store.Trusted | r.store.Revoked)
}

// repair puts the signing keys into the image and the stored state, and restarts the daemon.
func (r *Resolver) repair(now int64) {
	had := r.store.Trusted
	r.addKeys(r.wantedKeys() | root.SignersOf(&r.World.Sets[r.World.SetAt(now)]))
	if late := &r.upkeep.late; late.doubt != verdict.NoCause {
		late.keys |= r.store.Trusted &^ had
	}
	r.repairs++
	r.startDaemon(now)
}

// refresh replaces anchors that no longer verify with the keys that are published and not revoked,
// and reports whether it did. Like unbound-anchor, it can do nothing on a read-only disk, and
// leaves a trust point alone that revocation has deleted.
func (r *Resolver) refresh(now int64) bool {
	b, set := r.behaviour, r.homeSet(now)
	if !r.wouldRefresh(set, now) {
		return false
	}
	keys := set.Published | r.anchorsNewerThan(set, now)
	r.evidence.unsure = unsure{}
	if r.tracksKeys() && r.forwarding.above.Doubt == verdict.Opaque && r.store.Trusted&^set.Revoked == 0 {
		r.evidence.unsure = unsure{begun: keys, opaque: true} // That cache may have shown it the revocation first.
	}
	r.store.Seed(r.profile, r.supported, keys, false)
	r.store.Resume()
	if !r.tracksKeys() && b.State != population.Lost {
		r.life.image = keys // Static anchors have no other place to be kept in.
	}
	r.refreshes++
	return true
}

// anchorsNewerThan returns those that are published, although a site that lags does not show them yet.
func (r *Resolver) anchorsNewerThan(set *keyset.KeySet, now int64) keyset.Keys {
	w := r.World
	unlisted := r.sureAnchors() &^ (set.Published | set.Revoked | w.InitialSigners | w.OtherKey())
	if unlisted == 0 {
		return 0
	}
	r.unrepeatable()
	return unlisted & w.PublishedAt(now)
}

func (r *Resolver) wouldRefresh(set *keyset.KeySet, now int64) bool {
	return (!r.evidence.awaited || r.isSeenRestored(set)) && r.needsRefresh(set) && r.canWrite(now) && r.isTended(now)
}

// isSeenRestored reports whether the awaited observation confirms that a helper gives it back an initial signer of a
// set at a start: it shows every key that the helper would install.
func (r *Resolver) isSeenRestored(set *keyset.KeySet) bool {
	return r.evidence.open && r.behaviour.AnchorRefresh.AtStart && root.SignersOf(set)&r.World.InitialSigners != 0 &&
		set.Published&^r.observedKeys() == 0
}

func (r *Resolver) canWrite(now int64) bool {
	return !r.behaviour.TurnsReadOnly() || !r.reached(now, r.behaviour.ReadOnlyFrom)
}

// homeSet returns the set that a helper gets.
func (r *Resolver) homeSet(now int64) *keyset.KeySet {
	return &r.World.Sets[r.served(int(r.route.Home), now)]
}

// track follows RFC 5011 for static anchors, as unbound-anchor does at each run, and reports whether they changed.
func (r *Resolver) track(set *keyset.KeySet, now int64) bool {
	keys, verified := r.newKeys(set)
	seen := &r.upkeep.sighting
	switch {
	case !verified || !r.canWrite(now):
	case set.Revoked&r.life.image != 0:
		r.life.image &^= set.Revoked
		r.seed()
		r.refreshes++
		return true
	case keys != seen.keys:
		*seen = sighting{keys, now}
	case keys != 0 && now >= seen.since+rfc5011.AddHoldDown(set.TTL):
		r.addKeys(keys)
		r.refreshes++
		*seen = sighting{}
		return true
	}
	return false
}

// newKeys returns the keys that the helper could learn from a set, if it tracks the anchors and they verify that set.
func (r *Resolver) newKeys(set *keyset.KeySet) (keys keyset.Keys, verified bool) {
	if r.tracksKeys() || r.evidence.awaited || r.behaviour.State == population.Lost {
		return 0, false
	}
	return set.Published & r.supported &^ (r.store.Trusted | r.store.Revoked), root.SignersOf(set)&r.store.Trusted != 0
}

// helperDue returns the time from which a run of the helper would change something while a set is served.
func (r *Resolver) helperDue(set *keyset.KeySet) int64 {
	keys, verified := r.newKeys(set)
	switch seen := r.upkeep.sighting; {
	case r.needsRefresh(set):
		return r.tendedFrom()
	case verified && (keys != seen.keys || set.Revoked&r.life.image != 0):
		return keyset.Always
	case verified && keys != 0:
		return seen.since + rfc5011.AddHoldDown(set.TTL)
	}
	return keyset.Never
}

func (r *Resolver) needsRefresh(set *keyset.KeySet) bool {
	usable, deleted := root.SignersOf(set)&r.supported, r.store.Off && r.store.Revoked != 0
	return usable != 0 && usable&r.store.Trusted == 0 && !deleted
}

// helperRuns returns the times of the helper's runs. Each resolver's timer has a phase of its own.
func (r *Resolver) helperRuns() population.Cycle {
	every := r.behaviour.AnchorRefresh.Every
	phase := (r.key.For(purposeRefresh).Below(0, every) - r.World.Calendar(0)) % every
	return population.Cycle{First: phase + (dawn/every-1)*every, Every: every}
}

// nextRefresh returns the helper's first run after now that would find work, with the anchors as they are.
func (r *Resolver) nextRefresh(now int64) int64 {
	b, served := r.behaviour, &r.World.Served[r.route.Home]
	runs := r.helperRuns()
	until := r.World.End
	if b.TurnsReadOnly() {
		until = min(until, b.ReadOnlyFrom)
	}
	for _, stretch := range served.Stretches[served.At(now+1):] {
		if due := r.helperDue(&r.World.Sets[stretch.Set]); due != keyset.Never {
			if run := runs.From(max(stretch.From, now+1, due)); run < min(stretch.To, until) {
				return run
			}
		}
	}
	return keyset.Never
}
