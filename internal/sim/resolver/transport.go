package resolver

import (
	"cmp"
	"math"
	"math/bits"

	"halvard.example/rollcall/internal/sim/root"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A reply of some size reaches a resolver in one UDP packet, in fragments, or truncated and then over TCP
// (RFC 7766 section 5). Which it is depends on the resolver's buffer and path, and on the server.

// rootServers returns each kind of root site that the resolver may ask.
func (r *Resolver) rootServers() []root.Server {
	if r.route.Pinned {
		return r.World.Servers[r.route.Home:][:1]
	}
	return r.World.OpenServers
}

// cacheOf describes the shared cache that a reply comes from. Nobody knows where an opaque one truncates, so that
// must not fail the resolver.
func (r *Resolver) cacheOf(got *reply) root.Server {
	kindest := math.MaxUint16
	if b := r.behaviour; b.TCP && b.LosesFragments() {
		kindest = b.Unfragmented()
	}
	return root.Server{
		MaxReply: cmp.Or(got.maxReply, kindest), Cookie: int(got.cookie), NoTCP: got.noTCP, Addresses: len(r.Upstreams),
	}
}

// narrow reports whether the resolver's own path can hold up a reply because of its size.
func (r *Resolver) narrow() bool { return !r.behaviour.TCP || r.behaviour.LosesFragments() }

// fallback returns the try that first offers a smaller buffer, and the one that first goes straight over TCP.
// Each is zero if there is none (shrinks_on_timeout, tcp_after_timeouts, fallback_addresses).
func (r *Resolver) fallback(addresses int) (shrinksAt, tcpFrom int) {
	p := r.profile
	if !r.behaviour.TCP || p.FallbackAddresses > 0 && addresses > p.FallbackAddresses {
		return 0, 0
	}
	if p.ShrinksOnTimeout && p.Tries > 1 {
		shrinksAt = 1
		if p.FallbackAddresses > 0 { // One more address than that would use up its tries.
			shrinksAt = max(addresses*p.Tries/(p.FallbackAddresses+1), 1)
		}
	}
	if p.TCPAfterTimeouts < p.Tries {
		tcpFrom = p.TCPAfterTimeouts
	}
	return shrinksAt, tcpFrom
}

// carry returns the first try that brings a reply from a server, or the number of tries, and why no earlier one does.
// The reply is known only by whether it has more than so many bytes, without a cookie.
func (r *Resolver) carry(s root.Server, exceeds func(bytes int) bool) (try int, snag verdict.Cause) {
	b, p := r.behaviour, r.profile
	if p.CookieBytes == 0 {
		s.Cookie = 0
	}
	tcp := b.TCP && !s.NoTCP
	truncated := exceeds(min(b.EDNS, s.MaxReply) - s.Cookie)
	switch {
	case truncated && !tcp:
		return p.Tries, verdict.ResponseTooLarge
	case truncated || b.Fragments || !exceeds(b.Unfragmented()-s.Cookie):
		return 0, verdict.NoCause
	}
	switch shrinksAt, tcpFrom := r.fallback(s.Addresses); {
	case tcp && shrinksAt > 0 && exceeds(p.ShrinksTo-s.Cookie):
		return min(shrinksAt, cmp.Or(tcpFrom, shrinksAt)), verdict.FragmentsLost
	case tcp && tcpFrom > 0:
		return tcpFrom, verdict.FragmentsLost
	}
	return p.Tries, verdict.FragmentsLost
}

// carryFromRoot is carry for the worst of the sites that the resolver may ask.
func (r *Resolver) carryFromRoot(exceeds func(bytes int) bool) (try int, snag verdict.Cause) {
	if !r.narrow() {
		return 0, verdict.NoCause
	}
	for _, s := range r.rootServers() {
		if first, why := r.carry(s, exceeds); first > try {
			try, snag = first, why
		}
	}
	return try, snag
}

// firstToCarry is carry for a key set, from the server of a reply.
func (r *Resolver) firstToCarry(set *keyset.KeySet, now int64, got *reply) (int64, verdict.Cause) {
	if !r.narrow() && !got.noTCP {
		return 0, verdict.NoCause
	}
	exceeds := func(bytes int) bool { return r.atLeast(Bytes, set, now, int64(bytes)+1) }
	if got.upstream == None {
		try, snag := r.carryFromRoot(exceeds)
		return int64(try), snag
	}
	try, snag := r.carryFromCache(got, exceeds)
	return int64(try), snag
}

func (r *Resolver) carryFromCache(got *reply, exceeds func(bytes int) bool) (try int, snag verdict.Cause) {
	if got.noTCP {
		r.particular() // A Class knows the buffer only of those whose own path is narrow.
	} else if !r.narrow() {
		return 0, verdict.NoCause
	}
	return r.carry(r.cacheOf(got), exceeds)
}

// stoppedBy returns RootOutage if a reply needs TCP and none of some sites has that, or else NoCause.
func (r *Resolver) stoppedBy(gap root.TCPGap, sites uint64, exceeds func(bytes int) bool) verdict.Cause {
	for asked := gap.UDPOnly & sites; asked != 0 && gap.Covers(sites); asked &= asked - 1 {
		s := r.World.Servers[bits.TrailingZeros64(asked)]
		s.NoTCP = true
		if r.blocked(r.carry(s, exceeds)) != verdict.NoCause {
			return verdict.RootOutage
		}
	}
	return verdict.NoCause
}

// mayWaitForTCP reports whether a denial or the key set may hang at a site without TCP (waits_for_tcp).
func (r *Resolver) mayWaitForTCP() bool {
	return r.World.DataEras[r.life.data.Era].Gap.UDPOnly != 0 &&
		(r.cache.mayHaveHung || r.mayHang(ofSize(r.denialBytes(r.rootSites()))))
}

func (r *Resolver) mayHang(exceeds func(bytes int) bool) bool {
	gap := root.TCPGap{UDPOnly: r.World.DataEras[r.life.data.Era].Gap.UDPOnly}
	return r.profile.WaitsForTCP && (len(r.Upstreams) == 0 || r.forwarding.fallenBack) &&
		r.stoppedBy(gap, r.rootSites(), exceeds) != verdict.NoCause
}

// blocked turns what carry returns into why no try brings the reply, or NoCause.
func (r *Resolver) blocked(try int, snag verdict.Cause) verdict.Cause {
	if try < r.profile.Tries {
		return verdict.NoCause
	}
	return snag
}

func ofSize(reply int) (exceeds func(bytes int) bool) {
	return func(bytes int) bool { return reply > bytes }
}
