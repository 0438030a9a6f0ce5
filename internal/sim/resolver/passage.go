package resolver

import (
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A passage is the way to the root through a cache that Passes. The zero value is none.
type passage struct {
	open, pinned bool
	home         uint8
	// maxReply is the most that comes through over UDP, or zero if nothing does over TCP.
	maxReply uint16
}

// passages is indexed like a resolver's caches.
type passages [population.MaxUpstreams]passage

// first returns the first that is open, if any is.
func (all *passages) first() passage {
	for i := range all {
		if all[i].open {
			return all[i]
		}
	}
	return passage{}
}

func passageThrough(s *UpstreamState) passage {
	p := passage{open: !s.Down, pinned: !s.Roams, home: s.Home}
	if !s.NoTCP {
		p.maxReply = s.MaxReply
	}
	return p
}

// carry returns what becomes of a client's own route.
func (p passage) carry(route load.Route) load.Route {
	route.Home, route.Pinned = p.home, p.pinned
	route.Buffer = min(route.Buffer, int32(p.maxReply))
	if route.Buffer == 0 {
		route.TCPFrom = 0
	}
	return route
}

// reachesRootThrough reports whether any site at the end of a passage is in service for a try that brings a set.
func (r *Resolver) reachesRootThrough(p passage, set int32, now int64) bool {
	route := p.carry(r.route)
	if !r.Validates() { // It has no use for a reply of that size.
		route.Buffer = 0
	}
	return r.reachesRoot(&route, &r.World.Sets[set], 0, now)
}

// tryThroughOutage is try, for a fetch that begins while no site takes what its caches pass on.
func (r *Resolver) tryThroughOutage(kind Event, first, now int64, got *reply) (due int64) {
	try, through := r.firstToPass(first, now, got)
	if r.passedOn() {
		route := through.carry(r.route)
		return r.compete(kind, r.errandBy(&route, first, now), now)
	}
	f := &r.outcomes[kind]
	f.snag = verdict.RootOutage
	if try == int64(r.route.Tries) {
		f.trouble = verdict.RootOutage
	}
	return now + try*r.profile.TryGap
}

// firstToPass returns the first of those tries that finds a site in service, or their number, and its passage.
func (r *Resolver) firstToPass(first, now int64, got *reply) (try int64, through passage) {
	for try = max(first, 1); try < int64(r.route.Tries); try++ {
		for i, p := range r.forwarding.passages {
			if got.silent>>i&1 == 1 && r.reachesRootThrough(p, got.set, now+try*r.profile.TryGap) {
				return try, p
			}
		}
	}
	return int64(r.route.Tries), got.passage
}

// passedOn reports whether its queries for the key set reach the root through one of its caches.
func (r *Resolver) passedOn() bool {
	return r.forwarding.passage.open && !r.forwarding.fallenBack && r.Validates()
}

// isRefused reports whether a cache gives an error for the set that it passes on, since its own copy has none of the
// keys that sign that. Its anchors have no say until the copy expires.
func (r *Resolver) isRefused(set *keyset.KeySet, lacks keyset.Keys, checksAll bool) bool {
	by := root.SignersOf(set)
	return by != 0 && by&^lacks == 0 && !r.store.Off && (checksAll || !r.disablesChecking())
}

// goesToRoot reports whether its own queries for the key set reach the root.
func (r *Resolver) goesToRoot() bool {
	return len(r.Upstreams) == 0 || r.forwarding.fallenBack || r.passedOn()
}

// loadsRoot reports whether it is running, and sends any such query.
func (r *Resolver) loadsRoot() bool {
	return r.life.on && !r.life.crashed && r.counts() && r.goesToRoot()
}

// rootRoute returns the way that those queries take.
func (r *Resolver) rootRoute() *load.Route {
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
