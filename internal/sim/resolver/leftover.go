package resolver

import "math"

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

func (w *World) findLeftovers() {
	for site := range w.Served {
		stretches := w.Served[site].Stretches
		for _, s := range stretches[:len(stretches)-1] {
			if set := &w.Sets[s.Set]; set.Signers == 0 || set.Expiration < s.To+set.TTL {
				w.leftovers = append(w.leftovers, leftover{site, s.Set, s.To})
			}
		}
	}
}

// weighUncheckedCopy notes which leftovers its clients may get, while it validates no set.
func (r *Resolver) weighUncheckedCopy(now int64) {
	c, sites := &r.cache, r.sites()
	for _, left := range r.World.leftovers {
		set := &r.World.Sets[left.set]
		gone := left.replaced + r.profile.CappedTTL(set.TTL)
		if len(r.Upstreams) > 0 { // Its cap counts from when its own cache last had the set.
			gone = left.replaced + set.TTL
		}
		switch {
		case sites != 0 && sites>>left.site&1 == 0, r.reached(now, gone), !r.reached(now, left.replaced):
		case set.Signers == 0:
			c.leaksExpired = beyondAnySkew
		case r.forwarding.relaying, r.reached(now, set.Expiration): // One that relays may not fetch again by then.
			c.leaksExpired = max(c.leaksExpired, int32(min(gone-set.Expiration, beyondAnySkew)))
		}
	}
}

// mayGetLeak reports whether its caches may give it an unsound or expired set, if it disables checking.
func (r *Resolver) mayGetLeak() bool { return r.forwarding.leaks || r.mayGetLeftover() }

// mayGetLeftover reports whether that may be a copy which it rejects.
func (r *Resolver) mayGetLeftover() bool {
	f := &r.forwarding
	return f.leaksExpired > 0 && !r.toleratesExpiry(int64(f.leaksExpired))
}

// leftoverMayRestartHoldDowns reports whether a probe may get one, and so start them again (unverified_resets_timers).
func (r *Resolver) leftoverMayRestartHoldDowns() bool {
	f := &r.forwarding
	return r.profile.UnverifiedResetsTimers && !f.fallenBack &&
		(f.mayGetOverdue || f.mayReject() || r.disablesChecking() && r.mayGetLeftover())
}
