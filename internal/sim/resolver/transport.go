package resolver

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/verdict"
)

// A reply of some size reaches a resolver in one UDP packet, in fragments, or truncated and then over TCP
// (RFC 7766 section 5). Which it is depends on the resolver's buffer and path, and on the server.

// A server is what a root site or a shared cache does with a large reply.
type server struct {
	// maxReply is the most bytes that it sends over UDP, and cookie what it adds for a client that sends cookies.
	maxReply, cookie int
	noTCP            bool
	// addresses is the number of servers among which the resolver chooses.
	addresses int
}

// indexServers describes each site, and lists the kinds among those that resolvers choose from.
// Each of those sites counts as one of the root's addresses.
func (w *World) indexServers() {
	for i := range w.Sites {
		site := &w.Sites[i]
		s := server{maxReply: site.MaxReply, addresses: bits.OnesCount64(w.openSites)}
		if site.Cookies {
			s.cookie = keyset.CookieBytes
		}
		w.servers = append(w.servers, s)
		if site.Share > 0 && !slices.Contains(w.openServers, s) {
			w.openServers = append(w.openServers, s)
		}
	}
}

// rootServers returns each kind of root site that the resolver may ask.
func (r *Resolver) rootServers() []server {
	if r.route.Pinned {
		return r.World.servers[r.route.Home:][:1]
	}
	return r.World.openServers
}

// cacheOf describes the shared cache that a reply comes from. Nobody knows where an opaque one truncates, so that
// must not fail the resolver.
func (r *Resolver) cacheOf(got *reply) server {
	kindest := math.MaxUint16
	if b := r.behaviour; b.TCP && b.LosesFragments() {
		kindest = b.Unfragmented()
	}
	return server{cmp.Or(got.maxReply, kindest), int(got.cookie), got.noTCP, len(r.Upstreams)}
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
func (r *Resolver) carry(s server, exceeds func(bytes int) bool) (try int, snag verdict.Cause) {
	b, p := r.behaviour, r.profile
	if p.CookieBytes == 0 {
		s.cookie = 0
	}
	tcp := b.TCP && !s.noTCP
	truncated := exceeds(min(b.EDNS, s.maxReply) - s.cookie)
	switch {
	case truncated && !tcp:
		return p.Tries, verdict.ResponseTooLarge
	case truncated || b.Fragments || !exceeds(b.Unfragmented()-s.cookie):
		return 0, verdict.NoCause
	}
	switch shrinksAt, tcpFrom := r.fallback(s.addresses); {
	case tcp && shrinksAt > 0 && exceeds(p.ShrinksTo-s.cookie):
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

// A tcpGap is a state of the root in which some sites answer only over UDP. It is zero if none does.
type tcpGap struct {
	// udpOnly has a bit for each of those, and whole for each site that serves both transports.
	udpOnly, whole uint64
}

// covers reports whether some sites answer only over UDP, if at all, and one of them does.
func (g tcpGap) covers(sites uint64) bool { return g.udpOnly&sites != 0 && g.whole&sites == 0 }

// tcpGapAt returns that of a second, and when it may change.
func (w *World) tcpGapAt(now int64) (gap tcpGap, until int64) {
	regime := w.unloaded.RegimeAt(now)
	for i, site := range regime.Sites {
		if silent := site.Out | site.Refuses; silent == 0 {
			gap.whole |= 1 << i
		} else if silent&load.OverUDP == 0 {
			gap.udpOnly |= 1 << i
		}
	}
	if gap.udpOnly == 0 {
		gap.whole = 0
	}
	return gap, regime.To
}

// tcpGapEdges lists the moments at which that changes.
func (w *World) tcpGapEdges() (edges []int64) {
	var last tcpGap
	for now := keyset.Always; now < keyset.Never; {
		gap, until := w.tcpGapAt(now)
		if gap != last {
			edges = append(edges, now)
		}
		last, now = gap, until
	}
	return edges
}

// stoppedBy returns RootOutage if a reply needs TCP and none of some sites has that, or else NoCause.
func (r *Resolver) stoppedBy(gap tcpGap, sites uint64, exceeds func(bytes int) bool) verdict.Cause {
	for asked := gap.udpOnly & sites; asked != 0 && gap.covers(sites); asked &= asked - 1 {
		s := r.World.servers[bits.TrailingZeros64(asked)]
		s.noTCP = true
		if r.blocked(r.carry(s, exceeds)) != verdict.NoCause {
			return verdict.RootOutage
		}
	}
	return verdict.NoCause
}

// mayWaitForTCP reports whether a denial or the key set may hang at a site without TCP (waits_for_tcp).
func (r *Resolver) mayWaitForTCP() bool {
	return r.World.dataEras[r.life.data.era].gap.udpOnly != 0 &&
		(r.cache.mayHaveHung || r.mayHang(ofSize(r.denialBytes(r.rootSites()))))
}

func (r *Resolver) mayHang(exceeds func(bytes int) bool) bool {
	gap := tcpGap{udpOnly: r.World.dataEras[r.life.data.era].gap.udpOnly}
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
