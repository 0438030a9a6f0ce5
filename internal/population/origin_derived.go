package population

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"halvard.example/rollcall/internal/base/memo"
	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// All timers are drawn from the first date, so it must be the very one that the rows would give if they were written
// out. Only the derived rows can tell that: a fact may leave no date in its row, and a row may have a date that no fact
// gives. So each revision stores what its chunks gave, together with a hash of all else that deriving them depends on.

// Model is the version of the model, of which the rules for deriving rows are a part.
const Model = 8

func isDerived(c Chunk) bool { return (&part{chunk: &c}).needsDeriving() }

// derivation is the hash of all that a row depends on, apart from its own record.
func (r *Roster) derivation() store.Hash {
	terms := must.Have(json.Marshal([]any{ // every field has a JSON form
		Model, r.world.Outline(), r.world.Promises, r.world.BlurredUntil, r.manifest.Profiles,
	}))
	return sha256.Sum256(terms)
}

// foundDates keeps what derivedDates had to find, by manifest and derivation. One write binds several times.
var foundDates = memo.New[[2]store.Hash, []value.Earliest](8)

// derivedDates bounds the times in each chunk that is derived from facts. It reads those whose bounds are not stored.
func (r *Roster) derivedDates() ([]value.Earliest, error) {
	inventory, derivation := r.manifest.Inventory, r.derivation()
	dates := slices.Repeat([]value.Earliest{value.Undated}, len(inventory))
	var untold []int
	for i, c := range inventory {
		switch {
		case !isDerived(c):
		case c.Derived == nil || r.manifest.DerivedUnder != derivation:
			untold = append(untold, i)
		default:
			dates[i] = *c.Derived
		}
	}
	if len(untold) == 0 {
		return dates, nil
	}
	return foundDates.Get([2]store.Hash{r.manifest.Hash(), derivation}, func() ([]value.Earliest, error) {
		return dates, parallel.Try(len(untold), func(k int) error {
			t, err := r.openSome(untold[k], value.AllFields&^(1<<value.KnownBefore))
			if err == nil {
				dates[untold[k]] = *earliestIn(t.columns)
			}
			return err
		})
	})
}

// storeDates puts them into the roster's manifest, which nobody else may have yet.
func (r *Roster) storeDates() error {
	dates, err := r.derivedDates()
	if err != nil {
		return err
	}
	for i := range dates {
		if c := &r.manifest.Inventory[i]; isDerived(*c) {
			c.Derived = new(dates[i])
		}
	}
	r.manifest.DerivedUnder = r.derivation()
	return nil
}

// redate keeps a chunk's stored bounds true as one record changes. It drops them if that row may have set one, and no
// longer does.
func (c *Chunk) redate(world *facts.World, was, is facts.Record) {
	if c.Derived == nil {
		return
	}
	before, after := earliestOf(world, was), earliestOf(world, is)
	if before.Date == c.Derived.Date && after.Date > before.Date ||
		before.Offset == c.Derived.Offset && after.Offset > before.Offset {
		c.Derived = nil
		return
	}
	after.Join(*c.Derived)
	c.Derived = &after
}

func earliestOf(world *facts.World, record facts.Record) value.Earliest {
	earliest := value.Undated
	if record.Exists() {
		for f, encoded := range world.Derive(record).Row {
			if encoded != "" && f != value.KnownBefore {
				earliest.Add(value.Fields[f].Kind, encoded)
			}
		}
	}
	return earliest
}

// IsLike reports whether two manifests are the same, but for what they store of their derived rows' dates.
func (m *Manifest) IsLike(other *Manifest) bool {
	undated := func(m Manifest) [sha256.Size]byte {
		m.DerivedUnder, m.Inventory = store.Hash{}, slices.Clone(m.Inventory)
		for i := range m.Inventory {
			m.Inventory[i].Derived = nil
		}
		return m.Hash()
	}
	return undated(*m) == undated(*other)
}
