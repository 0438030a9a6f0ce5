package overload

import "math/bits"

// shareBits is the precision of a share. With no more, a steady overload stays one row.
const shareBits = 8

// shareOf returns the share that a capacity serves of a load, rounded down.
func shareOf(capacity, offered float64) Share {
	switch {
	case capacity == 0:
		return Refused
	case offered <= capacity:
		return All
	}
	share := uint32(times(capacity/offered, float64(All)))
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
