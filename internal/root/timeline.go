// Package root turns a plan into the timeline of DNSKEY sets that the root serves.
//
// All times are whole seconds after the plan's start.
package root

import "math"

// Never is later than any moment of a plan, and Always is earlier.
// Both leave room to add or subtract a duration.
const (
	Never  int64 = math.MaxInt64 / 4
	Always int64 = -Never
)

// MaxKeys is the most key-signing keys that one plan may name.
const MaxKeys = 32

// Keys is a set of key-signing keys. Bit i stands for Timeline.Keys[i].
type Keys uint32

// Key is one key-signing key.
type Key struct {
	Name      string
	Algorithm uint8
	// PublishedSince is when a key of the initial set first appeared: Always
	// for an initial signer, and Never for a key outside the initial set.
	PublishedSince int64
}

// KeySet is one signed version of the root's DNSKEY set.
type KeySet struct {
	// From is when the set leaves the signer. A site serves it one propagation delay later.
	From int64
	// Published holds the keys present without the revoke bit, Revoked those present with it.
	Published, Revoked Keys
	// Signers holds every key that signs the set, the revoked ones included.
	Signers Keys
	// Inception and Expiration bound the signatures, both inclusive.
	Inception, Expiration int64
	TTL                   int64
	// Bytes is the wire size of the whole response.
	Bytes int
	// ZoneSince and ZoneUntil bound the time in which the zone's data carries a
	// signature by one of this set's zone-signing keys. They are Always and
	// Never when no other key signs before or after.
	ZoneSince, ZoneUntil int64
}

// Span is the time from From up to, not including, To.
type Span struct{ From, To int64 }

// Transport is UDP or TCP.
type Transport uint8

// The transports, in the order in which each second serves them.
const (
	UDP Transport = iota
	TCP
	Transports
)

// Site is one place that serves the root.
type Site struct {
	Name string
	// Share is the part of the resolvers that call this site home, in parts per billion.
	Share int64
	// Capacity is the attempts served each second, or Unlimited.
	Capacity    [Transports]int64
	Propagation int64
	// Outages are sorted and do not touch.
	Outages [Transports][]Span
}

// Unlimited is the capacity of a site that states none.
const Unlimited int64 = math.MaxInt64

// Phase is the time from one step up to the next.
type Phase struct {
	// Step is the step's id, or "baseline".
	Step string
	Span
	// NextSigners holds the keys that remain signing after the plan next drops a
	// signer, if all are published by the phase's last second. Otherwise it is empty.
	NextSigners Keys
}

// Timeline is everything that a resolver can learn about the root during a plan.
type Timeline struct {
	// Keys is sorted by name.
	Keys []Key
	// InitialSigners is what a resolver's image holds by default.
	InitialSigners Keys
	// Sets is sorted by From. It continues the signing cycle backwards from the
	// start, so that Sets[0] is at least a TTL and a propagation delay older.
	Sets []KeySet
	// DataTTL is the longest TTL of signed zone data.
	DataTTL int64
	Sites   []Site
	Phases  []Phase
	End     int64
}
