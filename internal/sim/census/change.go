package census

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/sim/load"
)

// A Change is what putting some resolvers in the place of others does to a population's sheets. Tally does not mind
// which sheet an entry is on, or where, so the earlier sheets can be edited. It is safe for concurrent use.
type Change struct {
	mu      sync.Mutex
	was, is heading
	// gains holds, by column, how many more there are of each entry. None is zero.
	gains []map[entry]int
}

type entry struct {
	form
	first, last int32
}

// ErrRecount says that the sheets cannot be edited, and must be taken again.
var ErrRecount = errors.New("the census has to be taken anew")

// NewChange returns an empty one.
func NewChange(sites int) *Change {
	c := &Change{gains: make([]map[entry]int, 2*sites)}
	for i := range c.gains {
		c.gains[i] = map[entry]int{}
	}
	return c
}

// Replace puts the resolvers of one shard in the place of another's. Each comes with its own population's Taker.
func (c *Change) Replace(earlier *Taker, before *population.Shard, later *Taker, after *population.Shard) error {
	if !slices.Equal(earlier.grains, later.grains) || earlier.patience != later.patience ||
		earlier.teller.Rough != later.teller.Rough {
		return ErrRecount
	}
	was, err := earlier.Take(before)
	is, laterErr := later.Take(after)
	if err := cmp.Or(err, laterErr); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(
		c.was.eachEntry(was, len(c.gains), func(column int, e entry) { gain(c.gains[column], e, -1) }),
		c.is.eachEntry(is, len(c.gains), func(column int, e entry) { gain(c.gains[column], e, 1) }))
}

func gain(gains map[entry]int, e entry, more int) {
	gains[e] += more
	if gains[e] == 0 {
		delete(gains, e)
	}
}

// eachEntry adds an encoded sheet's heading to another, and visits the entries of its columns.
func (h *heading) eachEntry(data []byte, columns int, visit func(column int, e entry)) error {
	parts := make([][][]byte, columns)
	err := h.read(data, parts)
	for i := 0; i < columns && err == nil; i++ {
		err = readColumn(context.Background(), parts[i][0], func(t *load.Tries, times int64) {
			visit(i, entry{form{t.Period, t.Weight, times, t.Way}, t.First, t.Last})
		})
	}
	return err
}

// Apply returns so many sheets that hold the earlier ones' entries after the change.
func (c *Change) Apply(earlier [][]byte, count int) ([][]byte, error) {
	sheets, left := make([]sheet, count), make([]map[entry]int, len(c.gains))
	for i := range sheets {
		sheets[i].reset(len(left) / 2)
	}
	for i := range left {
		left[i] = maps.Clone(c.gains[i])
	}
	all := &sheets[0].heading
	for i, data := range earlier {
		err := all.eachEntry(data, len(left), func(column int, e entry) {
			if left[column][e] < 0 {
				gain(left[column], e, 1)
			} else {
				sheets[i%count].columns[column].add(e.form, e.first, e.last)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	// A heading does not say whether anybody else has what those who are replaced had.
	if c.is.candidates < c.was.candidates && c.was.candidates == all.candidates || c.was.opaque && !c.is.opaque ||
		c.is.narrowing < c.was.narrowing && c.was.narrowing == all.narrowing {
		return nil, ErrRecount
	}
	all.candidates, all.opaque = max(all.candidates, c.is.candidates), all.opaque || c.is.opaque
	all.narrowing = max(all.narrowing, c.is.narrowing)
	all.unknown += c.is.unknown - c.was.unknown
	for column, gains := range left {
		for e, more := range gains {
			if more < 0 {
				return nil, ErrRecount
			}
			for range more {
				sheets[0].columns[column].add(e.form, e.first, e.last)
			}
		}
	}
	encoded := make([][]byte, count)
	for i := range sheets {
		encoded[i] = sheets[i].encode()
	}
	return encoded, nil
}
