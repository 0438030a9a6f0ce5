package population

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// An updatedRow is a registered row, which may be empty, with the facts that updates have added to it.
type updatedRow struct {
	inventory.Row
	facts facts.Set
}

// Replace returns the population of another roster, which has had no updates, with the facts that updates have brought
// about those of its resolvers that this one has too. It returns nil if there are none. See CarryOver for the versions.
func (r *Roster) Replace(ctx context.Context, versions []Version, next *Roster) (*Population, error) {
	echoes, same, err := r.echoesIn(ctx, versions, next)
	if same {
		return &Population{Manifest: r.manifest, Chunks: store.Chunks{}, kept: r.chunks}, nil
	}
	if err == nil {
		err = r.checkNewcomers(ctx, next)
	}
	kept := map[string]facts.Set{}
	if err == nil && len(echoes) > 0 {
		next, kept, err = next.regather(ctx, func(i int, visit visitor) error {
			return next.eachRecord(span{i, i + 1}, func(id string, record facts.Record) error {
				return visit(id, *cmp.Or(echoes[id], &record))
			})
		})
	}
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	updated := map[string]updatedRow{}
	err = parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		return r.eachUnmerged(i, versions, func(id string, record facts.Record) error {
			if len(record.Facts) == 0 {
				return nil
			}
			if _, isGenerated := next.findGenerated(id); isGenerated {
				return fault.BadInputf("%s has facts, which a generated resolver cannot keep", input.Quote(id)).
					WithFix("give it a row in an inventory, or give the group another name")
			}
			own := updatedRow{copyOf(id, record, 0), slices.Clone(record.Facts)}
			mu.Lock()
			defer mu.Unlock()
			updated[id] = own
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	err = parallel.Each(ctx, len(next.manifest.Inventory), func(i int) error {
		carried, err := next.remainingIn(i, updated)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(kept, carried)
		return err
	})
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(updated, func(id string, _ updatedRow) bool { return kept[id] != nil })
	id, spelling, err := next.respelled(ctx, slices.Sorted(maps.Keys(updated)))
	if id != "" {
		return nil, fault.BadInputf("%s would lose the facts that the run has for %s", input.Quote(spelling),
			input.Quote(id)).WithFix("write the id as the run has it")
	}
	if err != nil || len(kept)+len(echoes) == 0 {
		return nil, err
	}
	p, err := r.giveFacts(ctx, next, kept, versions)
	if err != nil {
		return nil, err
	}
	p.checked = "" // The facts may name a cache or a program that has gone.
	return p, nil
}

// DerivesRows reports whether any row is written otherwise than it was registered.
func (m *Manifest) DerivesRows() bool {
	return len(m.Facts) > 0 || slices.ContainsFunc(m.Inventory, func(c Chunk) bool { return c.Signals })
}

// echoesIn returns the records of the resolvers whose rows in another roster are those that Files writes for them.
// Such a row is derived from the record, so registering it would say things anew that nobody has said.
// It also reports whether the other roster then says nothing else than this one.
func (r *Roster) echoesIn(
	ctx context.Context, versions []Version, next *Roster,
) (echoes map[string]*facts.Record, same bool, _ error) {
	var mu sync.Mutex
	var repeated atomic.Int64
	echoes = map[string]*facts.Record{}
	err := parallel.Each(ctx, len(r.manifest.Inventory), func(i int) error {
		t, err := r.openInventory(i)
		if err != nil {
			return err
		}
		theirs := excerpt{roster: next}
		return r.eachUnmerged(i, versions, func(id string, record facts.Record) error {
			given, err := theirs.record(id)
			k, isWritten := slices.BinarySearch(t.ids, id)
			if err != nil || given.Registered == nil || !isWritten {
				return err
			}
			written := facts.Row{Group: r.groupNames[t.groups[k]]}
			t.columns.Read(k, &written.Row)
			own := record.Registered
			switch {
			case own != nil && *own == *given.Registered:
				repeated.Add(1)
			case withoutNulls(written) == withoutNulls(*given.Registered):
				repeated.Add(1)
				if own != nil {
					own = new(*own)
				}
				mu.Lock()
				defer mu.Unlock()
				echoes[strings.Clone(id)] = &facts.Record{Registered: own, Facts: slices.Clone(record.Facts)}
			}
			return nil
		})
	})
	own, ownErr := r.manifest.YAML()
	theirs, theirErr := next.manifest.YAML()
	err = cmp.Or(err, ownErr, theirErr)
	same = r.Len() == next.Len() && r.generated+int(repeated.Load()) == r.Len() && bytes.Equal(own, theirs)
	return echoes, same && err == nil && !r.IsOutdated(), err
}

// withoutNulls returns a row in which a default is always an empty cell, as it is once a file has been read.
func withoutNulls(row facts.Row) facts.Row {
	for f, cell := range row.Row {
		if cell == string(rune(value.OpNull)) {
			row.Row[f] = ""
		}
	}
	return row
}

// remainingIn returns the facts of those updated rows whose ids the inventory's i-th chunk has.
// It refuses a row that says something new in vain, since that may be bad news.
func (r *Roster) remainingIn(i int, updated map[string]updatedRow) (map[string]facts.Set, error) {
	p, err := r.openRecords(i)
	if err != nil {
		return nil, err
	}
	carried := map[string]facts.Set{}
	for id, record := range p.records {
		old, found := updated[id]
		if !found {
			continue
		}
		was := facts.Record{Facts: old.facts}
		if old.Group != "" {
			was.Registered = &facts.Row{Row: value.RowOf(old.Cells), Group: old.Group}
		}
		if overruled := r.overruled(was, record.Registered); overruled != 0 {
			return nil, fault.BadInputf("%s: its new row changes %s, for which an update stands", input.Quote(id),
				strings.Join(fieldNames(overruled), ", ")).
				WithFix("give the change with --update, or take the update back with --retract")
		}
		carried[id] = old.facts
	}
	return carried, nil
}

// overruled returns the fields for which a row gives a value that a record neither began with nor has now, and that
// would not stand beside its facts.
func (r *Roster) overruled(was facts.Record, row *facts.Row) value.FieldSet {
	const derivedOnly = 1<<value.Assumed | 1<<value.SettingsBefore | 1<<value.SeenBefore | 1<<value.ObservedAt |
		1<<value.KnownBefore
	first := cmp.Or(was.Registered, &facts.Row{Group: facts.DefaultGroup})
	if *first == *row {
		return 0
	}
	differing := func(a *value.Row, group string, b facts.Derived) value.FieldSet {
		if group != b.Group {
			return differingFields(a, &b.Row) | groupBit
		}
		return differingFields(a, &b.Row)
	}
	// What the facts leave open makes a row opaque, and overrules nothing.
	asStated := func(record facts.Record) facts.Derived {
		d := r.world.Derive(record)
		d.Row[value.Updates], d.Row[value.Candidates] = d.Stated.Updates, d.Stated.Candidates
		return d
	}
	alone := asStated(facts.Record{Registered: row})
	return differing(&row.Row, row.Group, facts.Derived{Row: first.Row, Group: first.Group}) &
		differing(&row.Row, row.Group, r.world.Derive(was)) &
		differing(&alone.Row, alone.Group, asStated(facts.Record{Registered: row, Facts: was.Facts})) &^ derivedOnly
}
