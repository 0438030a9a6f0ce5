package load

import (
	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// Route is how the tries of one fetch reach the root. They alternate between the home site and
// another one that is in service, which is drawn by its share of the resolvers.
type Route struct {
	Home uint8
	// Pinned is set if the tries can reach no other site.
	Pinned bool
	Tries  uint8
	// TCPFrom is the first try that goes straight over TCP, or zero if none does.
	TCPFrom uint8
	// Queries is the most that a try stands for, after one that was dropped (queries_per_try). Zero is as one.
	Queries uint8
	// Cookies is set if the queries carry a DNS cookie.
	Cookies bool
	// The tries from ShrunkFrom up to ShrunkTo offer a buffer of only Shrunk bytes.
	ShrunkFrom, ShrunkTo uint8
	Shrunk               uint16
	// Gap is the seconds from one try to the next.
	Gap int32
	// Buffer is the size beyond which the resolver asks again over TCP, or zero if it never does.
	Buffer int32
}

// Budget is how long it takes to use up the tries.
func (r *Route) Budget() int64 { return int64(r.Tries) * int64(r.Gap) }

// Way returns the transports of a try at a site.
func (r *Route) Way(try int, site *Site) Way {
	switch {
	case r.TCPFrom > 0 && try >= int(r.TCPFrom):
		return OverTCP
	case r.Buffer > 0 && site.Bytes > r.Largest(try, site):
		return OverBoth
	}
	return OverUDP
}

// Largest returns the size beyond which a site truncates its reply to a try, not counting a cookie.
func (r *Route) Largest(try int, site *Site) int32 {
	largest := min(r.Buffer, site.MaxReply)
	if try >= int(r.ShrunkFrom) && try < int(r.ShrunkTo) {
		largest = min(largest, int32(r.Shrunk))
	}
	if r.Cookies && site.Cookies {
		largest -= keyset.CookieBytes
	}
	return largest
}

// pull returns how strongly a site draws a try that leaves home.
func (g *Regime) pull(r *Route, try, site int) int64 {
	if s := &g.Sites[site]; site != int(r.Home) && (s.Out == 0 || r.Way(try, s)&s.Out == 0) {
		return s.Share
	}
	return 0
}

// pulls is that of all the sites to which a route can turn.
func (g *Regime) pulls(r *Route, try int) (total int64) {
	for site := 0; site < len(g.Sites) && !r.Pinned; site++ {
		total += g.pull(r, try, site)
	}
	return total
}

// Elsewhere makes the n-th draw of where a try goes in place of home. It stays there if no other site is in service.
func (g *Regime) Elsewhere(r *Route, try int, key draw.Key, n int64) int {
	if home := g.Sites[r.Home].Share; g.pulled != nil && !r.Pinned && g.pulled[len(g.Sites)-1] > home {
		lot := key.Below(n, g.pulled[len(g.Sites)-1]-home)
		if lot >= g.pulled[r.Home]-home {
			lot += home
		}
		site := 0
		for left := len(g.pulled); left > 1; left -= left / 2 { // A search that does not branch on the lot.
			site += left / 2 & int((g.pulled[site+left/2-1]-lot-1)>>63)
		}
		return site
	}
	total := g.pulls(r, try)
	if total == 0 {
		return int(r.Home)
	}
	site := 0
	for left := key.Below(n, total) - g.pull(r, try, 0); left >= 0; left -= g.pull(r, try, site) {
		site++
	}
	return site
}
