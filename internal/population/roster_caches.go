package population

import (
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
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

func (r *Roster) openCaches() ([]*table, error) {
	tables := make([]*table, len(r.manifest.Caches))
	r.expect(r.manifest.Caches, r.manifest.CacheFacts, 0, len(tables))
	err := parallel.Try(len(tables), func(i int) (err error) {
		tables[i], err = r.openCacheChunk(i)
		return err
	})
	if err != nil {
		return nil, err
	}
	r.cacheIDs, r.caches = make(map[string]int, len(tables)*ShardSize), make(map[int]tableRow, len(tables)*ShardSize)
	for _, t := range tables {
		for i, id := range t.ids {
			index, g := r.generated+int(t.numbers[i]), &r.groups[t.groups[i]]
			r.cacheIDs[id] = index
			r.caches[index] = tableRow{t, i}
			g.rows = append(g.rows, index)
		}
	}
	const fewestPlaces, placesForEach = 1 << 12, 4
	places := max(fewestPlaces, placesForEach*len(r.caches))
	r.firstCaches = make([]atomic.Pointer[drawnCache], 1<<bits.Len(uint(places-1)))
	return tables, nil
}

// findCacheID finds a resolver that is generated, or somebody's upstream.
func (r *Roster) findCacheID(id string) (index int, ok bool) {
	if index, ok := r.cacheIDs[id]; ok {
		return index, true
	}
	return r.findGenerated(id)
}

// drawnCache is a resolver that is somebody's upstream, with the greatest Depth of its behaviours.
type drawnCache struct {
	Resolver
	index, depth int
}

// Cache returns the resolver at an index that is among somebody's Upstreams. It may be opaque,
// and then have no behaviours. It is drawn once and shared, so the caller must not change it.
func (r *Roster) Cache(index int) (*Resolver, error) {
	cache, err := r.cache(index)
	if err != nil {
		return nil, err
	}
	return &cache.Resolver, nil
}

// Depth returns the length of the longest chain of caches above a behaviour, through any of their
// candidates. A cache is less deep than all its clients, so going by depth reaches it first.
func (r *Roster) Depth(b *Behaviour) (depth int, err error) {
	for _, index := range b.Upstreams {
		cache, err := r.cache(index)
		if err != nil {
			return 0, err
		}
		depth = max(depth, cache.depth+1)
	}
	return depth, nil
}

func (r *Roster) cache(index int) (*drawnCache, error) {
	first := &r.firstCaches[index&(len(r.firstCaches)-1)]
	if cache := first.Load(); cache != nil && cache.index == index {
		return cache, nil
	}
	if drawn, ok := r.drawnCaches.Load(index); ok {
		return drawn.(*drawnCache), nil
	}
	s, i, err := r.ShardWith(index)
	if err != nil {
		return nil, err
	}
	cache := &drawnCache{index: index}
	s.Draw(i, &cache.Resolver)
	for k := range cache.Behaviours {
		depth, err := r.Depth(&cache.Behaviours[k])
		if err != nil {
			return nil, err
		}
		cache.depth = max(cache.depth, depth)
	}
	r.drawnCaches.Store(index, cache)
	first.CompareAndSwap(nil, cache)
	return cache, nil
}
