package overload

import (
	"math"
	"math/bits"
	"slices"
)

// inOrderOfTime returns a sorted copy of a list, by a comparison that looks at the time first.
// There can be millions, so it deals them into short runs of time before it compares any.
func inOrderOfTime[T any](list []T, time func(*T) int32, compare func(a, b T) int) []T {
	const perRun = 4
	first, last := int32(math.MaxInt32), int32(0)
	for i := range list {
		at := max(time(&list[i]), 0)
		first, last = min(first, at), max(last, at)
	}
	length := uint32(max(last-first, 0))
	shift := max(bits.Len32(length)-bits.Len(uint(len(list)/perRun)), 0)
	runs, places := make([]int32, len(list)), make([]int32, length>>shift+2)
	for i := range list {
		runs[i] = (max(time(&list[i]), 0) - first) >> shift
		places[runs[i]+1]++
	}
	for run := 1; run < len(places); run++ {
		places[run] += places[run-1]
	}
	sorted := make([]T, len(list))
	for i, run := range runs {
		sorted[places[run]] = list[i]
		places[run]++
	}
	var start int32
	for _, end := range places {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], compare)
		}
		start = end
	}
	return sorted
}
