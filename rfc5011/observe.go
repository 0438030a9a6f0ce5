package rfc5011

import (
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Observe applies RFC 5011's state table to a fetched key set. The set is timely
// if the resolver's clock lies within its signatures' validity.
// It returns the keys whose hold-down was running, and has started again.
func (s *Store) Observe(set *keyset.KeySet, timely bool, now int64) (postponed keyset.Keys) {
	if s.Off || !s.Timed() && !s.seeded && set.Revoked&s.Trusted == 0 && set.Published&s.supported == s.Stored() {
		return 0 // Nothing is new, and nothing is waiting.
	}
	if s.profile.PromotesUnverified {
		s.promote(s.Pending, now)
	}
	if timely {
		s.revoke(set, now)
	}
	switch {
	case s.Off:
	case timely && s.Verifies(set):
		postponed = s.learn(set, now)
	case s.profile.UnverifiedResetsTimers:
		postponed = s.held(s.Pending&set.Published, now)
		s.Postpone(postponed, now)
	}
	// With no key left to trust, only a pending one keeps such a program tending its state.
	if s.profile.WhenAllRevoked == profile.StopsAtRestart && s.Trusted == 0 && s.Pending != 0 {
		s.remove(set, now)
	}
	return postponed
}

// Heeds reports whether the anchors are a stored state, or a fetched set would verify with them or revoke one.
func (s *Store) Heeds(set *keyset.KeySet, timely bool) bool {
	after := *s
	after.Observe(set, timely, 0)
	return !s.seeded || after.States != s.States
}

// held returns those of the pending keys whose hold-down has not ended.
func (s *Store) held(keys keyset.Keys, now int64) keyset.Keys {
	return keys &^ s.older(keys, now, s.profile.AddHoldDown)
}

// Postpone starts the hold-down of pending keys again.
func (s *Store) Postpone(keys keyset.Keys, now int64) { s.stamp(keys, now) }

// Delay moves the times of some keys on, if they are known and no earlier than a moment.
func (s *Store) Delay(keys keyset.Keys, from, by int64) {
	for key := range each(keys & (s.Trusted | s.Pending | s.Revoked)) {
		if at := s.stamps.get(key); at >= from && at != 0 && at != longAgo {
			s.stamp(1<<key, min(at+by, farAhead))
		}
	}
}

// KeepLater puts back those of some keys' times that were later in an earlier state.
func (s *Store) KeepLater(keys keyset.Keys, earlier *Store) {
	for key := range each(keys) {
		s.stamp(1<<key, max(s.stamps.get(key), earlier.stamps.get(key)))
	}
}

// DropRevoked is all that a fetched key set can do to static anchors (static_drops_revoked).
func (s *Store) DropRevoked(set *keyset.KeySet) {
	dropped := s.Trusted & set.Revoked & set.Signers
	if dropped == 0 || !s.profile.StaticDropsRevoked {
		return
	}
	s.Trusted &^= dropped
	s.Off = s.Trusted == 0 && s.profile.WhenAllRevoked == profile.StopsValidating
}

// revoke is the RevBit event (section 2.1), and the deletion of the trust point (section 5).
func (s *Store) revoke(set *keyset.KeySet, now int64) {
	revoked := set.Revoked & set.Signers
	if s.profile.RevocationNeedsOtherSigner {
		if !s.Verifies(set) {
			return
		}
		revoked = set.Revoked
	}
	if s.profile.PromotesAtStart { // It tells a trusted key from a pending one only by the date.
		s.promote(s.Pending&revoked, now)
	}
	s.forgetPending(revoked)
	revoked &= s.Trusted
	if s.profile.IgnoresRevokedDS {
		revoked &^= s.digests // the revoke bit changes the key's digest
	}
	if revoked == 0 {
		return
	}
	s.Trusted &^= revoked
	s.Missing &^= revoked
	s.unsaved &^= revoked
	s.Revoked |= revoked
	s.stamp(revoked, now)
	s.Off = s.Trusted == 0 && s.profile.WhenAllRevoked == profile.StopsValidating
	if s.profile.RevocationResetsPending {
		s.dropVouchers(revoked, now)
	}
}

// dropVouchers abandons each unfinished hold-down that only revoked keys vouch for (section 2.2).
func (s *Store) dropVouchers(revoked keyset.Keys, now int64) {
	for key := range each(s.held(s.Pending, now)) {
		vouchers := s.records.get(key).vouchers &^ revoked
		s.setVouchers(key, vouchers)
		if vouchers == 0 {
			s.forgetPending(1 << key)
		}
	}
}

// learn is the NewKey, AddTime, KeyRem and KeyPres events of a verified set (section 4.1).
func (s *Store) learn(set *keyset.KeySet, now int64) (postponed keyset.Keys) {
	published := set.Published & s.supported
	if s.seeded {
		s.firstStart(published, set.TTL, now)
	}

	if absent := s.Pending &^ published; s.profile.KeepsAbsentPending {
		postponed = s.held(absent, now)
		s.Postpone(absent, now)
	} else {
		s.forgetPending(absent)
	}
	if s.profile.NeedsTwoSightings {
		s.seenTwice |= s.Pending & published
	}
	s.promote(s.Pending&published, now)
	if added := published &^ (s.Stored() | s.Pending | s.Revoked); added != 0 {
		s.startHoldDown(added, set.Signers&s.Trusted, set.TTL, now)
	}

	s.stamp(s.Stored()&^published&^s.Missing, now)
	s.Missing = s.Stored() &^ published
	if s.profile.KeepsMissingFor > 0 && s.Trusted != s.Missing {
		expired := s.older(s.Missing, now, s.profile.KeepsMissingFor)
		s.Trusted &^= expired
		s.Missing &^= expired
	}
	s.remove(set, now)
	return postponed
}

// remove is the RemTime event: a revoked key has been absent for the remove hold-down (sections 2.4.2 and 4.1).
// The real programs count from the revocation instead.
func (s *Store) remove(set *keyset.KeySet, now int64) {
	if s.profile.UnrevokedRestartsTimer {
		s.stamp(s.Revoked&set.Published, now)
	}
	if s.profile.RemoveHoldDownWhileAbsent {
		absent := s.Revoked &^ (set.Published | set.Revoked)
		s.stamp(absent&^s.withdrawn, now)
		s.withdrawn = absent
	}
	s.Revoked &^= s.older(s.awaitingRemoval(), now, s.profile.RemoveHoldDown)
	s.withdrawn &= s.Revoked
}

// awaitingRemoval returns the keys whose remove hold-down is running.
func (s *Store) awaitingRemoval() keyset.Keys {
	if s.profile.RemoveHoldDownWhileAbsent {
		return s.withdrawn
	}
	return s.Revoked
}

// firstStart turns configured anchors into state, at the first verified set.
func (s *Store) firstStart(published keyset.Keys, ttl, now int64) {
	s.storeTTL(s.digests&published, ttl)
	if s.profile.TrustsAllAtFirstStart {
		s.accept(published, now)
	}
	s.save(published)
}

// save stores the configured anchors, as far as the program does so with those that are not published.
func (s *Store) save(published keyset.Keys) {
	if s.profile.DropsUnpublishedDS {
		s.Trusted &^= s.digests &^ published
	}
	if s.profile.SavesOnlyPublished {
		s.unsaved = s.Trusted &^ published
	}
	s.Resume()
}

// promote trusts those of the pending keys whose hold-down has ended.
func (s *Store) promote(keys keyset.Keys, now int64) {
	if s.profile.NeedsTwoSightings {
		keys &= s.seenTwice
	}
	if keys != 0 {
		s.accept(s.older(keys, now, s.profile.AddHoldDown), now)
	}
}
