package population

import (
	"cmp"
	"slices"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
	"halvard.example/rollcall/profile"
)

// Timeline returns that on which the population is simulated. Its origin is no later than any resolver's first date.
func (r *Roster) Timeline() *keyset.Timeline { return r.timeline }

func (r *Roster) findOrigin() error {
	if !r.planned {
		return nil
	}
	first, err := r.firstDate()
	if r.mayLackOldKeys() {
		for _, since := range r.plan.Initial.PublishedSince {
			first = min(first, since)
		}
	}
	if err := cmp.Or(err, r.beginBy(first)); err != nil {
		return err
	}
	dates, err := r.derivedDates()
	first = r.timeline.FirstDate
	for _, earliest := range dates {
		first = min(first, earliest.After(r.start))
	}
	if err != nil || first == r.timeline.FirstDate {
		return err
	}
	return r.beginBy(first)
}

func (r *Roster) beginBy(firstDate int64) (err error) {
	r.timeline, err = keyset.BuildFromOrigin(r.plan, firstDate)
	if err == nil {
		r.scope = scopeOf(r.timeline)
	}
	return err
}

// mayLackOldKeys reports whether a working resolver may not have learned a key in the year after which that otherwise
// counts as always published. Its hold-down may be long, or a promise may end a fault that it had all that time.
func (r *Roster) mayLackOldKeys() bool {
	return slices.ContainsFunc(r.profiles, func(p *profile.Profile) bool { return p.AddHoldDown > input.Year/4 }) ||
		slices.ContainsFunc(r.manifest.Promises, func(m Promise) bool { return len(m.Fields) > 0 })
}

// firstDate returns the earliest time that any seed can draw for the population, apart from its derived rows.
// It loads only the chunks that were stored before their manifest told that.
func (r *Roster) firstDate() (int64, error) {
	m, all := r.manifest, value.Undated
	for _, g := range m.Groups {
		all.AddCells(g.Fields)
	}
	for _, promise := range m.Promises {
		all.AddCells(promise.Fields)
		all.Add(value.PromiseTerms, string(promise.Terms))
	}
	var untold []int
	for i, c := range m.Inventory {
		switch {
		case isDerived(c):
		case c.Earliest == nil:
			untold = append(untold, i)
		default:
			all.Join(*c.Earliest)
		}
	}
	found := make([]value.Earliest, len(untold))
	err := parallel.Try(len(untold), func(i int) error {
		p, err := r.openRecords(untold[i])
		if err == nil {
			found[i] = *earliestIn(p.columns)
		}
		return err
	})
	for _, earliest := range found {
		all.Join(earliest)
	}
	return all.After(r.start), err
}

// earliestIn bounds the times in some columns. Former rows do not count, so that they redraw nobody's timers.
func earliestIn(columns *store.Columns) *value.Earliest {
	earliest := value.Undated
	for f := range columns[:value.KnownBefore] {
		for _, encoded := range columns[f].Values {
			earliest.Add(value.Fields[f].Kind, encoded)
		}
	}
	return &earliest
}
