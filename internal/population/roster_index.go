package population

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"halvard.example/rollcall/internal/population/value"
)

// Shards returns the number of shards, which depends only on the population.
func (r *Roster) Shards() int { return r.GeneratedShards() + r.inventoryShards() }

func (r *Roster) inventoryShards() int { return (r.total - r.generated + ShardSize - 1) / ShardSize }

// GeneratedShards counts those that come before the inventory's.
func (r *Roster) GeneratedShards() int { return (r.generated + ShardSize - 1) / ShardSize }

// ShardOf returns the shard that holds the resolver at an index.
func (r *Roster) ShardOf(index int) int {
	if index < r.generated {
		return index / ShardSize
	}
	return r.GeneratedShards() + (index-r.generated)/ShardSize
}

// Extent returns the first index of a shard, and the one after its last.
func (r *Roster) Extent(shard int) (first, end int) {
	first, end = shard*ShardSize, r.generated
	if shard >= r.GeneratedShards() {
		first, end = r.generated+(shard-r.GeneratedShards())*ShardSize, r.total
	}
	return first, min(first+ShardSize, end)
}

// groupOf returns the group of a generated resolver.
func (r *Roster) groupOf(index int) int {
	return sort.Search(len(r.groups), func(g int) bool { return r.groups[g].first > index }) - 1
}

func (r *Roster) findGenerated(id string) (index int, ok bool) {
	name, n := splitID(id)
	if g, ok := slices.BinarySearch(r.groupNames, name); ok && n >= 1 && n <= r.groups[g].count {
		return r.groups[g].first + n - 1, true
	}
	return 0, false
}

// splitID takes GROUP-N apart. N is zero if the id is not of that form.
func splitID(id string) (group string, n int) {
	dash := strings.LastIndexByte(id, '-')
	if digits := id[dash+1:]; dash > 0 && digits != "" && digits[0] >= '1' && digits[0] <= '9' {
		if n, err := strconv.Atoi(digits); err == nil {
			return id[:dash], n
		}
	}
	return "", 0
}

// ID returns the id of the resolver at an index. Unless that is generated or a cache, it loads its row.
func (r *Roster) ID(index int) (string, error) {
	s, i, err := r.ShardWith(index)
	if err != nil {
		return "", err
	}
	return string(s.AppendID(nil, i)), nil
}

// ShardWith returns a shard and a position in it that stand for the resolver at an index, and for no other.
// A cache needs no loading, and any other row only its own chunk.
func (r *Roster) ShardWith(index int) (*Shard, int, error) {
	if cache, ok := r.caches[index]; ok {
		return &Shard{roster: r, table: cache.table}, cache.i, nil
	}
	if index < 0 || index >= r.total {
		return nil, 0, fmt.Errorf("there is no resolver %d among %d", index, r.total)
	}
	if s := r.atHand(r.ShardOf(index)); s != nil {
		return s, index - s.First, nil
	}
	t, err := r.openRows(index-r.generated, index-r.generated+1, value.AllFields)
	if err != nil {
		return nil, 0, err
	}
	return r.shardOf(t), 0, r.bindAndCheck(t)
}

// Generated reports whether a shard holds generated resolvers, and so costs nothing to load.
func (r *Roster) Generated(shard int) bool { return shard < r.GeneratedShards() }
