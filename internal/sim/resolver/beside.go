package resolver

import (
	"cmp"
	"math"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/overload"
	"halvard.example/rollcall/keyset"
)

// This file says where else a client's queries may reach the root: through another of its caches that passes them on,
// or through one that may, since it is opaque or has several of its own. That changes no record. It counts for what
// a site needs, and in the play.

// Relays is how a behaviour's caches may pass its queries on to the root, at any time.
type Relays struct {
	// known is set if they may through caches that are not opaque, and have at most one of their own.
	known bool
	// sites has a bit for each that they may reach through any other.
	sites uint64
	// maxReply is the least that any of those caches may let through over UDP.
	maxReply int32
}

// RelaysOf follows a behaviour's caches up to the root, through each of their candidates.
func (w *World) RelaysOf(b *population.Behaviour, cacheAt func(int) (*population.Resolver, error)) (Relays, error) {
	const leastBuffer = 512
	type hop struct {
		cache int
		// unsure is set if any cache on the way to it is opaque, or has several of its own.
		unsure bool
	}
	found, hops := Relays{maxReply: math.MaxUint16}, make([]hop, 0, 2*population.MaxUpstreams)
	for _, index := range b.Upstreams {
		hops = append(hops, hop{cache: index})
	}
	for i := 0; i < len(hops); i++ {
		cache, err := cacheAt(hops[i].cache)
		if err != nil {
			return Relays{}, err
		}
		if len(cache.Behaviours) == 0 {
			found.sites, found.maxReply = 1<<len(w.Sites)-1, leastBuffer
		}
		for k := range cache.Behaviours {
			relay := &cache.Behaviours[k]
			if !relay.Profile.RelaysTransport {
				continue
			}
			found.maxReply = min(found.maxReply, int32(max(relay.Profile.MaxReply, relay.EDNS)))
			unsure := hops[i].unsure || cache.Opaque || len(relay.Upstreams) > 1
			switch {
			case len(relay.Upstreams) > 0:
				for _, index := range relay.Upstreams {
					if next := (hop{index, unsure}); !slices.Contains(hops, next) {
						hops = append(hops, next)
					}
				}
			case !unsure:
				found.known = true
			case relay.Site != population.None:
				found.sites |= 1 << relay.Site
			default:
				found.sites |= w.openSites
			}
		}
	}
	return found, nil
}

// MayLoadRoot reports whether a behaviour's queries may ever reach the root, by themselves or through its caches.
func (w *World) MayLoadRoot(b *population.Behaviour, roster *population.Roster) bool {
	if len(b.Upstreams) == 0 || b.ForwardFirst {
		return true
	}
	relays, err := w.RelaysOf(b, roster.Cache)
	return err != nil || relays.known || relays.sites != 0 // Whoever plays it is told of an error.
}

// otherRoutes holds those of a client's other passages. The zero route follows the last.
type otherRoutes [population.MaxUpstreams - 1]overload.Route

func (all *otherRoutes) list() []overload.Route {
	if n := slices.Index(all[:], overload.Route{}); n >= 0 {
		return all[:n]
	}
	return all[:]
}

// routesBeside returns the ways that its queries may as well take as a passage. Nobody knows which cache it asks.
func (r *Resolver) routesBeside(used passage) (others otherRoutes) {
	if len(r.Upstreams) < 2 || !r.passedOn() {
		return others
	}
	taken, n := used.carry(r.route), 0
	for _, p := range r.forwarding.passages {
		if route := p.carry(r.route); p.open && route != taken && !slices.Contains(others[:n], route) {
			others[n], n = route, n+1
		}
	}
	return others
}

// sendByOthers gives the wire a fetch's query for each of those routes.
func (r *Resolver) sendByOthers(used passage, at int64) {
	others := r.routesBeside(used)
	for _, route := range others.list() {
		r.Wire.SendInDoubt(route, at)
	}
}

// doubtElsewhere adds the floods that may go those ways, or through an opaque cache, to a doubt.
func (r *Resolver) doubtElsewhere(d *overload.Doubt) {
	others, e := r.routesBeside(r.forwarding.passage), &d.Elsewhere
	if r.Relays.sites == 0 && others == (otherRoutes{}) {
		return
	}
	switch {
	case r.Relays.sites != 0:
		*e = r.throughOpaque()
	case r.inDoubt():
		e.Flood = mostInDoubt(r.behaviour)
	default:
		_, sent := r.Unheeded()
		e.Flood = sent.Home
	}
	for _, route := range others.list() {
		e.Sites, e.Roams = e.Sites|1<<route.Home, e.Roams || !route.Pinned
		e.Buffer = lesserBuffer(e.Buffer, route.Buffer)
	}
	if d.Flood > 0 && e.Sites>>d.Home&1 == 1 { // It sends that much only once.
		e.Sites &^= 1 << d.Home
		d.Flood, d.Buffer = e.Flood, lesserBuffer(d.Buffer, e.Buffer)
	}
}

// throughOpaque returns as much as would count behind a dnsmasq that is in doubt: that doubt, and each kind of fetch.
func (r *Resolver) throughOpaque() overload.Elsewhere {
	e := overload.Elsewhere{
		Sites: r.Relays.sites, Buffer: min(r.route.Buffer, r.Relays.maxReply),
		Flood: min(mostInDoubt(r.behaviour)+overload.Rate(Fetches)*inStep, overload.MostQueries),
	}
	if r.route.TCPFrom > 0 && r.behaviour.LossPPB > 0 { // Lost replies send it to TCP, whatever their size.
		e.Buffer = 1
	}
	return e
}

// lesserBuffer returns that of two routes which takes to TCP sooner.
func lesserBuffer(a, b int32) int32 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// tellOfDemand is Counter.Demand, by each of its routes.
func (r *Resolver) tellOfDemand(span keyset.Span) {
	e := &r.entry
	r.Counter.Demand(&e.member, &e.demand, span)
	for _, route := range e.others.list() {
		other := e.demand
		other.Route = route
		other.Flood, other.Doubt = 0, overload.Doubt{} // Its own Doubt has those of every route.
		r.Counter.Demand(e.member.InDoubt(), &other, span)
	}
}

// tellOfSpell is Counter.Spell, by each of its routes.
func (r *Resolver) tellOfSpell(s *overload.Spell) {
	e := &r.entry
	r.Counter.Spell(&e.member, s)
	if s.Route != e.spell.Route {
		return
	}
	for _, route := range e.others.list() {
		other := *s
		other.Route, other.Opening.Site = route, route.Home
		for i := range other.Runs {
			other.Runs[i].Site = route.Home
		}
		r.Counter.Spell(e.member.InDoubt(), &other)
	}
}
