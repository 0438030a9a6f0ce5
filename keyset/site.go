package keyset

import (
	"math"
	"sort"

	"halvard.example/rollcall/plan"
)

// Transport is UDP or TCP.
type Transport uint8

// The transports, in the order in which each second serves them.
const (
	UDP Transport = iota
	TCP
	Transports
)

// Site is one place that serves the root, in one Layout.
type Site struct {
	Name string
	// From is when it arrives, or Always.
	From int64
	// Share is the part of the resolvers that call this site home, in parts per billion.
	Share int64
	// Capacity is the attempts served each second, or Unlimited, until the first of Changes, which are sorted.
	Capacity [Transports]int64
	Changes  [Transports][]Change
	// Connections is the most that it holds open over TCP, or zero for any number. It closes each after Idle seconds.
	Connections, Idle int64
	// Soonest and Propagation are the least and the greatest of the delays that it has had so far.
	Soonest, Propagation int64
	delays               []delay
	// MaxReply is the most bytes that the site sends over UDP. Cookies is set if it answers DNS cookies (RFC 7873).
	MaxReply int
	Cookies  bool
	// Outages, and the times in which the site is Frozen, are sorted and do not touch.
	Outages [Transports][]Span
	Frozen  []Span
}

// CookieBytes is what a site with Cookies adds to its reply to a query that has one. The EDNS option takes 28 bytes
// (RFC 9018 section 4), and BIND 9.18, which is such a server, packs a key set in up to 4 more than NSD does.
const CookieBytes = 28 + 4

// Change is a site's capacity for one transport from a moment on.
type Change struct{ At, Capacity int64 }

// Unlimited is the capacity of a site that states none.
const Unlimited int64 = math.MaxInt64

// CapacityAt returns the attempts that the site serves in a second, and until when that stays so.
func (s *Site) CapacityAt(transport Transport, at int64) (capacity, until int64) {
	changes := s.Changes[transport]
	next := sort.Search(len(changes), func(i int) bool { return changes[i].At > at })
	capacity, until = s.Capacity[transport], Never
	if next > 0 {
		capacity = changes[next-1].Capacity
	}
	if next < len(changes) {
		until = changes[next].At
	}
	return capacity, until
}

// Receives returns when the site begins to serve a zone that is at least as new as a moment at the signer.
func (s *Site) Receives(signed int64) int64 { return resumed(s.Frozen, s.Reaches(signed)) }

// Served returns the index of the set that a site serves at a moment, and a time until which it goes on serving it.
// A frozen site keeps the set of the second before it froze.
func (t *Timeline) Served(site int, at int64) (set int, until int64) {
	s := &t.Sites[site]
	next := sort.Search(len(s.Frozen), func(i int) bool { return s.Frozen[i].To > at })
	until = Never
	if next < len(s.Frozen) {
		frozen := s.Frozen[next]
		if frozen.Contains(at) {
			return t.SetAt(s.Newest(frozen.From - 1)), frozen.To
		}
		until = frozen.From
	}
	set = t.SetAt(s.Newest(at))
	if set+1 < len(t.Sets) {
		until = min(until, s.Reaches(t.Sets[set+1].From))
	}
	return set, until
}

// sites returns what is the same of each in every layout.
func sites(p *plan.Plan) (sites []Site) {
	for _, s := range p.Sites {
		site := Site{
			Name: s.Name, From: s.Arrives(),
			Capacity: [Transports]int64{
				UDP: valueOr(s.UDPPerSecond, Unlimited), TCP: valueOr(s.TCPPerSecond, Unlimited),
			},
			Outages: [Transports][]Span{UDP: outages(s, "udp"), TCP: outages(s, "tcp")},
		}
		for _, frozen := range s.Frozen {
			site.Frozen = append(site.Frozen, Span{From: frozen.From, To: frozen.From + frozen.For})
		}
		site.Frozen = Merge(site.Frozen)
		for _, change := range s.Changes {
			for transport, capacity := range [Transports]*int64{UDP: change.UDPPerSecond, TCP: change.TCPPerSecond} {
				if capacity != nil {
					site.Changes[transport] = append(site.Changes[transport],
						Change{At: change.At, Capacity: *capacity})
				}
			}
		}
		sites = append(sites, site)
	}
	return sites
}

func outages(site plan.Site, transport string) (spans []Span) {
	for _, outage := range site.Outages {
		if outage.Transport == "" || outage.Transport == transport {
			spans = append(spans, Span{From: outage.From, To: outage.From + outage.For})
		}
	}
	return Merge(spans)
}

// String returns "udp" or "tcp".
func (t Transport) String() string { return [...]string{UDP: "udp", TCP: "tcp"}[t] }
