package population

import (
	"cmp"
	"context"
	"slices"

	"halvard.example/rollcall/internal/population/facts"
)

// Without returns the roster as it would be without the settings that some updates gave some resolvers. It takes the
// rosters on either side of those updates, and returns nil if nothing of them is left.
func (r *Roster) Without(ctx context.Context, before, after *Roster, ids []string) (*Population, error) {
	if !r.manifest.Revises(before.manifest) || !after.manifest.Revises(before.manifest) {
		return nil, nil
	}
	v := &reviser{from: r, carried: map[string]facts.Set{}}
	readers := [...]excerpt{{roster: before}, {roster: after}, {roster: r}}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		var records [len(readers)]facts.Record
		for i := range readers {
			var err error
			records[i], err = readers[i].record(id)
			if err != nil {
				return nil, err
			}
		}
		left := records[2]
		left.Facts = left.Facts.Without(records[0].Facts, records[1].Facts)
		if records[0].Exists() && left.Exists() && !slices.Equal(left.Facts, records[2].Facts) {
			v.carried[id] = left.Facts
		}
	}
	if len(v.carried) == 0 {
		return nil, nil
	}
	p, _, err := v.revise(ctx, nil)
	return p, err
}

// Largest packs so many of the resolvers in some Resettings: the caches first, and then by their users.
// It also returns the users of all, for which a cache counts as very many.
func (r *Roster) Largest(resettings [][]byte, most int) (list []byte, users int64, _ error) {
	type listed struct {
		id    string
		users int64
	}
	const ofCache = 1 << 32
	var all []listed
	err := ReadFalls(slices.Concat(resettings...), func(id string, own int64) {
		if r.isCache(id) {
			own += ofCache
		}
		all, users = append(all, listed{id, own}), users+own
	})
	if err != nil {
		return nil, 0, err
	}
	slices.SortFunc(all, func(a, b listed) int {
		return cmp.Or(cmp.Compare(b.users, a.users), cmp.Compare(a.id, b.id))
	})
	for _, one := range all[:min(len(all), most)] {
		list = appendFall(list, []byte(one.id), one.users)
	}
	return slices.Concat(withPiece(nil, list)...), users, nil
}
