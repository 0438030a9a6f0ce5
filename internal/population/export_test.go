package population

import (
	"context"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/population/facts"
)

// DeriveEach returns all the inventory's rows by the plain way, which copies none.
func (r *Roster) DeriveEach() (all []facts.Derived) {
	for i := range r.manifest.Inventory {
		for _, record := range must.Have(r.openRecords(i)).records {
			row := r.world.DeriveWithFormers(record)
			row.Signalled = false
			all = append(all, row)
		}
	}
	return all
}

// Derived returns what a shard holds of one of those.
func (s *Shard) Derived(i int) facts.Derived {
	reader := newCellReader(s)
	reader.seek(i)
	row := facts.Derived{Row: reader.cells, Group: reader.groupName(), Stated: reader.stated(i)}
	if s.isDerived() {
		row.Dated = s.table.dated[i]
	}
	return row
}

// CarryFactsOf is CarryOver, for a record with the roster's registered rows and another's updates.
func (r *Roster) CarryFactsOf(ctx context.Context, other *Roster) (*Population, error) {
	_, all, err := other.regather(ctx, func(i int, visit visitor) error { return other.eachUnmerged(i, nil, visit) })
	if err != nil {
		return nil, err
	}
	return r.giveFacts(ctx, r, all, nil)
}
