package overload

import (
	"math"
	"math/bits"
)

// shareBits is the precision of a share. With no more, a steady overload stays one row.
const shareBits = 8

// headroom returns how far a load may rise above its mean in a second, if so much of it comes at random.
func headroom(random float64) float64 { return times(1.6, math.Sqrt(random)) }

// excess returns the mean load beyond a capacity. Within the headroom, some seconds are over it and some are
// not. The parabola meets both straight lines, and is right for a normal distribution where the mean is the capacity.
func excess(capacity, offered, random float64) float64 {
	over, room := offered-capacity, headroom(random)
	if over >= room || over <= -room {
		return max(over, 0)
	}
	return min(times(over+room, over+room)/times(4, room), offered)
}

// served returns the part of a load that a capacity serves.
func served(capacity, offered, random float64) float64 {
	if capacity == 0 {
		return 0
	}
	unserved := excess(capacity, offered, random)
	if unserved == 0 {
		return 1
	}
	return max(min(offered-unserved, capacity)/offered, 0x1p-40)
}

// shareOf rounds a part down.
func shareOf(part float64) Share {
	switch part {
	case 0:
		return Refused
	case 1:
		return All
	}
	share := uint32(times(part, float64(All)))
	dropped := max(bits.Len32(share)-shareBits, 0)
	return max(Share(share>>dropped<<dropped), Refused+1)
}

// packed returns a share as a small number: zero for All, and otherwise its leading bits and their place.
func packed(s Share) uint64 {
	if s == All {
		return 0
	}
	dropped := max(bits.Len32(uint32(s))-shareBits, 0)
	return uint64(dropped)<<shareBits | uint64(s>>dropped) + 1
}

func unpacked(n uint64) Share {
	if n == 0 {
		return All
	}
	n--
	return Share(n&(1<<shareBits-1)) << (n >> shareBits)
}
