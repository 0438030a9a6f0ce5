package rfc5011

import (
	"halvard.example/rollcall/internal/base/tape"
	"halvard.example/rollcall/keyset"
)

// Exchange saves the state to a tape, or loads it into a store that has only been seeded.
func (s *Store) Exchange(t *tape.Tape) {
	var timed keyset.Keys
	for key := range each(s.supported) {
		if s.since[key] != 0 || s.vouchers[key] != 0 || s.ttlMinutes[key] != 0 {
			timed |= 1 << key
		}
	}
	tape.Numbers(t, &timed, &s.Trusted, &s.Missing, &s.Pending, &s.Revoked, &s.seenTwice, &s.withdrawn, &s.digests, &s.unsaved, &s.unrevoked)
	t.Flags(&s.seeded, &s.Off)
	for key := range each(timed) {
		tape.Numbers(t, &s.since[key])
		tape.Numbers(t, &s.vouchers[key])
		minutes := int32(s.ttlMinutes[key])
		tape.Numbers(t, &minutes)
		s.ttlMinutes[key] = uint16(minutes)
	}
}
