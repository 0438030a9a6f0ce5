package population

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	"halvard.example/rollcall/internal/population/facts"
)

// An Amendment is the rosters on either side of one or more, and some of the resolvers that got other settings.
type Amendment struct {
	Before, After *Roster
	// IDs is sorted.
	IDs []string
}

// Redefines reports whether it may have changed a generated group or a profile.
func (a Amendment) Redefines() bool {
	m := a.Before.manifest
	return a.Before.generated+len(m.Profiles) > 0 && !a.After.manifest.Revises(m)
}

// An Omission says what to leave out of a roster.
type Omission struct {
	// Amendments is in the order in which they came.
	Amendments []Amendment
	// Repeats is set if later rows that give the same settings go too.
	Repeats bool
	// Definitions is set if the changes to generated groups and profiles go too.
	Definitions bool
}

// IDs returns those of all the amendments, in order.
func (o Omission) IDs() (ids []string) {
	for _, a := range o.Amendments {
		ids = append(ids, a.IDs...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Except returns the omission without some resolvers.
func (o Omission) Except(drops func(id string) bool) Omission {
	o.Amendments = slices.Clone(o.Amendments)
	for i, a := range o.Amendments {
		o.Amendments[i].IDs = slices.DeleteFunc(slices.Clone(a.IDs), drops)
	}
	return o
}

// Without returns the roster as it would be without the settings that some amendments gave, or nil if nothing of those
// is left. It is only to be judged, and not to be saved.
func (r *Roster) Without(ctx context.Context, o Omission) (p *Population, err error) {
	v := &reviser{from: r}
	v.carried, err = r.factsWithout(o)
	if err == nil && len(v.carried) > 0 {
		p, _, err = v.revise(ctx, nil)
	}
	if err != nil || !o.Definitions {
		return p, err
	}
	for _, a := range slices.Backward(o.Amendments) {
		next := *cmp.Or(p, &Population{Manifest: r.manifest, kept: r.chunks})
		if m := next.Manifest.without(a.Before.manifest, a.After.manifest); m.Hash() != next.Manifest.Hash() {
			next.Manifest, p = m, &next
		}
	}
	return p, nil
}

// factsWithout returns those of each resolver that would have others.
func (r *Roster) factsWithout(o Omission) (map[string]facts.Set, error) {
	sets, own := map[string]facts.Set{}, &excerpt{roster: r}
	var readers [][2]excerpt
	for _, a := range o.Amendments {
		readers = append(readers, [2]excerpt{{roster: a.Before, ahead: own}, {roster: a.After, ahead: own}})
	}
	for _, id := range o.IDs() {
		present, err := own.record(id)
		left := present
		for i, a := range slices.Backward(o.Amendments) {
			if _, listed := slices.BinarySearch(a.IDs, id); listed {
				before, earlierErr := readers[i][0].record(id)
				after, laterErr := readers[i][1].record(id)
				err = cmp.Or(err, earlierErr, laterErr)
				left = r.recordWithout(left, before, after, o.Repeats)
			}
		}
		if err != nil {
			return nil, err
		}
		if set := r.world.FactsOver(present.Registered, left); left.Exists() && !slices.Equal(set, present.Facts) {
			sets[id] = set
		}
	}
	return sets, nil
}

func (r *Roster) recordWithout(record, before, after facts.Record, repeats bool) facts.Record {
	if !before.Exists() || !after.Exists() {
		return record
	}
	if repeats {
		record = r.world.WithoutRepeats(record, before, after)
	}
	return r.world.Without(record, before, after)
}

// without returns the manifest with the generated groups and the profiles as they were before an amendment.
func (m *Manifest) without(before, after *Manifest) *Manifest {
	left := *m
	left.Groups, left.Profiles = slices.Clone(m.Groups), slices.Clone(m.Profiles)
	for i, g := range m.Groups {
		isIt := func(other Group) bool { return other.Name == g.Name && other.Count > 0 }
		if g.Count == 0 {
			continue
		}
		if was, is := slices.IndexFunc(before.Groups, isIt), slices.IndexFunc(after.Groups, isIt); min(was, is) >= 0 {
			left.Groups[i].Fields = facts.FieldsWithout(g.Fields, before.Groups[was].Fields, after.Groups[is].Fields)
		}
	}
	for i, p := range m.Profiles {
		was := slices.IndexFunc(before.Profiles, func(other CustomProfile) bool { return other.Name == p.Name })
		isIt := func(other CustomProfile) bool { return reflect.DeepEqual(other, p) }
		if was >= 0 && slices.ContainsFunc(after.Profiles, isIt) {
			left.Profiles[i] = before.Profiles[was]
		}
	}
	return &left
}

// OfCache is added to the users of a cache, so that it outweighs any margin.
const OfCache = 1 << 32

// Weigh raises the weight of each of some sorted ids to the users of its row. A cache counts as very many.
func (r *Roster) Weigh(ids []string, weights map[string]int64) error {
	e := excerpt{roster: r}
	for some := range slices.Chunk(ids, ShardSize) {
		e.rows = newTableBuilder(len(some))
		for _, id := range some {
			record, err := e.record(id)
			if err != nil {
				return err
			}
			e.add(id, record)
		}
		shard, err := e.shard()
		if err != nil {
			return err
		}
		for i, id := range shard.table.ids {
			weights[id] = max(weights[id], r.weight(id, shard.Users(i)))
		}
	}
	return nil
}

func (r *Roster) weight(id string, users int64) int64 {
	if r.isCache(id) {
		return users + OfCache
	}
	return users
}

// Largest packs so many of the resolvers in some Resettings: the caches first, and then by their users.
// It also returns the users of all, for which a cache counts as very many.
func (r *Roster) Largest(resettings [][]byte, most int) (list []byte, users int64, _ error) {
	type listed struct {
		id    string
		users int64
	}
	var all []listed
	largest := func() []listed {
		slices.SortFunc(all, func(a, b listed) int {
			return cmp.Or(cmp.Compare(b.users, a.users), cmp.Compare(a.id, b.id))
		})
		return all[:min(len(all), most)]
	}
	for _, piece := range resettings {
		err := ReadFalls(piece, func(id string, own int64) {
			own = r.weight(id, own)
			all, users = append(all, listed{id, own}), users+own
		})
		if err != nil {
			return nil, 0, err
		}
		if len(all) > 4*most {
			all = largest()
		}
	}
	for _, one := range largest() {
		list = appendFall(list, []byte(one.id), one.users)
	}
	return slices.Concat(withPiece(nil, list)...), users, nil
}
