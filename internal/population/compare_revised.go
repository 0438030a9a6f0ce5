package population

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// Revises reports whether a population differs from an earlier one by facts at most. Compare then reads, and checks,
// only the resolvers whose facts differ.
func (m *Manifest) Revises(earlier *Manifest) bool {
	registered := func(m *Manifest) any {
		var generated []Group
		for _, g := range m.Groups {
			if g.Count > 0 {
				generated = append(generated, Group{Name: g.Name, Count: g.Count, Fields: g.Fields})
			}
		}
		return []any{generated, m.Profiles, (&Manifest{Inventory: m.Inventory}).ChunkHashes()}
	}
	return len(m.Facts) > 0 && reflect.DeepEqual(registered(m), registered(earlier))
}

// hasGroupsOf reports whether no group of an earlier roster is gone.
func (r *Roster) hasGroupsOf(earlier *Roster) bool {
	return !slices.ContainsFunc(earlier.groupNames, func(name string) bool {
		_, stays := slices.BinarySearch(r.groupNames, name)
		return !stays
	})
}

// compareRevised returns a part of the Difference for each chunk of the later roster.
func compareRevised(ctx context.Context, earlier, later *Roster) ([]Difference, error) {
	layers := store.Differing(earlier.manifest.Facts, later.manifest.Facts)
	parts := make([]Difference, max(len(later.manifest.Inventory), 1))
	var joined atomic.Int64
	err := parallel.Each(ctx, len(parts), func(i int) error {
		walk, err := later.sheets.Walk(layers, rangeOf(later.manifest.Inventory, i))
		if err != nil || len(walk) == 0 {
			return err
		}
		defer parts[i].packFalls()
		was, is := &excerpt{roster: earlier}, &excerpt{roster: later}
		for walk.Next() != "" {
			before, after, err := nextChanged(walk, was, is)
			if err != nil {
				return err
			}
			parts[i].compareExcerpts(before, after)
			joined.Add(int64(after.Len() - before.Len()))
		}
		return nil
	})
	switch {
	case err != nil:
	case earlier.Len()+int(joined.Load()) != later.Len():
		err = value.Damaged()
	case !later.hasGroupsOf(earlier) || slices.ContainsFunc(parts, func(d Difference) bool { return d.Left > 0 }):
		err = later.Verify() // An unchanged row may forward to what is gone.
	}
	return parts, err
}

// nextChanged returns, as they were and as they are, the next resolvers of a walk whose facts differ.
func nextChanged(walk store.Walk, was, is *excerpt) (before, after *Shard, _ error) {
	was.rows, is.rows = newTableBuilder(), newTableBuilder()
	for id := walk.Next(); id != "" && max(len(was.rows.ids), len(is.rows.ids)) < ShardSize; id = walk.Next() {
		walk.Pass(id)
		old, err := was.record(id)
		if err != nil {
			return nil, nil, err
		}
		revised, err := is.record(id)
		if err != nil {
			return nil, nil, err
		}
		if !slices.Equal(old.Facts, revised.Facts) {
			was.add(id, old)
			is.add(id, revised)
		}
	}
	before, err := was.shard()
	after, laterErr := is.shard()
	return before, after, cmp.Or(err, laterErr)
}

// An excerpt gathers some of a roster's rows, which are asked for in order of id.
type excerpt struct {
	roster *Roster
	rows   *tableBuilder
	part   *part
	// until is the first id after those of the part.
	until string
}

func (e *excerpt) record(id string) (_ facts.Record, err error) {
	inventory := e.roster.manifest.Inventory
	if len(inventory) == 0 {
		return facts.Record{}, nil
	}
	if e.part == nil || e.until != "" && id >= e.until {
		i := max(e.roster.chunkWith(id), 0)
		e.until = rangeOf(inventory, i).To
		e.part, err = e.roster.openRecords(i)
		if err != nil {
			return facts.Record{}, err
		}
	}
	return e.part.record(id), nil
}

func (e *excerpt) add(id string, record facts.Record) {
	if record.Exists() {
		e.rows.add(id, e.roster.world.Derive(record))
	}
}

// shard returns the rows as one in which indexes mean nothing.
func (e *excerpt) shard() (*Shard, error) {
	t, err := e.rows.finish(e.roster)
	if err != nil {
		return nil, err
	}
	return &Shard{roster: e.roster, length: len(t.ids), table: t}, e.roster.bindAndCheck(t, 0)
}

func (d *Difference) compareExcerpts(before, after *Shard) {
	was, is := newCellReader(before), newCellReader(after)
	var room Resolver
	for i, j := 0, 0; i < was.Len() || j < is.Len(); {
		switch {
		case j == is.Len() || i < was.Len() && was.table.ids[i] < is.table.ids[j]:
			d.noteLeaver(before, i, &room)
			i++
		case i == was.Len() || was.table.ids[i] > is.table.ids[j]:
			d.noteInstalls(after, j, installSet{}, &room)
			j++
		default:
			d.compareRow(was, i, is, j, &room)
			i, j = i+1, j+1
		}
	}
}
