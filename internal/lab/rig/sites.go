package rig

import (
	"net/netip"
	"slices"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/keyset"
)

// MostSites is how many of a root's sites the lab can give an address.
const MostSites = 13

// OpenSites returns the sites that a resolver may ask, unless it is kept to one.
func OpenSites(timeline *keyset.Timeline) (open []int) {
	for i, site := range timeline.Sites {
		if site.Share > 0 {
			open = append(open, i)
		}
	}
	return open
}

// rootAddresses returns an address for each open site, and at least three, so that a resolver
// has another server to try. Knot would give up for good on a lone one if its TCP were refused.
func rootAddresses(timeline *keyset.Timeline) []netip.Addr {
	addresses := make([]netip.Addr, min(max(len(OpenSites(timeline)), 3), MostSites))
	for i := range addresses {
		addresses[i] = rootAddress(i)
	}
	return addresses
}

const dnsPort = 53

func rootAddress(index int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)}) }

// resolverAddress gives each link an address in 127.0.0.0/8.
func resolverAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, 2, byte(index + 1)})
}

// siteAt returns the site that a link reaches at one of the root's addresses. Which it asks is up to its program.
func (l *Link) siteAt(timeline *keyset.Timeline, address netip.Addr) int {
	if l.Site != population.None {
		return l.Site
	}
	open := OpenSites(timeline)
	return open[int(address.As4()[3]-1)%len(open)]
}

// reachesRoot reports whether any site that a link may ask is in service.
func (l *Link) reachesRoot(timeline *keyset.Timeline, over keyset.Transport, at int64) bool {
	return slices.ContainsFunc(rootAddresses(timeline), func(address netip.Addr) bool {
		return !inAny(timeline.Sites[l.siteAt(timeline, address)].Outages[over], at)
	})
}
