package population

import (
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/population/store"
)

// keptTables holds derived rows from one pass over the resolvers to the next. Deriving them is most of their loading.
type keptTables struct {
	byShard sync.Map // to *keptTable
	// bytes counts all that were ever kept.
	bytes atomic.Int64
}

// A keptTable is an unbound table whose ids and columns are frozen.
type keptTable struct {
	table
	frozen store.Frozen
}

// Keep says that a whole shard will be asked for again.
func (r *Roster) Keep(s *Shard) {
	kept, number := r.kept, r.ShardOf(s.First)
	_, known := kept.byShard.Load(number)
	// Each pass takes the shards in the same order, so a later one must not take the place of an earlier.
	if _, room := memo.Shared.Load(); known || !s.isDerived() || kept.bytes.Load() > room/2 {
		return
	}
	t := s.table
	k := &keptTable{
		table{groups: t.groups, numbers: t.numbers, stated: t.stated, dated: t.dated}, store.Freeze(t.ids, t.columns),
	}
	const rowBytes = 24
	bytes := int64(len(k.frozen) + s.Len()*rowBytes)
	kept.bytes.Add(bytes)
	kept.byShard.Store(number, k)
	memo.Shared.Claim(bytes, func() { kept.byShard.Delete(number) })
}

func (k *keptTable) thaw() (_ *table, err error) {
	t := k.table
	t.ids, t.columns, err = k.frozen.Thaw()
	return &t, err
}
