package population

import (
	"context"
	"reflect"
	"slices"
	"sync/atomic"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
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
	keepsFacts := len(m.Facts) > 0 || len(earlier.Facts) == 0 && len(m.Inventory) > 0
	return keepsFacts && reflect.DeepEqual(registered(m), registered(earlier))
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
	parts := make([]Difference, max(len(later.manifest.Inventory), 1))
	delta := deltaOfFacts(earlier, later)
	var joined atomic.Int64
	err := parallel.Each(ctx, len(parts), func(i int) error {
		defer parts[i].packFalls()
		parts[i].noteObserved(keyset.Always)
		settles := func(was, is facts.Record) bool {
			seen, onlyNewer := later.world.Prolongs(was, is)
			if !onlyNewer {
				seen, onlyNewer = later.world.Follows(was, is)
			}
			if onlyNewer && seen != keyset.Always {
				parts[i].Observed++
				parts[i].noteObserved(seen)
			}
			if !onlyNewer && was.Exists() && is.Exists() {
				parts[i].notRoutine |= later.world.NotRoutine(was, is)
			}
			return onlyNewer
		}
		return delta.inChunk(i, settles, func(before, after *Shard) error {
			parts[i].compareExcerpts(before, after)
			joined.Add(int64(after.Len() - before.Len()))
			return nil
		})
	})
	switch {
	case err != nil:
	case earlier.Len()+int(joined.Load()) != later.Len():
		err = value.Damaged()
	case !later.hasGroupsOf(earlier) || slices.ContainsFunc(parts, func(d Difference) bool { return d.Left > 0 }):
		err = later.Verify() // An unchanged row may forward to what is gone.
	default:
		err = later.checkGroupPhases()
	}
	return parts, err
}

func (d *Difference) compareExcerpts(before, after *Shard) {
	was, is := newCellReader(before), newCellReader(after)
	var room Resolver
	for j := range after.Len() {
		d.noteObserved(after.datedAt(j, &room))
	}
	for i, j := 0, 0; i < was.Len() || j < is.Len(); {
		switch {
		case j == is.Len() || i < was.Len() && was.table.ids[i] < is.table.ids[j]:
			d.noteLeaver(before, i, &room)
			i++
		case i == was.Len() || was.table.ids[i] > is.table.ids[j]:
			d.noteNewcomer(after, j, &room)
			d.Caches = d.Caches || after.roster.isCache(is.table.ids[j])
			j++
		default:
			d.compareRow(was, i, is, j, &room)
			i, j = i+1, j+1
		}
	}
}

func (d *Difference) noteObserved(at int64) {
	if d.lastObserved == nil || at > *d.lastObserved {
		d.lastObserved = new(at)
	}
}

// LastObserved returns the later roster's, given the earlier one's. It cannot be told if evidence was taken back, or
// if more than facts differ.
func (d Difference) LastObserved(earlier int64) (later int64, known bool) {
	if d.lastObserved == nil || d.TakenBack || d.backdated {
		return 0, false
	}
	return max(earlier, *d.lastObserved), true
}
