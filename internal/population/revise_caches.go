package population

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
)

func (r *Roster) isCache(id string) bool {
	_, is := r.cacheIDs[id]
	return is
}

// copyCaches gives the revised manifest its copies of the shared caches, and of the facts about them.
// A row that has once been a cache stays among them, so nobody need look for its last client.
func (v *reviser) copyCaches(ctx context.Context, changes []Change) error {
	everywhere, err := v.gatherUpstreams(ctx, changes)
	if err != nil {
		return err
	}
	m := v.Manifest
	next := &Roster{manifest: m, chunks: v.blobs, sheets: store.NewReader(v.blobs)}
	var stale []bool // for each chunk, whether its caches or their places may be others now
	var entries []store.Entry
	for i := range v.revised {
		c := &v.revised[i]
		stale = append(stale, slices.Repeat([]bool{everywhere || c.renumbered}, len(c.chunks))...)
		entries = append(entries, c.entries...)
	}
	for name := range v.encoder.Upstreams {
		if home := next.chunkWith(name); home >= 0 && !v.from.isCache(name) {
			stale[home] = true
		}
	}
	copies, newcomers := make([][]inventory.Row, len(stale)), make([][]store.Entry, len(stale))
	err = parallel.Each(ctx, len(stale), func(i int) (err error) {
		if stale[i] {
			copies[i], newcomers[i], err = v.cachesIn(next, i)
		}
		return err
	})
	err = cmp.Or(err, v.from.eachCache(func(cache inventory.Row) {
		if home := next.chunkWith(cache.ID); home >= 0 && !stale[home] && !hasLeft(changes, cache.ID) {
			copies[home] = append(copies[home], cache)
		}
	}))
	if err != nil {
		return err
	}
	entries = append(entries, slices.Concat(newcomers...)...)
	slices.SortFunc(entries, func(a, b store.Entry) int { return strings.Compare(a.ID, b.ID) })
	caches := slices.Concat(copies...)
	parts := store.Cut(caches, (*inventory.Row).Key)
	m.Caches = make([]Chunk, len(parts))
	parallel.For(len(parts), func(i int) {
		c, data := pack(parts[i])
		m.Caches[i] = Chunk{Hash: v.blobs.Put(data), FirstID: c.FirstID, Rows: c.Rows, Stored: &c.Rows}
	})
	m.CacheFacts, err = v.blobs.Push(ctx, v.from.manifest.CacheFacts, v.blobs.Layer(entries), len(caches))
	return err
}

func hasLeft(changes []Change, id string) bool {
	i, found := slices.BinarySearchFunc(changes, id, func(c Change, id string) int { return strings.Compare(c.ID, id) })
	return found && changes[i].Left
}

// gatherUpstreams collects the names that may stand for new caches, and reports whether those may lie in any chunk.
func (v *reviser) gatherUpstreams(ctx context.Context, changes []Change) (everywhere bool, _ error) {
	r, names := v.from, v.encoder.Upstreams
	group := func(name string) (exists, isWhole bool) {
		g, exists := slices.BinarySearch(r.groupNames, name)
		return exists, exists && r.groups[g].whole()
	}
	// An unchanged row may forward to a name that has come to mean more.
	widened := slices.ContainsFunc(changes, func(c Change) bool {
		exists, _ := group(c.ID)
		return c.Added && exists
	})
	for i := range v.revised {
		c := &v.revised[i]
		if c.upstreams != nil {
			maps.Copy(names, c.upstreams.Upstreams)
		}
		for name := range c.moved {
			_, isWhole := group(name)
			widened = widened || isWhole
		}
	}
	for _, g := range v.Manifest.Groups {
		existed, wasWhole := group(g.Name)
		_, isResolver := r.findCacheID(g.Name)
		widened, everywhere = widened || !existed && isResolver, everywhere || names[g.Name] && !wasWhole
	}
	if !widened {
		return everywhere, nil
	}
	return true, r.addUpstreamsOfRows(ctx, names)
}

// cachesIn returns the copies of the caches in one chunk of the revised inventory, and all facts about the new ones.
func (v *reviser) cachesIn(next *Roster, i int) (copies []inventory.Row, newcomers []store.Entry, _ error) {
	p, err := next.openRecords(i)
	if err != nil {
		return nil, nil, err
	}
	place, names := 0, v.encoder.Upstreams
	for id, record := range p.records {
		isNew := !v.from.isCache(id) && (names[id] || names[v.from.world.Derive(record).Group])
		if isNew && len(record.Facts) > 0 {
			newcomers = append(newcomers, store.Entry{ID: id, Whole: true, Facts: slices.Clone(record.Facts)})
		}
		if isNew || v.from.isCache(id) {
			copies = append(copies, copyOf(id, record, place))
		}
		place++
	}
	return copies, newcomers, nil
}

func copyOf(id string, record facts.Record, place int) inventory.Row {
	cache := inventory.Row{ID: id, Number: int32(place)}
	if record.Registered != nil {
		cache.Group, cache.Cells = record.Registered.Group, record.Registered.Encode()
	}
	return cache
}

// eachCache visits the roster's copies of its caches, in order of id.
func (r *Roster) eachCache(visit func(inventory.Row)) error {
	for i := range r.manifest.Caches {
		p, err := r.openPart(r.manifest.Caches, nil, i)
		if err == nil {
			err = p.readColumns()
		}
		if err != nil {
			return err
		}
		for _, id := range p.rows.IDs {
			visit(copyOf(id, p.record(id), r.cacheIDs[id]-r.generated-r.chunkStarts[r.chunkWith(id)]))
		}
	}
	return nil
}
