package draw

import "math/bits"

// Fixed is a real number with 32 binary places.
type Fixed int64

// One is 1 as a Fixed.
const One Fixed = 1 << places

// Huge is where scaled values saturate: beyond any plan, with room to add to it.
const Huge int64 = 1 << 56

const (
	places    = 32
	tableBits = 10
	tableSize = 1 << tableBits

	ln2   Fixed = 2977044472 // ln 2
	log2e Fixed = 6196328019 // 1 / ln 2
)

// FromBillionths converts a decimal with nine places.
func FromBillionths(n int64) Fixed {
	return Fixed(n/Billion<<places + n%Billion<<places/Billion)
}

// Mul returns the product, rounded down.
func (x Fixed) Mul(y Fixed) Fixed {
	high, low := bits.Mul64(uint64(x), uint64(y))
	high -= uint64(x>>63&y) + uint64(y>>63&x) // makes the unsigned product signed
	return Fixed(high<<places | low>>places)
}

// MulDiv returns a×b/c, rounded down. None may be negative, and a or b must be at most c.
func MulDiv(a, b, c int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	quotient, _ := bits.Div64(high, low, uint64(c))
	return int64(quotient)
}

// Log2 returns the binary logarithm of a positive integer, to within 2e-7.
func Log2(n uint64) Fixed {
	zeros := bits.LeadingZeros64(n)
	fraction := uint32(n << zeros >> 31)
	return Fixed(63-zeros)<<places + logs.at(fraction)
}

// Scale returns n × 2^exponent rounded to the nearest integer, at most Huge. n must not be negative.
func Scale(n int64, exponent Fixed) int64 {
	high, low := bits.Mul64(uint64(n), uint64(powers.at(uint32(exponent))))
	shift := places - int64(exponent>>places)
	if spare := int64(bits.Len64(high)); spare > 0 {
		low, shift = high<<(64-spare)|low>>spare, shift-spare
	}
	switch {
	case low == 0 || shift > 64:
		return 0
	case int64(bits.Len64(low))-shift > 56:
		return Huge
	case shift <= 0:
		return int64(low << -shift)
	}
	return int64((low>>(shift-1) + 1) >> 1)
}

// table samples a function at equal steps over [0, 1].
type table [tableSize + 1]Fixed

// at interpolates the function at fraction / 2^32.
func (t *table) at(fraction uint32) Fixed {
	const rest = places - tableBits
	i := fraction >> rest
	return t[i] + (t[i+1]-t[i])*Fixed(fraction&(1<<rest-1))>>rest
}

var (
	logs    = tabulate(logOnePlus)
	powers  = tabulate(powerOfTwo)
	cosines = tabulate(cosineOfHalfTurns)
)

func tabulate(f func(Fixed) Fixed) (t table) {
	for i := range t {
		t[i] = f(Fixed(i) << (places - tableBits))
	}
	return t
}

// logOnePlus returns log2(1+x). Squaring doubles a logarithm, which brings up its next bit.
func logOnePlus(x Fixed) (log Fixed) {
	x += One
	for bit := One; bit > 0; bit >>= 1 {
		if x >= 2*One {
			x, log = x/2, log+bit
		}
		x = x.Mul(x)
	}
	return log
}

// powerOfTwo returns 2^x by its Taylor series.
func powerOfTwo(x Fixed) (sum Fixed) {
	x = x.Mul(ln2)
	for term, n := One, Fixed(1); term != 0; n++ {
		sum, term = sum+term, term.Mul(x)/n
	}
	return sum
}

// cosineOfHalfTurns returns cos(πx) by its Taylor series.
func cosineOfHalfTurns(x Fixed) (sum Fixed) {
	const pi Fixed = 13493037705
	square := x.Mul(pi).Mul(x.Mul(pi))
	for term, n := One, Fixed(1); term != 0; n += 2 {
		sum, term = sum+term, -term.Mul(square)/(n*(n+1))
	}
	return sum
}
