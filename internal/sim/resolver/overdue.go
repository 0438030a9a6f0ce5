package resolver

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A cache with keeps_expired_set gives a TTL that may outlast the signatures. A probe or a restart replaces its own
// copy, but not that of a cache below it. Such a copy is overdue once it has expired. Whether it was fetched before
// that replacement is luck, so the clients of the lower cache are in doubt.

// Overdue bounds such copies. The zero value is none.
type Overdue struct {
	// TTL is the longest that one came with, and By how long past its expiry one may be kept.
	TTL, By int32
	// SlowPPB adds to that what a clock has lost since the plan's start.
	SlowPPB int32
}

func (o Overdue) join(other Overdue) Overdue {
	return Overdue{max(o.TTL, other.TTL), max(o.By, other.By), max(o.SlowPPB, other.SlowPPB)}
}

// gone returns when every such copy of a leftover has.
func (o Overdue) gone(set *keyset.KeySet, replaced int64) int64 {
	lost := max(set.Expiration, 0) * int64(o.SlowPPB) / draw.Billion
	return min(replaced+min(set.TTL, int64(o.TTL)), set.Expiration+int64(o.By)+lost)
}

// wholeTTL returns that of its Service.
func (r *Resolver) wholeTTL() int32 {
	switch p := r.profile; {
	case p.RelaysTransport:
		return r.forwarding.wholeTTL
	case p.KeepsExpiredSet && !r.store.Off && (r.automatic || r.mayHaveLostLeftover()):
		return int32(p.CappedTTL(math.MaxInt32))
	}
	return 0
}

// mayHaveLostLeftover reports whether it last started within a TTL of a leftover's being replaced. With fixed anchors
// it otherwise hands on for itself what a lower cache would keep.
func (r *Resolver) mayHaveLostLeftover() bool {
	for _, left := range r.World.leftoversAfter(r.started - r.profile.CappedTTL(math.MaxInt32)) {
		if left.replaced > r.started {
			break
		}
		if set := &r.World.Sets[left.set]; set.Signers != 0 && r.started < left.replaced+set.TTL {
			return true
		}
	}
	return false
}

// leftoversAfter returns those that are replaced after a moment.
func (w *World) leftoversAfter(moment int64) []leftover {
	first, _ := slices.BinarySearchFunc(w.leftovers, moment+1, func(left leftover, at int64) int {
		return cmp.Compare(left.replaced, at)
	})
	return w.leftovers[first:]
}

// ownOverdue bounds the copies that it may keep itself. One that cuts the TTL at the expiry does so by its own clock.
func (r *Resolver) ownOverdue() Overdue {
	p, ttl := r.profile, r.forwarding.wholeTTL
	longest := p.CappedTTL(int64(ttl))
	switch behind, slow := -r.lastingError(0), -r.clock.driftPPB; {
	case ttl == 0 || p.RelaysTransport:
	case r.behaviour.Validation == population.Off || p.KeepsExpiredSet && !r.tracksKeys():
		return Overdue{TTL: ttl, By: int32(longest)}
	case behind > 0 || slow > 0:
		return Overdue{ttl, int32(min(roundUp(behind), longest)), int32(roundUp(slow))}
	}
	return Overdue{}
}

// roundUp returns a power of two, or zero for less than one, so that caches with alike clocks give the same Service.
func roundUp(n int64) int64 {
	if n <= 0 {
		return 0
	}
	return 1 << bits.Len64(uint64(n-1))
}

// weighOverdueCopies notes whether its caches may give it one that it rejects, and returns when that may change.
func (r *Resolver) weighOverdueCopies(a *answers, now int64) (until int64) {
	f := &r.forwarding
	f.mayGetOverdue, until = false, keyset.Never
	if a.overdue == (Overdue{}) || r.store.Off {
		return until
	}
	for _, left := range r.World.leftoversAfter(now - int64(a.overdue.TTL)) {
		if left.replaced >= until {
			break
		}
		set := &r.World.Sets[left.set]
		from, gone := max(set.Expiration+1, left.replaced), a.overdue.gone(set, left.replaced)
		switch {
		case set.Signers == 0, gone <= max(from, now), a.sites != 0 && a.sites>>left.site&1 == 0:
		case now < from:
			until = min(until, from)
		default:
			f.mayGetOverdue, until = f.mayGetOverdue || !r.toleratesExpiry(gone-set.Expiration, now), min(until, gone)
		}
	}
	return until
}
