package population

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// A Revision is inventories whose rows change what is known of a population's resolvers.
type Revision struct {
	// Retract has the rows whose facts are taken back, and the files whose promises are. Update has the rows whose
	// facts are added afterwards.
	Retract, Update []Source
	// Now is when they are entered. A row without a date speaks of some time up to then.
	Now time.Time
	// Blurred is set if the run has had a version that BlursUpdates. An update that only repeated a row left no other.
	Blurred bool
}

// A Change is what a revision did to one resolver. Changes may share their lists.
type Change struct {
	ID string `json:"id"`
	// Added is set for a new id, and Left for one whose last fact was retracted.
	// Otherwise Fields names those that differ.
	Added  bool     `json:"added,omitempty"`
	Left   bool     `json:"left,omitempty"`
	Fields []string `json:"fields,omitempty"`
	// Outranked names the fields for which a later or worse fact stands against the update's.
	Outranked []string `json:"outranked,omitempty"`
}

// Revise returns the roster's population with other facts, and the changes in order of id.
// It reads only the chunks in which those ids lie, and stores only the facts that are new.
func (r *Roster) Revise(ctx context.Context, revision Revision) (*Population, []Change, error) {
	if i := slices.IndexFunc(revision.Retract, func(s Source) bool { return !inventory.IsNamed(s.Name) }); i >= 0 {
		fewer, err := r.withoutPromises(ctx, revision.Retract[i])
		if err != nil {
			return nil, nil, err
		}
		revision.Retract = slices.Delete(slices.Clone(revision.Retract), i, i+1)
		return fewer.Revise(ctx, revision)
	}
	sources := slices.Concat(revision.Retract, revision.Update)
	for _, source := range sources {
		if !inventory.IsNamed(source.Name) {
			return nil, nil, fault.BadInputf("an update must be an inventory").At(source.Name, 0).
				WithFix("give a file in CSV or JSON Lines, with an id for each resolver")
		}
	}
	if r.manifest.Format == groupsFormat && len(r.manifest.Inventory) > 0 {
		// Chunks of format 1 count the population's groups, which may now change.
		repacked, err := r.CarryOver(ctx, nil)
		if err != nil {
			return nil, nil, err
		}
		return repacked.Revise(ctx, revision)
	}
	v := &reviser{from: r, retractions: len(revision.Retract), now: revision.Now.Unix(), retracter: *r.world}
	if revision.Blurred {
		v.retracter.BlurredUntil = cmp.Or(v.retracter.BlurredUntil, new(int64))
	}
	return v.revise(ctx, sources)
}

// A reviser is a revision under way.
type reviser struct {
	from *Roster
	// retractions counts the first files.
	retractions int
	retracter   facts.World
	// adding is set if every id must be new.
	adding bool
	now    int64
	// carried stands in for the files. It has all the facts of some ids.
	carried map[string]facts.Set

	*reader
	blobs *store.Writer
	// book is that of the roster. Few revisions need it.
	book func() (addressBook, error)
	// inventory is that of the roster, or one empty chunk.
	inventory []Chunk
	revised   []revisedChunk
}

func (v *reviser) revise(ctx context.Context, sources []Source) (_ *Population, changes []Change, err error) {
	v.reader, err = v.from.reopen(ctx, sources...)
	if err != nil {
		return nil, nil, err
	}
	if err := v.readNews(); err != nil {
		return nil, nil, err
	}
	if err := v.matchSignals(ctx); err != nil {
		return nil, nil, err
	}
	if err := v.checkNewGroups(); err != nil {
		return nil, nil, err
	}
	v.blobs = store.NewWriter(v.from.chunks)
	v.book = sync.OnceValues(func() (addressBook, error) { return v.from.addressBook(ctx, nil) })
	layer, err := v.reviseChunks(ctx)
	if err != nil {
		return nil, nil, err
	}
	clear(v.gathered.Counts)
	for _, g := range v.from.manifest.Groups {
		v.gathered.Counts[g.Name] = g.Rows
	}
	m, changed := v.Manifest, make([][]Change, len(v.revised))
	for i := range v.revised {
		c := &v.revised[i]
		m.Inventory, changed[i] = append(m.Inventory, c.chunks...), c.changes
		for group, rows := range c.moved {
			v.gathered.Counts[strings.Clone(group)] += rows
		}
	}
	changes = slices.Concat(changed...)
	maps.DeleteFunc(v.gathered.Counts, func(_ string, rows int) bool { return rows == 0 })
	if err := v.finish(); err != nil {
		return nil, nil, err
	}
	m.Format, v.rows = Format, nil
	if derivation := v.from.derivation(); v.from.manifest.DerivedUnder == derivation {
		m.DerivedUnder = derivation
	}
	m.Facts, err = v.blobs.Push(ctx, v.from.manifest.Facts, layer, m.Len()-v.generated)
	if err != nil {
		return nil, nil, err
	}
	if err := v.copyCaches(ctx, changes); err != nil {
		return nil, nil, err
	}
	p := v.Population
	if len(layer.Sheets) == 0 && !v.adding {
		p.Manifest = v.from.manifest
	}
	p.Chunks, p.kept = v.blobs.Made(p.Manifest.ChunkHashes()), v.from.chunks
	if v.from.unsaved != nil {
		maps.Copy(p.Chunks, v.from.unsaved.Chunks)
	}
	if err := p.locate(v.check(ctx, changes)); err != nil {
		return nil, nil, err
	}
	p.checked, p.news = v.from.plan.Hash(), nil
	return &p, changes, nil
}

