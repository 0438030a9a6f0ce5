// Package keyset turns a plan into the timeline of DNSKEY sets that the root serves.
//
// All times are whole seconds after the plan's start.
package keyset

import (
	"slices"
	"sort"
	"time"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/plan"
)

// Never is later than any moment of a plan, and Always is earlier.
// Both leave room to add or subtract a duration.
const (
	Never  = plan.Never
	Always = plan.Always
)

// MaxKeys is the most key-signing keys that one plan may name.
const MaxKeys = plan.MaxKeys

// UnfragmentedBytes is the UDP payload of a 1,500-byte IPv4 packet. A larger response travels in fragments.
const UnfragmentedBytes = 1472

// Keys is a set of key-signing keys. Bit i stands for Timeline.Keys[i].
type Keys uint32

// Key is one key-signing key.
type Key struct {
	Name string
	dnskey.Key
	// PublishedSince is when a key of the initial set first appeared: Always
	// for one of InitialSigners, and Never for a key outside the initial set.
	PublishedSince int64
}

// ZoneKey is one zone-signing key. It signs the zone's data.
type ZoneKey struct {
	// Name depends only on the plan's zone, and is never that of a key-signing key.
	Name string
	dnskey.Key
	// Published and Signing are times at the signer. A key may sign while it is not published (RFC 6781 section 4.1.4).
	Published, Signing Span
	// SignsKeySet is set if the key also signs the key sets that are made while it signs and is published.
	SignsKeySet bool
}

// KeySet is one signed version of the root's DNSKEY set.
type KeySet struct {
	// From is when the set leaves the signer. A site serves it one propagation delay later.
	From int64
	// Published holds the keys present without the revoke bit, Revoked those present with it.
	Published, Revoked Keys
	// Signers holds every key that signs the set, the revoked ones included.
	// While the signer makes bad signatures it is empty, and BadSigners holds those keys instead.
	Signers, BadSigners Keys
	// Inception and Expiration bound the signatures, both inclusive.
	Inception, Expiration int64
	TTL                   int64
	// Bytes is the wire size of the whole response.
	Bytes int
	// ZoneSince and ZoneUntil bound the time in which the zone's data carries a
	// signature by one of this set's zone-signing keys. They are Always and
	// Never when no other key signs before or after. Timeline.ZoneSigned tells algorithms apart.
	ZoneSince, ZoneUntil int64
}

// SameKeys reports whether two sets differ only in their dates, their zone-signing keys and their size.
func (s *KeySet) SameKeys(other *KeySet) bool {
	return s.Published == other.Published && s.Revoked == other.Revoked && s.TTL == other.TTL &&
		s.Signers == other.Signers && s.BadSigners == other.BadSigners
}

// Span is the time from From up to, not including, To.
type Span struct{ From, To int64 }

// Contains reports whether the moment lies in the span.
func (s Span) Contains(at int64) bool { return s.From <= at && at < s.To }

// Phase is the time from one step up to the next.
type Phase struct {
	// Step is the step's id, or "baseline".
	Step string
	Span
	// NextSigners holds the keys that remain signing after the plan next drops a
	// signer, if all are published by the phase's last second. Otherwise it is empty.
	NextSigners Keys
	// Stolen holds the keys that have been compromised by the phase's start.
	Stolen Keys
}

// Timeline is everything that a resolver can learn about the root during a plan.
type Timeline struct {
	Start time.Time
	// Keys is sorted by name.
	Keys []Key
	// ZoneKeys holds those that are published or sign in the time of Sets.
	ZoneKeys []ZoneKey
	// InitialSigners is what a resolver's image holds by default: the signers at the start, without any that is new.
	InitialSigners Keys
	// Sets is sorted by From. It continues the signing cycle backwards from the
	// start, so that Sets[0] is at least a TTL and a propagation delay older.
	Sets []KeySet
	// DataTTL is the longest TTL of signed zone data.
	DataTTL int64
	// BadData holds the times, at the signer, in which no key verifies the signatures of the zone's data.
	BadData []Span
	// ResignEvery is the signing cycle.
	ResignEvery int64
	// Layouts run from Always to Never, and Sites are those of the first.
	Layouts []Layout
	Sites   []Site
	// Phases has the baseline, which is empty if a step is at the very start, and then one for each step.
	Phases []Phase
	End    int64
	// FirstDate is the earliest date of the plan and its population, or Never. A simulation begins at Origin, which
	// is that date or else the start, within MaxPast. Only BuildFromOrigin sets them.
	FirstDate, Origin int64
	// Prelude is how long before the origin Sets begins at least. A set of that age has long expired.
	Prelude int64
}

// Names returns the names of the keys, sorted.
func (t *Timeline) Names(keys Keys) []string {
	names := []string{}
	for i, key := range t.Keys {
		if keys&(1<<i) != 0 {
			names = append(names, key.Name)
		}
	}
	return names
}

// OtherKey stands for any anchor that matches no key of the plan. It is the bit after those of Keys,
// so no set holds it and Names leaves it out. A plan of MaxKeys keys has none.
func (t *Timeline) OtherKey() Keys { return 1 << len(t.Keys) }

// Named returns the set of the keys with the given names. It ignores an unknown name.
func (t *Timeline) Named(names ...string) (keys Keys) {
	for i, key := range t.Keys {
		if slices.Contains(names, key.Name) {
			keys |= 1 << i
		}
	}
	return keys
}

// SetAt returns the index of the last set to leave the signer by the given moment, or 0 if none has.
func (t *Timeline) SetAt(at int64) int {
	return max(sort.Search(len(t.Sets), func(i int) bool { return t.Sets[i].From > at })-1, 0)
}

// PhaseAt returns the index of the phase that contains the moment. The baseline also takes all before the start.
func (t *Timeline) PhaseAt(at int64) int {
	return max(sort.Search(len(t.Phases), func(i int) bool { return t.Phases[i].From > at })-1, 0)
}
