package overload

import (
	"math"

	"halvard.example/rollcall/internal/base/draw"
	"halvard.example/rollcall/keyset"
)

// Route is how the tries of one fetch reach the root. They alternate between the home site and
// another one that is in service, which is drawn by its share of the resolvers.
type Route struct {
	Home uint8
	// Pinned is set if it can reach no other site.
	Pinned bool
	Tries  uint8
	// TCPFrom is the first try that goes straight over TCP, or zero if none does.
	TCPFrom uint8
	// Gap is the seconds from one try to the next.
	Gap int32
	// Buffer is the size beyond which it asks again over TCP, or zero if it never does.
	Buffer int32
}

// Budget is how long it takes to use up the tries.
func (r *Route) Budget() int64 { return int64(r.Tries) * int64(r.Gap) }

// Way is the transports that one try needs, as a set.
type Way uint8

// A reply that is too large takes both.
const (
	OverUDP Way = 1 << keyset.UDP
	OverTCP Way = 1 << keyset.TCP
)

// Way returns the transports of a try for a reply of the given size.
func (r *Route) Way(try int, bytes int) Way {
	switch {
	case r.TCPFrom > 0 && try >= int(r.TCPFrom):
		return OverTCP
	case r.Buffer > 0 && bytes > int(r.Buffer):
		return OverUDP | OverTCP
	}
	return OverUDP
}

// Share is the part of its queries that a site answers, of All.
type Share uint32

// Between Refused and All, a draw decides.
const (
	// Out is the share of a site that is out of service.
	Out Share = 0
	// Refused is that of a site with no capacity at all.
	Refused Share = 1
	All     Share = math.MaxUint32
)

func (s Share) chance() float64 {
	if s <= Refused {
		return 0
	}
	return float64(s) / float64(All)
}

// service is what one site does for some time.
type service struct {
	shares [keyset.Transports]Share
	// bytes is the size of its reply.
	bytes uint32
}

// Row is what every site does for some time.
type Row struct {
	// From is when any of it last changed, and Until when it next may.
	From, Until int64
	services    []service
	sites       []keyset.Site
	// place is that of its services among those of its Shares.
	place int
}

// Share returns the part of the tries of one way that get their reply from a site.
func (row *Row) Share(site int, way Way) Share {
	shares := &row.services[site].shares
	udp, tcp := shares[keyset.UDP], shares[keyset.TCP]
	switch {
	case way == OverTCP:
		return tcp
	case way == OverUDP || tcp == All:
		return udp
	case udp == All || min(udp, tcp) <= Refused:
		return min(udp, tcp)
	}
	return max(Share(uint64(udp)*uint64(tcp)>>32), Refused+1)
}

// pull returns how strongly a site draws the retries of those from elsewhere.
func (row *Row) pull(r *Route, site int, way Way) int64 {
	shares := &row.services[site].shares
	if site == int(r.Home) ||
		way&OverUDP != 0 && shares[keyset.UDP] == Out || way&OverTCP != 0 && shares[keyset.TCP] == Out {
		return 0
	}
	return row.sites[site].Share
}

// weight returns a site's pull, and the share of those retries that it answers.
func (row *Row) weight(r *Route, site int, way Way) (int64, Share) {
	return row.pull(r, site, way), row.Share(site, way)
}

// elsewhere returns the weight of all the sites to which a try may go in place of home, and how much of that answers.
func (row *Row) elsewhere(r *Route, try int, way Way) (total int64, answering float64) {
	if try%2 == 0 || r.Pinned {
		return 0, 0
	}
	for site := range row.sites {
		weight, share := row.weight(r, site, way)
		total, answering = total+weight, answering+times(float64(weight), share.chance())
	}
	return total, answering
}

// Site draws where a try goes.
func (row *Row) Site(r *Route, try int, way Way, key draw.Key) int {
	if try%2 == 0 || r.Pinned {
		return int(r.Home)
	}
	var total int64
	for site := range row.sites {
		total += row.pull(r, site, way)
	}
	if total == 0 {
		return int(r.Home)
	}
	// It counts the sites that the draw passes, since a processor could not foretell where a search would stop.
	passed, left := 0, key.Below(int64(try), total)
	for site := range row.sites {
		left -= row.pull(r, site, way)
		passed += int(bit(left >= 0))
	}
	return passed
}

// chance returns that of an answer to one of a route's tries.
func (row *Row) chance(r *Route, try int) float64 {
	return row.chanceOver(r.Way(try, int(row.services[r.Home].bytes)), r, try)
}

func (row *Row) chanceOver(way Way, r *Route, try int) float64 {
	if total, answering := row.elsewhere(r, try, way); total > 0 {
		return answering / float64(total)
	}
	return row.Share(int(r.Home), way).chance()
}

// round returns the chance that none of a fetch's tries is answered, and the mean seconds that they take.
func (row *Row) round(r *Route) (missed, busy float64) {
	missed = 1
	for try := 0; try < int(r.Tries) && missed > 0; try++ {
		missed = times(missed, 1-row.chance(r, try))
		busy += times(missed, float64(r.Gap))
	}
	return missed, busy
}

// drops reports whether a site answers some queries and not others.
func (row *Row) drops(site int) bool {
	shares := &row.services[site].shares
	return shares[keyset.UDP].drawn() || shares[keyset.TCP].drawn()
}

// tighter returns the transport of which a site serves the lesser share.
func (row *Row) tighter(site int) keyset.Transport {
	if shares := &row.services[site].shares; shares[keyset.TCP] < shares[keyset.UDP] {
		return keyset.TCP
	}
	return keyset.UDP
}

// cutsOff reports whether none of the sites that a route may ask is in service.
func (row *Row) cutsOff(r *Route) bool {
	way := r.Way(0, int(row.services[r.Home].bytes))
	if row.Share(int(r.Home), way) != Out {
		return false
	}
	total, _ := row.elsewhere(r, 1, way)
	return total == 0 || r.Tries == 1
}
