package population

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// A Version is a population that a run has had.
type Version struct {
	*Manifest
	SavedAt time.Time
}

// IsOutdated reports whether the same files would be stored otherwise today.
func (r *Roster) IsOutdated() bool {
	return r.manifest.Format < Format && len(r.manifest.Inventory) > 0
}

// BlursUpdates reports whether its format did not keep the rows of updates apart.
func (m *Manifest) BlursUpdates() bool { return m.Format < 4 }

func (m *Manifest) hasMergedRows() bool { return m.Format < 3 }

// HasFilesOf reports whether a population is written out as the roster is, however the two are stored.
func (r *Roster) HasFilesOf(ctx context.Context, p *Population) (bool, error) {
	other, err := BindSaved(p.Manifest, p.AllChunks(), r.plan, r.timeline, r.seed)
	if err != nil {
		return false, err
	}
	carried, err := r.CarryOver(ctx, nil)
	if err != nil {
		return false, err
	}
	own, err := carried.Files(ctx)
	if err != nil {
		return false, err
	}
	theirs, err := other.Files(ctx)
	return err == nil && reflect.DeepEqual(own, theirs), err
}

// CarryOver stores the roster's population in today's format. It takes the run's versions that blur updates, the
// oldest first, and tells apart the updates between them.
func (r *Roster) CarryOver(ctx context.Context, versions []Version) (*Roster, error) {
	for {
		next, err := r.carryOver(ctx, versions)
		if kind := fault.KindOf(err); kind != fault.BadInput && kind != fault.NotFound || len(versions) == 0 {
			return next, err
		}
		versions = versions[1:] // It is lost, or names a key, a program or a cache that has gone since.
	}
}

// Unsaved returns the population of a roster that CarryOver gave, and otherwise nil.
func (r *Roster) Unsaved() *Population { return r.unsaved }

func (r *Roster) with(p *Population) (*Roster, error) {
	next := &Roster{manifest: p.Manifest, chunks: p.Chunks.Over(r.chunks), seed: r.seed, saved: true, unsaved: p}
	return next.under(r.plan, r.timeline)
}

func (r *Roster) carryOver(ctx context.Context, versions []Version) (*Roster, error) {
	bare, all, err := r.regather(ctx, func(i int, visit visitor) error { return r.eachUnmerged(i, versions, visit) })
	if err != nil {
		return nil, err
	}
	p, err := r.giveFacts(ctx, bare, all, versions)
	if err != nil {
		return nil, err
	}
	return r.with(p)
}

// A visitor takes the records of a chunk in order.
type visitor = func(id string, record facts.Record) error

// regather registers other records in place of each chunk's, and returns their facts apart.
func (r *Roster) regather(
	ctx context.Context, each func(chunk int, visit visitor) error,
) (*Roster, map[string]facts.Set, error) {
	to, err := r.reopen(ctx)
	if err != nil {
		return nil, nil, err
	}
	all := map[string]facts.Set{}
	var mu sync.Mutex
	err = parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		var rows []inventory.Row
		names, carried := value.NewEncoder(), map[string]facts.Set{}
		err := each(i, func(id string, record facts.Record) (err error) {
			if len(record.Facts) > 0 {
				carried[id] = slices.Clone(record.Facts)
			}
			if record.Registered != nil {
				rows = append(rows, copyOf(id, record, 0))
			}
			for field, stored := range (facts.Record{Registered: record.Registered}).Forwarding {
				err = cmp.Or(err, names.NoteUpstreams(field, stored))
			}
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, carried)
		return cmp.Or(err, to.gathered.Add(rows, names.Upstreams))
	})
	if err != nil {
		return nil, nil, err
	}
	registered, err := r.combineWith(to)
	if err != nil {
		return nil, nil, err
	}
	bare, err := r.with(registered)
	return bare, all, err
}

// giveFacts returns the population of another roster, which has no facts, with some of this one's.
func (r *Roster) giveFacts(
	ctx context.Context, to *Roster, carried map[string]facts.Set, versions []Version,
) (p *Population, err error) {
	p = to.unsaved
	if len(carried) > 0 {
		p, _, err = (&reviser{from: to, carried: carried}).revise(ctx, nil)
		if err != nil {
			return nil, err
		}
	}
	p.Manifest.BlurredUntil = r.manifest.BlurredUntil
	if len(versions) > 1 {
		var until int64
		for _, set := range carried {
			until = max(until, set.Until())
		}
		p.Manifest.BlurredUntil = &until
	}
	return p, nil
}

// eachUnmerged visits the records of the inventory's i-th chunk.
func (r *Roster) eachUnmerged(i int, versions []Version, visit visitor) error {
	ids := rangeOf(r.manifest.Inventory, i)
	had := map[string][]facts.Merged{}
	var last []Chunk
	for _, version := range versions {
		old, chunks := r.asOf(version, ids)
		stored := version.Inventory[chunks.first:chunks.end]
		isSame := slices.EqualFunc(last, stored, func(a, b Chunk) bool { return a.Hash == b.Hash })
		if isSame || !version.hasMergedRows() {
			continue
		}
		has := map[string][]facts.Merged{}
		err := old.eachRecord(chunks, func(id string, record facts.Record) error {
			has[id] = had[id]
			if n := len(had[id]); n == 0 || had[id][n-1].Row != *record.Registered {
				has[id] = append(has[id], facts.Merged{Row: *record.Registered, Saved: version.SavedAt.Unix()})
			}
			return nil
		})
		if err != nil {
			return err
		}
		had, last = has, stored
	}
	return r.eachRecord(span{i, i + 1}, func(id string, record facts.Record) error {
		if len(had[id]) > 1 {
			record = r.world.Unmerge(record, had[id])
		}
		return visit(id, record)
	})
}

// asOf returns enough of an earlier version's roster to read its records, and the chunks in which some ids lie.
func (r *Roster) asOf(version Version, ids store.Range) (*Roster, span) {
	old := &Roster{manifest: version.Manifest, chunks: r.chunks, sheets: r.sheets}
	for _, g := range version.Groups {
		old.groupNames = append(old.groupNames, g.Name)
	}
	chunks := span{max(old.chunkWith(ids.From), 0), len(version.Inventory)}
	if ids.To != "" {
		chunks.end = old.chunkWith(ids.To) + 1
	}
	return old, chunks
}

func (r *Roster) eachRecord(chunks span, visit visitor) error {
	for i := chunks.first; i < chunks.end; i++ {
		p, err := r.openRecords(i)
		if err != nil {
			return err
		}
		for id, record := range p.records {
			if err := visit(id, record); err != nil {
				return err
			}
		}
	}
	return nil
}
