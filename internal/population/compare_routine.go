package population

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// recordPairs classes the changes of one shard's resolvers, which are asked for in order.
type recordPairs struct {
	was, is excerpt
	// groups holds the answer for the members of each pair of generated groups.
	groups map[[2]int]value.FieldSet
}

func newRecordPairs(earlier, later *Roster) *recordPairs {
	return &recordPairs{excerpt{roster: earlier}, excerpt{roster: later}, map[[2]int]value.FieldSet{}}
}

// notRoutine takes two readers that stand at the same resolver.
func (p *recordPairs) notRoutine(id []byte, was, is *cellReader) (value.FieldSet, error) {
	world := is.roster.world
	switch {
	case (was.table == nil) != (is.table == nil): // It has another rank in its group.
		return groupBit, nil
	case was.table == nil:
		pair := [2]int{was.group, is.group}
		if _, known := p.groups[pair]; !known {
			p.groups[pair] = world.NotRoutine(was.asRecord(), is.asRecord())
		}
		return p.groups[pair], nil
	case !was.isDerived() && !is.isDerived() && was.cells == is.cells && was.groupName() == is.groupName():
		return 0, nil
	}
	before, earlierErr := p.was.record(string(id))
	after, laterErr := p.is.record(string(id))
	if err := cmp.Or(earlierErr, laterErr); err != nil {
		return 0, err
	}
	return world.NotRoutine(before, after), nil
}

func (r *cellReader) groupName() string { return r.roster.groupNames[r.group] }

func (r *cellReader) asRecord() facts.Record {
	return facts.Record{Registered: &facts.Row{Row: r.cells, Group: facts.DefaultGroup}}
}

// noteNewcomers takes the resolvers that only the later roster has.
func (d *Difference) noteNewcomers(ctx context.Context, earlier, later *Roster) error {
	upstreams := sync.OnceValues(func() (map[string]bool, error) { return later.upstreamNames(ctx) })
	parts := make([]Difference, later.Shards())
	err := parallel.Each(ctx, len(parts), func(number int) error {
		s, err := later.Shard(number)
		if err != nil {
			return err
		}
		indexes, err := earlier.Match(s)
		var room Resolver
		for i := 0; err == nil && i < len(indexes); i++ {
			if indexes[i] != None {
				continue
			}
			part, id := &parts[number], string(s.AppendID(nil, i))
			part.noteNewcomer(s, i, &room)
			part.Caches = part.Caches || later.isCache(id)
			if s.table == nil { // Only rows are listed as caches.
				var named map[string]bool
				named, err = upstreams()
				part.Caches = part.Caches || named[id] || named[later.groupNames[s.Group(i)]]
			}
		}
		return err
	})
	for _, part := range parts {
		d.add(part)
	}
	return err
}

// upstreamNames returns the ids and groups to which any resolver may forward.
func (r *Roster) upstreamNames(ctx context.Context) (map[string]bool, error) {
	groups, err := r.reopen(ctx)
	if err != nil {
		return nil, err
	}
	return groups.encoder.Upstreams, r.addUpstreamsOfRows(ctx, groups.encoder.Upstreams)
}

func (r *Roster) addUpstreamsOfRows(ctx context.Context, names map[string]bool) error {
	var mu sync.Mutex
	return parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		t, err := r.openInventory(i)
		if err != nil {
			return err
		}
		named, err := upstreamsIn(t.columns)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(names, named)
		return err
	})
}
