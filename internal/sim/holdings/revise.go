package holdings

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"

	"halvard.example/rollcall/internal/base/parallel"
)

// A Forecast has a row for every resolver of a population.
type Forecast struct {
	// Sheets has the generated resolvers, and from FirstListed on the inventory's rows in order of id.
	Sheets      []Sheet
	FirstListed int
	// firstIDs has that of each listed sheet's range.
	firstIDs []string
}

// Bytes returns the memory that it holds.
func (f *Forecast) Bytes() (n int) {
	for _, s := range f.Sheets {
		n += len(s)
	}
	return n
}

// EachID visits every resolver, on all cores.
func (f *Forecast) EachID(ctx context.Context, visit func(id []byte)) error {
	return parallel.Each(ctx, len(f.Sheets), func(i int) error {
		pair := tables.Get().(*[2]Table)
		defer tables.Put(pair)
		err := pair[0].Open(f.Sheets[i])
		var id []byte
		for _, row := range pair[0].Rows {
			id = append(id[:0], row.ID...)
			visit(id)
		}
		return err
	})
}

// A change is a row of some table, or else the id of one that is gone.
type change struct {
	Row
	of *Table
}

// Revised returns the forecast without some of the inventory's rows, and then with those of some tables.
func (f *Forecast) Revised(ctx context.Context, without []string, with []*Table) (*Forecast, error) {
	var changes []change
	for _, t := range with {
		for _, row := range t.Rows {
			changes = append(changes, change{row, t})
		}
	}
	for _, id := range without {
		changes = append(changes, change{Row: Row{ID: id}})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return strings.Compare(a.ID, b.ID) })
	changes = slices.CompactFunc(changes, func(a, b change) bool { return a.ID == b.ID })

	next := &Forecast{Sheets: slices.Clone(f.Sheets), FirstListed: f.FirstListed, firstIDs: f.firstIDs}
	if len(next.Sheets) == next.FirstListed {
		next.Sheets = append(next.Sheets, new(Table).Sheet())
	}
	listed := next.Sheets[next.FirstListed:]
	if err := next.findRanges(ctx, listed); err != nil {
		return nil, err
	}
	before := func(i int) int {
		return sort.Search(len(changes), func(k int) bool {
			return i < len(listed) && changes[k].ID >= next.firstIDs[i]
		})
	}
	return next, parallel.Each(ctx, len(listed), func(i int) (err error) {
		if own := changes[before(i):before(i+1)]; len(own) > 0 {
			listed[i], err = listed[i].with(own)
		}
		return err
	})
}

// findRanges fixes them, before any of the sheets can have lost its rows.
func (f *Forecast) findRanges(ctx context.Context, listed []Sheet) error {
	if f.firstIDs != nil {
		return nil
	}
	f.firstIDs = make([]string, len(listed))
	return parallel.Each(ctx, len(listed)-1, func(i int) error {
		var t Table
		if err := t.Open(listed[i+1]); err != nil || len(t.Rows) == 0 {
			return errDamaged
		}
		f.firstIDs[i+1] = strings.Clone(t.Rows[0].ID)
		return nil
	})
}

// tables holds those whose lists can be used again.
var tables = sync.Pool{New: func() any { return new([2]Table) }}

// with returns the sheet after some changes, which are in order of id.
func (s Sheet) with(changes []change) (Sheet, error) {
	pair := tables.Get().(*[2]Table)
	defer tables.Put(pair)
	old, next := &pair[0], &pair[1]
	if err := old.Open(s); err != nil {
		return "", err
	}
	rows := old.Rows
	next.Rows = next.Rows[:0]
	for _, c := range changes {
		at, found := slices.BinarySearchFunc(rows, c.ID, func(r Row, id string) int {
			return strings.Compare(r.ID, id)
		})
		next.Rows, rows = append(next.Rows, rows[:at]...), rows[at:]
		if found {
			rows = rows[1:]
		}
		if c.of != nil {
			c.Life, c.Route = placeIn(&old.Lives, c.of.Lives[c.Life]), placeIn(&old.Routes, c.of.Routes[c.Route])
			next.Rows = append(next.Rows, c.Row)
		}
	}
	next.Rows = append(next.Rows, rows...)
	next.Lives = inUse(next.Lives[:0], old.Lives, next.Rows, func(r *Row) *int32 { return &r.Life })
	next.Routes = inUse(next.Routes[:0], old.Routes, next.Rows, func(r *Row) *int32 { return &r.Route })
	return next.Sheet(), nil
}

func placeIn[T ~string](list *[]T, item T) int32 {
	place := slices.Index(*list, item)
	if place < 0 {
		place, *list = len(*list), append(*list, item)
	}
	return int32(place)
}

// inUse appends those of a list that some rows use, and gives the rows their new places.
func inUse[T ~string](used, list []T, rows []Row, placeOf func(*Row) *int32) []T {
	after := make([]int32, len(list))
	for i := range rows {
		place := placeOf(&rows[i])
		if after[*place] == 0 {
			used = append(used, list[*place])
			after[*place] = int32(len(used))
		}
		*place = after[*place] - 1
	}
	return used
}
