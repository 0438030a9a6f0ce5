// Package rfc5011 is the trust-anchor state machine of RFC 5011 section 4.
//
// Times are seconds as the resolver's own clock counts them.
package rfc5011

import (
	"cmp"
	"iter"
	"math/bits"

	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Store is one resolver's trust point. A key in none of its sets is in state Start or Removed.
type Store struct {
	profile   *profile.Profile
	records   records
	stamps    stamps
	supported keyset.Keys
	States
}

// States is the part of a Store that does not hold times. Two of them can be compared.
type States struct {
	// Trusted holds the keys in state Valid or Missing.
	Trusted keyset.Keys
	Missing keyset.Keys
	Pending keyset.Keys
	Revoked keyset.Keys
	// seenTwice holds the pending keys with more than one sighting, if the program needs two.
	seenTwice keyset.Keys
	// withdrawn holds the revoked keys that the last verified set lacked, if the remove hold-down waits for that.
	withdrawn keyset.Keys
	// digests holds the configured DS anchors until the first verified set.
	digests keyset.Keys
	// unsaved holds the trusted keys that are not in the stored state. They may be pending there.
	unsaved keyset.Keys
	// seeded is set from configuration until the first verified set.
	seeded bool
	// Off is set once the trust point is deleted, and the resolver no longer validates.
	Off bool
}

// Seed replaces the state by configured anchors. Keys of an unsupported algorithm are ignored.
func (s *Store) Seed(p *profile.Profile, supported, anchors keyset.Keys, asDS bool) {
	*s = Store{profile: p, supported: supported, States: States{Trusted: anchors & supported, seeded: true}}
	s.Off = s.Trusted == 0
	if asDS {
		s.digests = s.Trusted
	}
}

// Seeded reports whether the anchors are still the configured ones, with no set verified yet.
func (s *Store) Seeded() bool { return s.seeded }

// Empty reports whether it has forgotten its last key without ceasing to validate.
func (s *Store) Empty() bool { return !s.Off && s.Trusted|s.Pending|s.Revoked == 0 }

// Resume marks the state as one that an earlier run of the program stored.
func (s *Store) Resume() { s.seeded, s.digests = false, 0 }

// ResumeWith is Resume, if only some of the configured anchors were published when they were stored.
// Any other that the program did not store keeps the hold-down that it has in an earlier state.
func (s *Store) ResumeWith(published keyset.Keys, earlier *Store) {
	configured := s.Trusted
	s.save(published)
	waiting := earlier.Pending & configured &^ s.Stored()
	s.Pending |= waiting
	s.seenTwice |= earlier.seenTwice & waiting
	for key := range each(waiting) {
		s.records.set(key, earlier.records.get(key))
		s.stamp(1<<key, earlier.stamps.get(key))
	}
}

// Trust adds keys as if their hold-down had ended (the AddTime event).
func (s *Store) Trust(keys keyset.Keys) {
	s.Trusted |= keys & s.supported &^ s.Revoked
	s.unsaved &^= keys
	s.digests &^= keys
	s.forgetPending(s.Stored())
	s.Off = s.Off && s.Trusted == 0
}

// accept trusts keys that the program has found for itself.
func (s *Store) accept(keys keyset.Keys, now int64) {
	s.Trust(keys)
	if s.profile.DistrustsLaterKeys {
		s.stamp(keys, now)
	}
}

// AcceptedBy dates the keys that are seen to be trusted. Those that an earlier state had are as old as they were there.
// Of the rest, the recent ones count as accepted now, and the others are of unknown age.
func (s *Store) AcceptedBy(now int64, recent keyset.Keys, earlier *Store) {
	if !s.profile.DistrustsLaterKeys {
		return
	}
	s.stamp(s.Stored()&recent, now)
	for key := range each(s.Stored() & earlier.Stored()) {
		s.stamp(1<<key, earlier.stamps.get(key))
	}
}

// StartBehind is a start on stored state with a clock that has fallen back (distrusts_later_keys). A key that was
// accepted later is pending until that time comes again. One of unknown age counts as accepted at heldSince.
func (s *Store) StartBehind(now, heldSince int64) {
	if !s.profile.DistrustsLaterKeys || s.seeded {
		return
	}
	for key := range each(s.Trusted) {
		accepted := s.stamps.get(key)
		if accepted == longAgo || accepted == 0 {
			accepted = heldSince
		}
		if accepted > now {
			s.Trusted &^= 1 << key
			s.Missing &^= 1 << key
			s.Pending |= 1 << key
			s.stamp(1<<key, accepted-s.profile.AddHoldDown)
		}
	}
}

// Hold adds keys that have been pending since some earlier time, and regularly seen in a set like the given one.
func (s *Store) Hold(keys keyset.Keys, set *keyset.KeySet, since int64) {
	keys &= s.supported &^ s.Trusted
	s.seenTwice |= keys
	s.startHoldDown(keys, set.Signers, set.TTL, since)
}

// SeenOnce says that some pending keys have had no sighting but their first.
func (s *Store) SeenOnce(keys keyset.Keys) { s.seenTwice &^= keys }

// startHoldDown makes keys pending (sections 2.2 and 2.4.1). A hold-down that the TTL lengthens is
// kept as one that starts later.
func (s *Store) startHoldDown(keys, vouchers keyset.Keys, ttl, now int64) {
	s.Pending |= keys
	s.stamp(keys, now+s.profile.HoldDown(ttl)-s.profile.AddHoldDown)
	s.storeTTL(keys, ttl)
	for key := range each(keys) {
		s.setVouchers(key, vouchers)
	}
}

func (s *Store) setVouchers(key int, vouchers keyset.Keys) {
	r := s.records.get(key)
	r.vouchers = vouchers
	s.records.set(key, r)
}

// storeTTL notes the TTL of the set from which keys are taken (probe_uses_stored_ttl).
func (s *Store) storeTTL(keys keyset.Keys, ttl int64) {
	if !s.profile.ProbeUsesStoredTTL {
		return
	}
	for key := range each(keys) {
		r := s.records.get(key)
		r.ttl = int32(s.profile.CappedTTL(ttl))
		s.records.set(key, r)
	}
}

// StoredTTL returns the shortest TTL stored with any key, given that with which the configured ones were written.
func (s *Store) StoredTTL(configured int64) int64 {
	shortest := keyset.Never
	for key := range each(s.Trusted | s.Pending | s.Revoked) {
		shortest = min(shortest, cmp.Or(int64(s.records.get(key).ttl), configured))
	}
	return shortest
}

// MissingSince sets the time from which the keys in state Missing have been so.
func (s *Store) MissingSince(since int64) { s.stamp(s.Missing, since) }

// Restart reloads the stored state (promotes_at_start, when_all_revoked).
func (s *Store) Restart(now int64) {
	s.ForgetUnsaved()
	if s.profile.PromotesAtStart {
		s.accept(s.older(s.Pending, now, s.profile.AddHoldDown), now)
	}
	if s.profile.WhenAllRevoked == profile.StopsAtRestart && s.Trusted|s.Pending == 0 {
		s.Off = true
	}
}

// ForgetUnsaved drops the keys that it trusts only in memory (saves_only_published).
func (s *Store) ForgetUnsaved() { s.Trusted, s.unsaved = s.Stored(), 0 }

// Stored returns the trusted keys that outlive a restart.
func (s *Store) Stored() keyset.Keys { return s.Trusted &^ s.unsaved }

// Verifies reports whether a trusted key signs the set. A revoked key vouches only for its own
// revocation (section 2.1).
func (s *Store) Verifies(set *keyset.KeySet) bool {
	return set.Signers&^set.Revoked&s.Trusted != 0
}

// HoldDownEnd returns the first time after now at which a pending key's hold-down ends, or keyset.Never.
func (s *Store) HoldDownEnd(now int64) int64 {
	return s.firstAfter(s.Pending, now, s.profile.AddHoldDown)
}

// HoldDownEndOf returns when the first hold-down of some keys ends or ended, or keyset.Never if none is pending.
func (s *Store) HoldDownEndOf(keys keyset.Keys) int64 {
	return s.firstAfter(s.Pending&keys, keyset.Always, s.profile.AddHoldDown)
}

// RemovalDue reports whether a revoked key's remove hold-down is over.
func (s *Store) RemovalDue(now int64) bool {
	return s.older(s.awaitingRemoval(), now, s.profile.RemoveHoldDown) != 0
}

// Timed reports whether any timer matters. One may even while Off is set, since a start can promote a key.
func (s *Store) Timed() bool { return s.Pending|s.Missing|s.Revoked != 0 }

// NextDeadline returns the first time after now at which any timer runs out, or keyset.Never.
func (s *Store) NextDeadline(now int64) int64 {
	deadline := min(s.HoldDownEnd(now), s.firstAfter(s.awaitingRemoval(), now, s.profile.RemoveHoldDown))
	if s.profile.KeepsMissingFor > 0 {
		deadline = min(deadline, s.firstAfter(s.Missing, now, s.profile.KeepsMissingFor))
	}
	return deadline
}

func (s *Store) firstAfter(keys keyset.Keys, now, wait int64) int64 {
	first := keyset.Never
	for key := range each(keys) {
		if end := s.stamps.get(key) + wait; end > now {
			first = min(first, end)
		}
	}
	return first
}

// older returns those of the keys that entered their state at least age ago.
func (s *Store) older(keys keyset.Keys, now, age int64) keyset.Keys {
	var old keyset.Keys
	for key := range each(keys) {
		if now-s.stamps.get(key) >= age {
			old |= 1 << key
		}
	}
	return old
}

func (s *Store) stamp(keys keyset.Keys, now int64) {
	for key := range each(keys) {
		s.stamps.set(key, int32(max(now, longAgo)))
	}
}

func (s *Store) forgetPending(keys keyset.Keys) {
	s.Pending &^= keys
	s.seenTwice &^= keys
}

func each(keys keyset.Keys) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; keys != 0; keys &= keys - 1 {
			if !yield(bits.TrailingZeros32(uint32(keys))) {
				return
			}
		}
	}
}
