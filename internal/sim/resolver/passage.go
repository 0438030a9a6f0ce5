package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
)

// A passage is the way to the root through a cache that Passes. The zero value is none.
type passage struct {
	open, pinned bool
	home         uint8
	// maxReply is the most that comes through over UDP, or zero if nothing does over TCP.
	maxReply uint16
}

func passageThrough(s *Service) passage {
	p := passage{open: !s.Down, pinned: !s.Roams, home: s.Home}
	if !s.NoTCP {
		p.maxReply = s.MaxReply
	}
	return p
}

// carry returns what becomes of a client's own route.
func (p passage) carry(route overload.Route) overload.Route {
	route.Home, route.Pinned = p.home, p.pinned
	route.Buffer = min(route.Buffer, int32(p.maxReply))
	if route.Buffer == 0 {
		route.TCPFrom = 0
	}
	return route
}

// passedOn reports whether its queries for the key set reach the root through one of its caches.
func (r *Resolver) passedOn() bool {
	return r.forwarding.passage.open && !r.forwarding.fallenBack && r.Validates()
}

// CountedOutOfRhythm reports whether a Counter must see each of its events. Its queries may reach the root through
// one cache while it inherits its TTL from another, and no spell foretells that.
func (r *Resolver) CountedOutOfRhythm() bool {
	return r.entry.counted && len(r.Upstreams) > 1 && r.passedOn()
}

// isRefused reports whether a cache gives an error for the set that it passes on, since its own copy has none of the
// keys that sign that. Its anchors have no say until the copy expires.
func (r *Resolver) isRefused(offer *Offer) bool {
	if offer.Set == NoSet {
		return false
	}
	by := signers(&r.World.Sets[offer.Set])
	return by != 0 && by&^offer.Lacks == 0 && !r.store.Off && (offer.ChecksAll || !r.disablesChecking())
}

// loadsRoot reports whether it is running, and any query of its own for the key set reaches the root.
func (r *Resolver) loadsRoot() bool {
	direct := len(r.Upstreams) == 0 || r.forwarding.fallenBack
	return r.life.on && !r.life.crashed && (direct && r.Validates() || r.passedOn())
}

// rootRoute returns the way that those queries take.
func (r *Resolver) rootRoute() *overload.Route {
	if !r.passedOn() {
		return &r.route
	}
	r.passedRoute = r.forwarding.passage.carry(r.route)
	return &r.passedRoute
}

// asksInTurn reports whether it goes from site to site after a bogus reply (tries_when_bogus).
func (r *Resolver) asksInTurn() bool {
	return r.profile.TriesWhenBogus > 1 && !r.route.Pinned && !r.passedOn()
}

// MayLoadRoot reports whether a behaviour's queries may ever reach the root, by themselves or through its caches.
func MayLoadRoot(b *population.Behaviour, roster *population.Roster) bool {
	if len(b.Upstreams) == 0 || b.ForwardFirst {
		return true
	}
	for _, index := range b.Upstreams {
		cache, err := roster.Cache(index)
		if err != nil { // Whoever plays it is told.
			return true
		}
		if !cache.Opaque && cache.Behaviours[0].Profile.RelaysTransport && MayLoadRoot(&cache.Behaviours[0], roster) {
			return true
		}
	}
	return false
}
