package population

import (
	"runtime"
	"slices"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population/value"
)

// A finder looks up ids that come mostly in the roster's own order, and holds on to the shard of the last.
type finder struct {
	roster *Roster
	// listed is set if a Listing will do.
	listed bool
	*Shard
	// next is the position after that of the last.
	next int
	id   []byte
}

// find returns a resolver's place in the finder's shard.
func (f *finder) find(id string) (i int, found bool, err error) {
	if f.Shard != nil && f.next < f.Len() {
		f.id = f.AppendID(f.id[:0], f.next)
		i, found = f.next, string(f.id) == id
	}
	if !found {
		i, found, err = f.search(id)
	}
	if found {
		f.next = i + 1
	}
	return i, found, err
}

func (f *finder) search(id string) (i int, found bool, _ error) {
	r := f.roster
	if index, ok := r.findGenerated(id); ok {
		if err := f.moveTo(r.ShardOf(index)); err != nil {
			return 0, false, err
		}
		return index - f.First, true, nil
	}
	chunk := r.chunkWith(id)
	if chunk < 0 {
		return 0, false, nil
	}
	first := r.generated + r.chunkStarts[chunk]
	last := first + r.manifest.Inventory[chunk].Rows - 1
	if f.Shard != nil && f.table != nil && f.table.ids[0] <= id {
		first = max(first, f.First)
	}
	for number := r.ShardOf(first); number <= r.ShardOf(last); number++ {
		if err := f.moveTo(number); err != nil {
			return 0, false, err
		}
		if i, found := slices.BinarySearch(f.table.ids, id); i < f.Len() {
			return i, found, nil
		}
	}
	return 0, false, nil
}

// A searchedShard is one that a finder has needed. The finders of its neighbours will too.
type searchedShard struct {
	number int
	fields value.FieldSet
}

func newSearched() *memo.Memo[searchedShard, *table] {
	const forEachThread, rowBytes = 3, 500
	return memo.NewShared[searchedShard](forEachThread*runtime.GOMAXPROCS(0), func(t *table) int {
		return len(t.ids) * rowBytes
	})
}

func (f *finder) moveTo(number int) (err error) {
	r := f.roster
	first, _ := r.Extent(number)
	if f.Shard != nil && f.First == first {
		return nil
	}
	if first < r.generated {
		f.Shard, err = r.Shard(number)
		return err
	}
	fields := value.AllFields
	if f.listed {
		fields = listedFields
	}
	t, err := r.searched.Get(searchedShard{number, fields}, func() (*table, error) {
		return r.boundTable(number, fields)
	})
	if err == nil {
		f.Shard = r.shardOf(t)
	}
	return err
}

// Find returns the index of the resolver with an id. It may have to list two shards.
func (r *Roster) Find(id string) (index int, ok bool, err error) {
	f := finder{roster: r, listed: true}
	i, ok, err := f.find(id)
	if !ok {
		return 0, false, err
	}
	return f.First + i, true, nil
}

// Match returns its own index for each resolver in a shard of another roster, or None.
func (r *Roster) Match(other *Shard) ([]int, error) {
	f, indexes := finder{roster: r, listed: true}, make([]int, other.Len())
	var id []byte
	for k := range indexes {
		id, indexes[k] = other.AppendID(id[:0], k), None
		if i, found, err := f.find(string(id)); err != nil {
			return nil, err
		} else if found {
			indexes[k] = f.First + i
		}
	}
	return indexes, nil
}
