package draw

import "math/bits"

// Exponential returns the n-th draw, exponentially distributed with the given
// mean and rounded down. The mean must be from 0 to 2^56.
func (k Key) Exponential(n, mean int64) int64 {
	high, low := bits.Mul64(uint64(standardExponential(k.At(n))), uint64(mean))
	return int64(high<<places | low>>places)
}

// Lognormal returns the n-th draw of median × e^(sigma × a standard normal), at most Huge.
func (k Key) Lognormal(n, median int64, sigma Fixed) int64 {
	return Scale(median, standardNormal(k.At(n)).Mul(sigma).Mul(log2e))
}

// Geometric returns the n-th draw of how many trials fail before one succeeds,
// when each succeeds with a chance in parts per billion. It is Huge for no chance at all.
func (k Key) Geometric(n, ppb int64) int64 {
	switch {
	case ppb <= 0:
		return Huge
	case ppb >= Billion, k.Below(n, Billion) > 2*(Billion-ppb): // No rounding could make that a failure.
		return 0
	}
	// Rounding down an exponential of rate -ln(1-p) gives a geometric.
	return int64(standardExponential(k.At(n))) << 24 / hazard(ppb)
}

// hazard returns -ln(1-p) with 56 binary places.
func hazard(ppb int64) int64 {
	if ppb > Billion/64 {
		return int64((Log2(Billion) - Log2(uint64(Billion-ppb))).Mul(ln2)) << 24
	}
	// The table is too coarse for rare events; there the series converges at once.
	p := FromBillionths(ppb)
	series := One + p/2 + p.Mul(p)/3 + p.Mul(p).Mul(p)/4
	return int64(Fixed(ppb * (1 << 56 / Billion)).Mul(series))
}

// standardExponential maps uniform bits to an exponential of mean 1.
func standardExponential(uniform uint64) Fixed {
	high, low := bits.Mul64(uint64(max(64*One-Log2(uniform|1), 1)), uint64(ln2))
	return Fixed(high<<places | low>>places)
}

// standardNormal maps uniform bits to a standard normal by the Box-Muller transform.
func standardNormal(uniform uint64) Fixed {
	square := 2*standardExponential(uniform) + 1
	radius := Fixed(Scale(int64(One), (Log2(uint64(square))-places*One)/2))
	return radius.Mul(cosines.at(uint32(mix(uniform))))
}
