package population

import (
	"slices"

	"halvard.example/rollcall/internal/base/draw"
)

// zipf gives rank r the weight r^-exponent. Ranks within about 1.5% of each
// other share a bucket and a weight, so 50 million need only 1,000 buckets.
type zipf struct {
	// Bucket i holds the ranks after ranks[i] up to ranks[i+1]; weights[i] is the weight before it.
	ranks, weights []int64
}

type zipfShape struct{ size, exponent int64 }

func newZipf(shape zipfShape) *zipf {
	const unit, bucketsPerFold = 1 << 30, 64
	exponent := draw.FromBillionths(shape.exponent)
	z := &zipf{ranks: []int64{0}, weights: []int64{0}}
	for rank, weight := int64(0), int64(0); rank < shape.size; {
		width := min(max(rank/bucketsPerFold, 1), shape.size-rank)
		logOfMiddle := draw.Log2(uint64(2*rank+width+1)) - draw.One
		rank, weight = rank+width, weight+draw.Scale(width*unit, -logOfMiddle.Mul(exponent))
		z.ranks, z.weights = append(z.ranks, rank), append(z.weights, weight)
	}
	return z
}

func (z *zipf) whole() int64 { return z.weights[len(z.weights)-1] }

// pick draws a rank, from 1.
func (z *zipf) pick(key draw.Key) int64 {
	lot, bucket := key.Below(0, z.whole()), 0
	for left := len(z.weights); left > 1; left -= left / 2 { // A search that does not branch on the lot.
		bucket += left / 2 & int((z.weights[bucket+left/2]-lot-1)>>63)
	}
	return z.ranks[bucket] + 1 + key.Below(1, z.ranks[bucket+1]-z.ranks[bucket])
}

// portion is a rank's part of a total. As differences of running sums, the portions add up exactly.
func (z *zipf) portion(rank, total int64) int64 {
	end, _ := slices.BinarySearch(z.ranks, rank)
	before := draw.MulDiv(z.weights[end-1], total, z.whole())
	bucket := draw.MulDiv(z.weights[end], total, z.whole()) - before
	place, width := rank-z.ranks[end-1], z.ranks[end]-z.ranks[end-1]
	return draw.MulDiv(bucket, place, width) - draw.MulDiv(bucket, place-1, width)
}
