package population

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync"

	"halvard.example/rollcall/internal/population/value"
)

// table is a chunk, or the rows of a shard, in memory.
type table struct {
	ids     []string
	groups  []int32
	numbers []int32 // positions among all rows
	// excerpts holds the rows' columns.
	excerpts []excerpt

	*program
	recipes []recipe
}

// open fetches a chunk and reads who is in it.
func (r *Roster) open(c Chunk) (*table, error) {
	stored, err := r.chunks.Chunk(c.Hash)
	switch {
	case err != nil:
		return nil, err
	case sha256.Sum256(stored) != c.Hash:
		return nil, fmt.Errorf("chunk %x of the inventory does not match its hash", c.Hash[:8])
	case len(stored) == 0 || c.Rows < 1 || c.Rows > ShardSize:
		return nil, value.Damaged()
	case stored[0] > Format:
		return nil, newerFormat(int(stored[0]))
	}
	raw, err := decompress(stored)
	in := value.CursorAt(raw)
	in.Damaged = err != nil
	t := &table{ids: make([]string, c.Rows), groups: make([]int32, c.Rows), numbers: make([]int32, c.Rows)}
	readTexts(&in, t.ids, stored[0])
	for i, id := range t.ids[1:] {
		in.Damaged = in.Damaged || t.ids[i] >= id
	}
	if stored[0] == 1 {
		r.readFormat1Places(t, &in)
	} else {
		r.readPlaces(t, &in)
	}
	if in.Damaged || t.ids[0] != c.FirstID {
		return nil, value.Damaged()
	}
	t.excerpts = []excerpt{{columns: in, format: stored[0], rows: c.Rows, end: c.Rows}}
	return t, nil
}

// readPlaces reads the groups and numbers of a table's rows.
func (r *Roster) readPlaces(t *table, in *value.Cursor) {
	groups := make([]int32, in.Small(len(t.ids)))
	for i := range groups {
		group, known := slices.BinarySearch(r.groupNames, in.Text())
		groups[i], in.Damaged = int32(group), in.Damaged || !known
	}
	chunks, home := r.manifest.Inventory, r.chunkWith(t.ids[0])
	if in.Damaged || home < 0 || len(groups) == 0 {
		in.Damaged = true
		return
	}
	for i := range t.groups {
		t.groups[i] = groups[in.Small(len(groups)-1)]
	}
	position := 0
	for i, id := range t.ids {
		for home+1 < len(chunks) && chunks[home+1].FirstID <= id {
			home++
		}
		position = in.UpTo(int64(position)+in.Int(), chunks[home].Rows-1)
		t.numbers[i] = int32(r.chunkStarts[home] + position)
	}
}

func (r *Roster) readFormat1Places(t *table, in *value.Cursor) {
	number := 0
	for i := range t.ids {
		t.groups[i] = int32(in.Small(len(r.groups) - 1))
		number += in.Small(r.total - r.generated - 1 - number)
		t.numbers[i] = int32(number)
	}
}

// chunkWith returns the inventory's chunk in which an id belongs, or -1 if it comes before all.
func (r *Roster) chunkWith(id string) int {
	chunks := r.manifest.Inventory
	return sort.Search(len(chunks), func(i int) bool { return chunks[i].FirstID > id }) - 1
}

// openInventory is open for the inventory's i-th chunk.
func (r *Roster) openInventory(i int) (*table, error) {
	chunks := r.manifest.Inventory
	t, err := r.open(chunks[i])
	if err == nil && i+1 < len(chunks) && t.ids[len(t.ids)-1] >= chunks[i+1].FirstID {
		return nil, value.Damaged()
	}
	return t, err
}

// openColumns is open and readColumns.
func (r *Roster) openColumns(c Chunk) (*table, *[value.FieldCount]column, error) {
	t, err := r.open(c)
	if err != nil {
		return nil, nil, err
	}
	columns, err := t.readColumns()
	return t, columns, err
}

// readColumns decodes a table's columns. One without values has no picks.
func (t *table) readColumns() (*[value.FieldCount]column, error) {
	columns := new([value.FieldCount]column)
	return columns, t.eachColumn(func(f int, c *column) error {
		columns[f] = column{slices.Clone(c.values), slices.Clone(c.picks)}
		return nil
	})
}

// pick returns a row's pick, also in a column without values.
func (c *column) pick(row int) uint16 {
	if len(c.values) == 0 {
		return 0
	}
	return c.picks[row]
}

// termRooms holds the memory in which a table is bound, since its size is only known afterwards.
var termRooms = sync.Pool{New: func() any { return new([]term) }}

// bind gives each row of a table its recipe.
func (r *Roster) bind(t *table) error {
	b := newBinder(r)
	t.program, t.recipes = b.program, make([]recipe, len(t.ids))
	room := termRooms.Get().(*[]term)
	defer termRooms.Put(room)
	b.terms = append((*room)[:0], b.terms...)
	defer func() { *room, b.terms = b.terms, slices.Clone(b.terms) }()
	refs := make([]ref, 1, len(t.ids)+1)
	return t.eachColumn(func(f int, c *column) error {
		refs = refs[:1]
		for i, pick := range c.picks {
			if int(pick) == len(refs) { // This is the first row with the value.
				bound, flaw := b.cell(f, c.values[pick-1])
				if flaw != nil {
					return flaw.of(r.generated+int(t.numbers[i]), t.ids[i])
				}
				refs = append(refs, bound)
			}
			t.recipes[i][f] = refs[pick]
		}
		return nil
	})
}
