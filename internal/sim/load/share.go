package load

import (
	"math"
	"math/bits"

	"halvard.example/rollcall/keyset"
)

// Rate is queries in a second, of PerSecond.
type Rate int64

const (
	// PerSecond is one query in a second.
	PerSecond Rate = 1 << 20
	// MostQueries is the most that one resolver can send.
	MostQueries = 2048 * PerSecond
)

// Whole returns the rate in whole queries, rounded up.
func (r Rate) Whole() int64 { return int64((r + PerSecond - 1) / PerSecond) }

// Share is the part of its queries that a lane answers, of All.
type Share uint32

// All is the share of a lane that drops nothing. Every lot is below it.
const All Share = math.MaxUint32

// Of returns that part of some queries.
func (s Share) Of(r Rate) Rate {
	if s == All {
		return r
	}
	part, _ := bits.Mul64(uint64(r), uint64(s)<<32)
	return Rate(part)
}

// both returns the share of the tries that must get through two lanes.
func both(udp, tcp Share) Share {
	if tcp == All {
		return udp
	}
	return max(Share(udp.Of(Rate(tcp))), 1)
}

// Way is the transports that a try needs, as a set.
type Way uint8

// A truncated reply takes both (RFC 7766 section 5).
const (
	OverUDP  Way = 1 << keyset.UDP
	OverTCP  Way = 1 << keyset.TCP
	OverBoth     = OverUDP | OverTCP
)

// Share returns that of its tries, given each transport's.
func (w Way) Share(lanes [keyset.Transports]Share) Share {
	if w == OverBoth {
		return both(lanes[keyset.UDP], lanes[keyset.TCP])
	}
	return lanes[w/OverTCP]
}

// Traffic is the queries that a site is sent in one second, by their Way less one.
type Traffic [OverBoth]Rate

// Lanes returns what reaches each transport. Only a query that is answered over UDP goes on to TCP.
func (t *Traffic) Lanes(udp Share) [keyset.Transports]Rate {
	return [...]Rate{t.OverUDP(), t.OverTCP(udp)}
}

// OverUDP returns that of its Lanes.
func (t *Traffic) OverUDP() Rate { return t[OverUDP-1] + t[OverBoth-1] }

// OverTCP returns that of its Lanes.
func (t *Traffic) OverTCP(udp Share) Rate { return t[OverTCP-1] + udp.Of(t[OverBoth-1]) }

// Offered is a site's load in one second.
type Offered struct{ Tries, Floods Traffic }

// Serve returns the share of each transport, in a second with some load.
func (s *Site) Serve(o *Offered) [keyset.Transports]Share {
	udp, tcp := s.ServeEach(o)
	return [...]Share{udp, tcp}
}

// ServeEach is Serve with results that stay in the processor's registers.
func (s *Site) ServeEach(o *Offered) (udp, tcp Share) {
	udp = s.serve(keyset.UDP, o.Tries.OverUDP(), o.Floods.OverUDP())
	return udp, s.serve(keyset.TCP, o.Tries.OverTCP(udp), o.Floods.OverTCP(udp))
}

func (s *Site) serve(transport keyset.Transport, tries, floods Rate) Share {
	free := s.Free(transport)
	switch {
	case s.Capacity[transport] == 0 || (tries+floods).Whole() <= free:
		return All
	case free == 0:
		return 1 // No share is less.
	}
	return shareOf(Rate(free)*PerSecond, tries, floods)
}

// RoomBeside returns how many tries can be sent over each transport beside some floods, and leave the site doing what
// it does with those alone. It also reports whether that is to answer all.
func (s *Site) RoomBeside(floods *Traffic) (udp, tcp Rate, fit bool) {
	udp, fit = s.roomBeside(keyset.UDP, floods.OverUDP())
	share := All
	if !fit {
		share = s.serve(keyset.UDP, 0, floods.OverUDP())
	}
	tcp, fitsTCP := s.roomBeside(keyset.TCP, floods.OverTCP(share))
	return udp, tcp, fit && fitsTCP
}

func (s *Site) roomBeside(transport keyset.Transport, floods Rate) (_ Rate, fit bool) {
	if room := RoomFor(s.Free(transport)); floods <= room {
		return room - max(floods, 0), true
	}
	return floods / floodsPerTry, false
}

// RefusesAny reports whether any of a load reaches a transport that has no capacity at all.
func (s *Site) RefusesAny(o *Offered) bool {
	for way := OverUDP; way <= OverBoth && s.Refuses != 0; way++ {
		if way&s.Refuses != 0 && o.Tries[way-1]+o.Floods[way-1] > 0 {
			return true
		}
	}
	return false
}

// Where floods saturate a lane for months, the few tries among them would give each second a share of its own.
// So an overloaded lane counts its tries as a part of its floods at least, and rounds its load up.
const (
	floodsPerTry = 64
	loadBits     = 7
	// shareBits is the significant bits of a share, which is rounded down to them.
	shareBits = 11
)

func shareOf(capacity, tries, floods Rate) Share {
	load := uint64(floods + max(tries, floods/floodsPerTry))
	load = (load - 1) | (1<<(bits.Len64(load)-loadBits) - 1) + 1
	share, _ := bits.Div64(uint64(capacity)>>32, uint64(capacity)<<32, load)
	spare := max(bits.Len64(share)-shareBits, 0)
	return Share(max(share>>spare<<spare, 1))
}

// Sum returns the queries of all ways.
func (t *Traffic) Sum() Rate { return t[0] + t[1] + t[2] }

// Add adds other queries.
func (t *Traffic) Add(other Traffic) {
	t[0] += other[0]
	t[1] += other[1]
	t[2] += other[2]
}

// Boundless is more than can ever be sent.
const Boundless Rate = math.MaxInt64

// RoomFor returns a capacity as a Rate.
func RoomFor(capacity int64) Rate {
	if Rate(capacity) >= Boundless/PerSecond {
		return Boundless
	}
	return Rate(capacity) * PerSecond
}
