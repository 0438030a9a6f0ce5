package overload

import (
	"math/bits"
	"slices"
)

// inOrderOfTime returns a sorted copy of a list, by a comparison that looks at the time first.
// There can be millions, so it deals them into short runs of time before it compares any.
func inOrderOfTime[T any](list []T, time func(*T) int32, compare func(a, b T) int) []T {
	const perRun = 4
	var last uint32
	for i := range list {
		last = max(last, uint32(max(time(&list[i]), 0)))
	}
	shift := max(bits.Len32(last)-bits.Len(uint(len(list)/perRun)), 0)
	runs, places := make([]int32, len(list)), make([]int32, last>>shift+2)
	for i := range list {
		runs[i] = max(time(&list[i]), 0) >> shift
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
