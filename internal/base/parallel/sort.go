package parallel

import (
	"runtime"
	"slices"
)

// Sort is slices.SortFunc on all cores. Equal items must be alike, or their order would depend on the machine.
func Sort[T any](list []T, compare func(a, b T) int) { sortOn(runtime.GOMAXPROCS(0), list, compare) }

func sortOn[T any](threads int, list []T, compare func(a, b T) int) {
	const few = 1 << 14
	if threads < 2 || len(list) < few {
		slices.SortFunc(list, compare)
		return
	}
	halves := [][]T{list[:len(list)/2], list[len(list)/2:]}
	For(len(halves), func(i int) { sortOn((threads+1)/2, halves[i], compare) })
	left, right := slices.Clone(halves[0]), halves[1]
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && compare(right[0], left[0]) < 0 {
			list[i], right = right[0], right[1:]
		} else {
			list[i], left = left[0], left[1:]
		}
	}
}
