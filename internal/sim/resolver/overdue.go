package resolver

import (
	"math"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// A cache with keeps_expired_set gives a TTL that may outlast the signatures. If it follows RFC 5011, a probe replaces
// its own copy in time, but not that of a cache below it. Such a copy is overdue once it has expired. Whether it was
// fetched before that probe is luck, so the clients of the lower cache are in doubt.

// wholeTTL returns that of its Service.
func (r *Resolver) wholeTTL() int32 {
	switch p := r.profile; {
	case p.KeepsExpiredSet && r.automatic && !r.store.Off:
		return int32(p.CappedTTL(math.MaxInt32))
	case p.RelaysTransport:
		return r.forwarding.wholeTTL
	}
	return 0
}

// keepsOverdueCopy reports whether it may take such a TTL from its caches, and hand on the set for all of it.
func (r *Resolver) keepsOverdueCopy() bool {
	p := r.profile
	return r.forwarding.wholeTTL > 0 && !p.RelaysTransport &&
		(r.behaviour.Validation == population.Off || p.KeepsExpiredSet && !r.tracksKeys())
}

// overdueBy returns how long past its expiry it may keep a set that has expired by now, and when that may change.
func (r *Resolver) overdueBy(now int64) (seconds, until int64) {
	until = keyset.Never
	if len(r.World.leftovers) == 0 || !r.keepsOverdueCopy() {
		return 0, until
	}
	sites := r.sites()
	for _, left := range r.World.leftovers {
		set := &r.World.Sets[left.set]
		ttl := min(set.TTL, int64(r.forwarding.wholeTTL))
		from := max(set.Expiration+1, left.replaced)
		gone := min(left.replaced+ttl, set.Expiration+r.profile.CappedTTL(ttl))
		switch {
		case set.Signers == 0, gone <= max(from, now):
		case now < from:
			until = min(until, from)
		case sites != 0 && sites>>left.site&1 == 0:
			until = min(until, gone)
		default:
			seconds, until = max(seconds, gone-set.Expiration), min(until, gone)
		}
	}
	return seconds, until
}

// weighOverdueCopies notes what it may get and hand on, given the most by which its caches' copies may be overdue.
func (r *Resolver) weighOverdueCopies(theirs int32, now int64) {
	own, until := r.overdueBy(now)
	r.changesAt(until)
	f := &r.forwarding
	f.overdue = max(theirs, int32(own))
	f.mayGetOverdue = theirs > 0 && !r.store.Off && !r.toleratesExpiry(int64(theirs))
}