// readNews reads and sorts the rows. Within a file, only dated rows may share an id.
func (v *reviser) readNews() error {
	if err := v.readAll(); err != nil {
		return err
	}
	v.news, v.gathered.Batches = inventory.Merge(v.gathered.Batches), nil
	for i := range v.news {
		rows := v.news[max(i-1, 0) : i+1]
		if !v.adding && (rows[0].File != v.news[i].File || rows[0].Given&v.news[i].Given&(1<<value.ObservedAt) != 0) {
			rows = v.news[i : i+1]
		}
		if err := v.checkID(rows, len(rows)-1); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(v.carried)) {
		v.news = append(v.news, inventory.Row{ID: id})
	}
	return nil
}

// rowsWithin returns those of some sorted rows that lie in a range.
func rowsWithin(rows []inventory.Row, ids store.Range) []inventory.Row {
	rows = rows[sort.Search(len(rows), func(i int) bool { return rows[i].ID >= ids.From }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return ids.To != "" && rows[i].ID >= ids.To })]
}

// reviseChunks returns the layer of new facts. It packs them a few sheets at a time, since they are far larger before.
func (v *reviser) reviseChunks(ctx context.Context) (store.Layer, error) {
	v.inventory = v.from.manifest.Inventory
	if len(v.inventory) == 0 && len(v.news) > 0 {
		v.inventory = []Chunk{{FirstID: v.news[0].ID, Users: new(int64), Stored: new(int)}}
	}
	v.revised = make([]revisedChunk, len(v.inventory))
	var batches []span
	rows := store.MaxEntries
	for i := range v.revised {
		news := rowsWithin(v.news, rangeOf(v.inventory, i))
		v.revised[i] = revisedChunk{news: news, chunks: v.inventory[i : i+1]}
		if rows+len(news) >= store.MaxEntries {
			batches, rows = append(batches, span{first: i}), 0
		}
		batches[len(batches)-1].end, rows = i+1, rows+len(news)
	}
	layers := make([]store.Layer, len(batches))
	atOnce := parallel.Affordable(inventory.BatchBytes, runtime.GOMAXPROCS(0))
	err := parallel.Limited(ctx, len(batches), atOnce, func(ctx context.Context, b int) error {
		first, chunks := batches[b].first, v.revised[batches[b].first:batches[b].end]
		err := parallel.Limited(ctx, len(chunks), 1+atOnce/len(batches), func(_ context.Context, i int) error {
			return v.reviseChunk(first + i)
		})
		if err != nil {
			return err
		}
		entries := make([]store.Entry, 0, store.MaxEntries)
		for i := range chunks {
			entries = append(entries, chunks[i].entries...)
			chunks[i].entries = slices.Clone(slices.DeleteFunc(chunks[i].entries, func(e store.Entry) bool {
				return !v.from.isCache(e.ID)
			}))
		}
		layers[b] = v.blobs.Layer(entries)
		return nil
	})
	return store.Join(layers), err
}

// check binds the rows that were given, since a fact that is outranked today may stand after a retraction.
// Other rows can have gone wrong only if something that they forward to is no longer there.
func (v *reviser) check(ctx context.Context, changes []Change) error {
	next, err := Bind(v.Manifest, v.blobs, v.from.plan, v.from.timeline, v.from.seed)
	if err != nil {
		return err
	}
	if err := cmp.Or(next.storeDates(), v.from.checkNames(next, v.encoder.Upstreams)); err != nil {
		return err
	}
	if err := v.checkSpellings(ctx, changes); err != nil {
		return err
	}
	err = parallel.Each(ctx, (len(v.news)+ShardSize-1)/ShardSize, func(i int) error {
		t, cells := new(table), store.NewBuilder()
		for _, r := range v.news[i*ShardSize : min((i+1)*ShardSize, len(v.news))] {
			row := value.RowOf(r.Cells)
			if row[value.Candidates] != "" {
				row[value.Updates] = cmp.Or(row[value.Updates], inventory.OpaqueValue)
			}
			if !v.retracts(&r) {
				t.ids = append(t.ids, r.ID)
				cells.Add(&row)
			}
		}
		t.columns, t.numbers = cells.Finish(), make([]int32, len(t.ids))
		return next.bindAndCheck(t)
	})
	someLeft := slices.ContainsFunc(changes, func(c Change) bool { return c.Left })
	if err == nil && (someLeft || !next.hasGroupsOf(v.from) || !v.from.VouchesFor(next)) {
		return next.Verify()
	}
	return err
}
