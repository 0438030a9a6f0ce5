package population

import (
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// Timeline returns that on which the population is simulated. Its origin is no later than any resolver's first date.
func (r *Roster) Timeline() *keyset.Timeline { return r.timeline }

func (r *Roster) findOrigin() error {
	if !r.planned {
		return nil
	}
	first, err := r.firstDate()
	if err == nil {
		r.timeline, err = keyset.BuildFromOrigin(r.plan, first)
	}
	return err
}

// firstDate returns the earliest time that any seed can draw for the population.
// It loads only the chunks that were stored before their manifest told that.
func (r *Roster) firstDate() (int64, error) {
	m, all := r.manifest, value.Undated
	for _, g := range m.Groups {
		all.AddCells(g.Fields)
	}
	for _, mend := range m.Mends {
		all.AddCells(mend.Fields)
		all.Add(value.MendTerms, string(mend.Terms))
	}
	var untold []Chunk
	for _, c := range m.Inventory {
		if c.Earliest == nil {
			untold = append(untold, c)
		} else {
			all.Join(*c.Earliest)
		}
	}
	found := make([]value.Earliest, len(untold))
	err := parallel.Try(len(untold), func(i int) error {
		t, err := r.open(untold[i])
		if err != nil {
			return err
		}
		found[i] = value.Undated
		return t.eachColumn(func(f int, c *column) error {
			c.addTimes(f, &found[i])
			return nil
		})
	})
	for _, earliest := range found {
		all.Join(earliest)
	}
	return all.After(r.start), err
}

// addTimes lowers a bound to the times in the column of a field.
func (c *column) addTimes(field int, earliest *value.Earliest) {
	for _, encoded := range c.values {
		earliest.Add(value.Fields[field].Kind, encoded)
	}
}
