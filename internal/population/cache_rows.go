package population

import (
	"maps"
	"slices"
)

// CacheRows returns the indexes of all that may be somebody's upstream, if the population is only an inventory.
func (r *Roster) CacheRows() (indexes []int, ok bool) {
	return slices.Collect(maps.Keys(r.caches)), r.generated == 0
}

// MayBeCache reports whether the resolver at an index can be somebody's upstream.
func (r *Roster) MayBeCache(index int) bool {
	_, named := r.caches[index]
	return named || index < r.generated
}
