package resolver

import (
	"math"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
	"halvard.example/rollcall/rfc5011"
)

// Renewal is how a cache keeps its copy fresh while nothing happens.
type Renewal struct {
	profile *profile.Profile
	// drawnUntil is when a dated start first fixes the phase of its timer, or of all the timers that it inherits.
	drawnUntil int64
	// oldest is the longest that a copy's TTL runs after the root has sent it.
	oldest             int32
	forwards, byProbes bool
}

// Renewal implements Upstream.
func (r *Resolver) Renewal() Renewal { return r.renewal }

func (r *Resolver) findRenewal() (n Renewal) {
	if r.Leaf {
		return n
	}
	n = Renewal{profile: r.profile, drawnUntil: keyset.Always, forwards: len(r.Upstreams) > 0}
	if !n.forwards {
		n.oldest, n.byProbes = int32(r.profile.CappedTTL(math.MaxInt32)), r.tracksKeys()
		n.drawnUntil = firstDatedStart(r.behaviour)
	}
	for _, cache := range r.Upstreams {
		if cache != nil {
			above := cache.Renewal()
			n.oldest, n.drawnUntil = max(n.oldest, above.oldest), max(n.drawnUntil, above.drawnUntil)
		}
	}
	return n
}

// firstDatedStart returns a behaviour's, or keyset.Never if it has none or also restarts at random.
func firstDatedStart(b *population.Behaviour) int64 {
	if b.Restarts.MeanGap > 0 {
		return keyset.Never
	} else if b.Born > keyset.Always {
		return b.Born
	}
	first := b.Restarts.NextOfCycles(dawn)
	if len(b.Restarts.Times) > 0 {
		first = min(first, b.Restarts.Times[0])
	}
	if len(b.Installs) > 0 {
		first = min(first, b.Installs[0].At)
	}
	return first
}

// of returns how often the cache gets a new copy of a set with some TTL, and how long each lasts.
func (n Renewal) of(ttl int64) (every, life int64) {
	life = max(n.profile.CappedTTL(ttl), 1)
	if !n.byProbes {
		return life, life
	}
	return min(meanInterval(n.profile, n.probeInterval(ttl)), life), life
}

func (n Renewal) probeInterval(ttl int64) int64 {
	if n.profile.ProbeUsesCappedTTL {
		ttl = n.profile.CappedTTL(ttl)
	}
	return n.profile.Haste.OfProbes.Shorten(rfc5011.QueryInterval(ttl, keyset.Never))
}

// lingers returns the longest that the cache hands on a set with some TTL after the root has replaced it.
func (n Renewal) lingers(ttl int64) int64 {
	life := min(ttl, int64(n.oldest))
	switch {
	case n.byProbes:
		return min(life, n.probeInterval(ttl))
	case n.profile.RelaysTransport && !n.forwards:
		return 0
	}
	return life
}
