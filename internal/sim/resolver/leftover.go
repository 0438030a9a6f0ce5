package resolver

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/keyset"
)

// A cache with keeps_unchecked_copy stores the reply that it fetches for a client that disables checking. Only a set
// that it validates replaces that copy before the TTL ends. When it was fetched is luck, so the client is in doubt.

// beyondAnySkew is the leaksExpired of a copy that no client accepts.
const beyondAnySkew = math.MaxInt32

// A leftover is a set that a site has stopped serving, and that has bad signatures or expires within a TTL of that.
type leftover struct {
	site     int
	set      int32
	replaced int64
}

// findLeftovers lists them in the order in which they are replaced.
func (w *World) findLeftovers() {
	w.leastSpare = math.MaxInt32
	for site := range w.Served {
		stretches := w.Served[site].Stretches
		for _, s := range stretches[:len(stretches)-1] {
			set := &w.Sets[s.Set]
			w.leastSpare = min(w.leastSpare, max(set.Expiration-s.To-set.TTL, 0))
			if set.Signers == 0 || set.Expiration < s.To+set.TTL {
				w.leftovers = append(w.leftovers, leftover{site, s.Set, s.To})
			}
		}
	}
	slices.SortStableFunc(w.leftovers, func(a, b leftover) int { return cmp.Compare(a.replaced, b.replaced) })
}

// weighUncheckedCopy notes which leftovers its clients may get, while it validates no set.
func (r *Resolver) weighUncheckedCopy(now int64) {
	c, sites := &r.cache, r.sites()
	c.keepsCopyFor = math.MaxInt32
	if len(r.Upstreams) == 0 { // Otherwise its cap counts from when its own cache last had the set.
		c.keepsCopyFor = int32(r.profile.CappedTTL(math.MaxInt32))
	}
	for _, left := range r.World.leftovers {
		set := &r.World.Sets[left.set]
		gone := left.replaced + min(set.TTL, int64(c.keepsCopyFor))
		switch {
		case sites != 0 && sites>>left.site&1 == 0, r.reached(now, gone), !r.reached(now, left.replaced):
		case set.Signers == 0:
			c.leaksExpired = beyondAnySkew
		case r.forwarding.relaying, r.reached(now, set.Expiration): // One that relays may not fetch again by then.
			c.leaksExpired = max(c.leaksExpired, int32(min(gone-set.Expiration, beyondAnySkew)))
		}
	}
}

// weighCopiesByOwnClock notes whether it outruns such a copy of any set, and returns when that may change.
func (r *Resolver) weighCopiesByOwnClock(a *answers, now int64) (until int64) {
	f, w := &r.forwarding, r.World
	f.outrunsCopy, until = false, keyset.Never
	if a.keepsCopyFor == 0 || r.store.Off || !r.isAheadBy(r.clock.late+w.leastSpare+1, now) ||
		r.profile.WaitsForClock && r.life.clockSetAt != keyset.Never {
		return until
	}
	r.particular()
	c := r.clock
	c.offset = r.date(now) - c.run(now)
	for site := range w.Served {
		stretches := w.Served[site].Stretches
		for _, s := range stretches[:len(stretches)-1] {
			set := &w.Sets[s.Set]
			from, gone := max(s.To, c.accepts(set).To), s.To+min(set.TTL, int64(a.keepsCopyFor))
			switch {
			case gone <= max(from, now), a.sites != 0 && a.sites>>site&1 == 0:
			case now < from:
				until = min(until, from)
			default:
				f.outrunsCopy, until = true, min(until, gone)
			}
		}
	}
	return until
}

// mayGetLeak reports whether its caches may give it an unsound or expired set, if it disables checking.
func (r *Resolver) mayGetLeak(now int64) bool { return r.forwarding.leaks || r.mayGetLeftover(now) }

// mayGetLeftover reports whether that may be a copy which it rejects.
func (r *Resolver) mayGetLeftover(now int64) bool {
	f := &r.forwarding
	return f.outrunsCopy || f.leaksExpired > 0 && !r.toleratesExpiry(int64(f.leaksExpired), now)
}

// leftoverMayRestartHoldDowns reports whether a probe may get one, and so start them again (unverified_resets_timers).
func (r *Resolver) leftoverMayRestartHoldDowns(now int64) bool {
	f := &r.forwarding
	return r.profile.UnverifiedResetsTimers && !f.fallenBack &&
		(f.mayGetOverdue || f.mayReject() || r.disablesChecking() && r.mayGetLeftover(now))
}
