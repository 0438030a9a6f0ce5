package root

import (
	"math/bits"
	"slices"

	"halvard.example/rollcall/internal/sim/load"
	"halvard.example/rollcall/keyset"
)

// A Server is what a root site or a shared cache does with a large reply.
type Server struct {
	// MaxReply is the most bytes that it sends over UDP, and Cookie what it adds for a client that sends cookies.
	MaxReply, Cookie int
	NoTCP            bool
	// Addresses is the number of servers among which the resolver chooses.
	Addresses int
}

// indexServers describes each site, and lists the kinds among those that resolvers choose from.
// Each of those sites counts as one of the root's addresses.
func (w *World) indexServers() {
	for i := range w.Sites {
		site := &w.Sites[i]
		s := Server{MaxReply: site.MaxReply, Addresses: bits.OnesCount64(w.OpenSites)}
		if site.Cookies {
			s.Cookie = keyset.CookieBytes
		}
		w.Servers = append(w.Servers, s)
		if site.Share > 0 && !slices.Contains(w.OpenServers, s) {
			w.OpenServers = append(w.OpenServers, s)
		}
	}
}

// A TCPGap is a state of the root in which some sites answer only over UDP. It is zero if none does.
type TCPGap struct {
	// UDPOnly has a bit for each of those, and whole for each site that serves both transports.
	UDPOnly, whole uint64
}

// Covers reports whether some sites answer only over UDP, if at all, and one of them does.
func (g TCPGap) Covers(sites uint64) bool { return g.UDPOnly&sites != 0 && g.whole&sites == 0 }

// tcpGapAt returns that of a second, and when it may change.
func (w *World) tcpGapAt(now int64) (gap TCPGap, until int64) {
	regime := w.Unloaded.RegimeAt(now)
	for i, site := range regime.Sites {
		if silent := site.Out | site.Refuses; silent == 0 {
			gap.whole |= 1 << i
		} else if silent&load.OverUDP == 0 {
			gap.UDPOnly |= 1 << i
		}
	}
	if gap.UDPOnly == 0 {
		gap.whole = 0
	}
	return gap, regime.To
}

// tcpGapEdges lists the moments at which that changes.
func (w *World) tcpGapEdges() (edges []int64) {
	var last TCPGap
	for now := keyset.Always; now < keyset.Never; {
		gap, until := w.tcpGapAt(now)
		if gap != last {
			edges = append(edges, now)
		}
		last, now = gap, until
	}
	return edges
}
