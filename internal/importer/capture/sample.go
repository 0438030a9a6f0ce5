package capture

import (
	"math"
	"slices"
)

// sampleSize is enough to notice an extract with a hundredth of a file's queries.
const sampleSize = 1024

// A Sample holds the lowest hashes of a file's queries, each with its port and time. So all files pick the same ones.
type Sample struct {
	Hashes []uint64
	// Halvings says how often the range of the kept hashes was halved.
	Halvings int
}

// keeps reports whether the sample would hold a hash, if the file had that query.
func (s *Sample) keeps(hash uint64) bool { return hash <= math.MaxUint64>>s.Halvings }

func (s *Sample) add(hash uint64) {
	if !s.keeps(hash) {
		return
	}
	s.Hashes = append(s.Hashes, hash)
	if len(s.Hashes) == 2*sampleSize {
		s.Halvings++
		s.Hashes = slices.DeleteFunc(s.Hashes, func(h uint64) bool { return !s.keeps(h) })
	}
}

// Extracts returns, for each sample whose file only repeats packets of a larger or earlier one, that one.
// With inPart, it may have other packets too.
func Extracts(samples []Sample, inPart bool) map[int]int {
	const several = 3
	order := make([]int, len(samples))
	for i := range order {
		order[i] = i
	}
	size := func(i int) int { return len(samples[i].Hashes) << samples[i].Halvings }
	slices.SortStableFunc(order, func(a, b int) int { return size(b) - size(a) })
	of, holder := map[int]int{}, map[uint64]int{}
	for _, i := range order {
		shared := map[int]int{}
		for _, hash := range samples[i].Hashes {
			if first, known := holder[hash]; known && first != i {
				shared[first]++
			} else {
				holder[hash] = i
			}
		}
		for first, n := range shared {
			tooHigh := func(hash uint64) bool { return !samples[first].keeps(hash) }
			if n >= several && (inPart || n == len(slices.DeleteFunc(slices.Clone(samples[i].Hashes), tooHigh))) {
				of[i] = first
			}
		}
	}
	return of
}
