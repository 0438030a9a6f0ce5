package resolver

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/sim/root"
)

// There is one rule for shared caches. An upstream offers every DNSKEY RRset that it might return, and says if it might
// return none. A client validates only if it would with each.
//
// This file has the list in which they are offered. stray.go says what a cache puts there, beside the sets that its own
// servers differ in (choice.go), and risk.go what a client makes of it.

// An offerKind says how a cache may come to return a key set, or none, and so which clients can get that.
type offerKind uint8

const (
	// cachedSet is a set that the cache may as well be holding. Every fetch is taken to get the worst of these.
	cachedSet offerKind = iota + 1
	// keptSet is one that it may have from a fetch at another time, even after the RRSIGs have expired.
	keptSet
	// relayedSet is the root's own reply to a query that it passes on, with the whole TTL.
	relayedSet
	// firstReply is a bogus set after which it asked another server, and uncheckedSet one that it has stored without
	// validating it. Only a query with the CD bit gets these.
	firstReply
	uncheckedSet
	// repeatedSet is one that it repeats only to the probes of RFC 5011.
	repeatedSet

	// These bring no set. The second of each pair meets only queries without the CD bit, and only those over TCP.
	servfail
	servfailUnlessCD
	timeout
	timeoutOverTCP
)

// An offer is one thing that a cache might return: a kind, and the place of a set in the timeline.
type offer uint32

const offerKindBits = 4

func offerOf(kind offerKind, set int32) offer { return offer(set)<<offerKindBits | offer(kind) }

func (o offer) kind() offerKind { return offerKind(o & (1<<offerKindBits - 1)) }
func (o offer) set() int32      { return int32(o >> offerKindBits) }
func (o offer) hasSet() bool    { return o.kind() < servfail }

// Offers lists what a cache might return in place of the copy that it is simulated to hold. The zero value is empty.
// The list is sorted, with the newest set first, so two of them can be compared.
type Offers [8]offer

func (all *Offers) empty() bool { return all[0] == 0 }

func (all *Offers) list() []offer {
	if n := slices.Index(all[:], 0); n >= 0 {
		return all[:n]
	}
	return all[:]
}

// add puts an offer in the list. Of sets that differ only in their dates, the oldest and the newest stand for all.
// A list that overflows offers SERVFAIL, which is at least as bad as what it leaves out.
func (all *Offers) add(w *root.World, o offer) {
	if slices.Contains(all.list(), o) {
		return
	}
	var room [len(all) + 1]offer
	list := append(append(room[:0], all.list()...), o)
	slices.SortFunc(list, func(a, b offer) int { return cmp.Compare(b, a) })
	alike, middle := 0, 0
	for i, other := range list {
		if other.kind() == o.kind() && w.DifferOnlyInDates(other.set(), o.set()) {
			alike++
			if alike == 2 {
				middle = i
			}
		}
	}
	if alike > 2 {
		list = slices.Delete(list, middle, middle+1)
	}
	if len(list) > len(all) {
		list[len(all)-1] = offerOf(servfail, 0)
	}
	copy(all[:], list)
}

func (all *Offers) addAll(w *root.World, others *Offers) {
	for _, o := range others.list() {
		all.add(w, o)
	}
}

// Sets yields those that are offered.
func (all *Offers) Sets(yield func(set int32) bool) {
	for _, o := range all.list() {
		if o.hasSet() && !yield(o.set()) {
			return
		}
	}
}

func (all *Offers) has(kind offerKind) bool {
	return slices.ContainsFunc(all.list(), func(o offer) bool { return o.kind() == kind })
}
