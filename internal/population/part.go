package population

import (
	"slices"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// A part is an open Chunk: the registered rows in its range of ids, and the facts about that range.
// It is read once, in order of id.
type part struct {
	chunk *Chunk
	// wanted holds the positions of the rows that go into a table.
	wanted span

	// The registered rows from next up to end have yet to be passed.
	rows      *store.Rows
	columns   *store.Columns
	next, end int
	walk      store.Walk

	// These are room for the last record.
	registered facts.Row
	known      facts.Set
}

// rangeOf returns the ids that belong to the i-th of some chunks.
func rangeOf(chunks []Chunk, i int) (ids store.Range) {
	if i > 0 {
		ids.From = chunks[i].FirstID
	}
	if i+1 < len(chunks) {
		ids.To = chunks[i+1].FirstID
	}
	return ids
}

func (r *Roster) openPart(chunks []Chunk, stack store.Stack, i int) (_ *part, err error) {
	c, rows := &chunks[i], new(store.Rows)
	if c.Stored == nil || *c.Stored != 0 {
		rows, err = store.Open(r.chunks, c.Hash, c.storedRows())
		if err != nil {
			return nil, err
		}
	}
	return r.partWith(rows, chunks, stack, i)
}

// openIDs is openPart for one of an inventory's chunks, whose records will not be read.
func (r *Roster) openIDs(chunks []Chunk, i int) (_ *part, err error) {
	c, rows := &chunks[i], new(store.Rows)
	if c.storedRows() != 0 {
		rows, err = store.OpenFirst(r.chunks, c.Hash, c.storedRows(), 0)
		if err != nil {
			return nil, err
		}
	}
	return r.partWith(rows, chunks, r.manifest.Facts, i)
}

// has passes every id up to one, and reports whether that resolver exists.
func (p *part) has(id string) bool {
	for p.next < p.end && p.rows.IDs[p.next] < id {
		p.next++
	}
	if p.next < p.end && p.rows.IDs[p.next] == id {
		p.next++
		p.walk.Pass(id)
		return true
	}
	return p.record(id).Exists()
}

// partWith is openPart for registered rows that are open already.
func (r *Roster) partWith(rows *store.Rows, chunks []Chunk, stack store.Stack, i int) (_ *part, err error) {
	c, ids := &chunks[i], rangeOf(chunks, i)
	p := &part{chunk: c, wanted: span{0, c.Rows}, rows: rows}
	if c.Rows > ShardSize {
		return nil, value.Damaged()
	}
	if p.rows.Format == 1 {
		p.rows.GroupNames = r.groupNames
		if int(slices.Max(p.rows.Groups)) >= len(r.groupNames) {
			return nil, value.Damaged()
		}
	}
	p.next, p.end = ids.Within(p.rows.IDs)
	if c.Stored != nil {
		p.walk, err = r.sheets.Walk(stack, ids)
	} else if p.end-p.next != c.Rows || p.rows.IDs[0] != c.FirstID {
		err = value.Damaged()
	}
	return p, err
}

// openRecords opens the inventory's i-th chunk with all its columns.
func (r *Roster) openRecords(i int) (*part, error) {
	p, err := r.openPart(r.manifest.Inventory, r.manifest.Facts, i)
	if err != nil {
		return nil, err
	}
	return p, p.readColumns()
}

func (p *part) needsDeriving() bool { return p.chunk.Signals || p.chunk.Stored != nil }

// readColumns must be called before any record is read.
func (p *part) readColumns() error { return p.readSome(value.AllFields) }

func (p *part) readSome(fields value.FieldSet) (err error) {
	var excerpts []store.Excerpt
	if len(p.rows.IDs) > 0 {
		excerpts = append(excerpts, p.rows.Excerpt(0, len(p.rows.IDs)))
	}
	p.columns, err = store.Splice(fields, excerpts...)
	return err
}

// nextID returns the first id that has not been passed, or nothing at the end.
func (p *part) nextID() string {
	id := p.walk.Next()
	if p.next < p.end && (id == "" || p.rows.IDs[p.next] <= id) {
		return p.rows.IDs[p.next]
	}
	return id
}

// withoutFacts counts the registered rows that come before the next id with facts.
func (p *part) withoutFacts() int {
	id, rest := p.walk.Next(), p.rows.IDs[p.next:p.end]
	if id == "" {
		return len(rest)
	} else if len(rest) == 0 || rest[0] >= id {
		return 0
	}
	count, _ := slices.BinarySearch(rest, id)
	return count
}

// record passes every id up to one, and returns what is known of that. It is valid until the next call.
func (p *part) record(id string) facts.Record {
	p.known = p.walk.Take(id, p.known).Facts
	record := facts.Record{Facts: p.known}
	for ; p.next < p.end && p.rows.IDs[p.next] <= id; p.next++ {
		// The copy of a cache that an update brought has no group, and only holds its place.
		if group := p.rows.GroupNames[p.rows.Groups[p.next]]; p.rows.IDs[p.next] == id && group != "" {
			p.columns.Read(p.next, &p.registered.Row)
			p.registered.Group, record.Registered = group, &p.registered
		}
	}
	return record
}

// pass is record for a caller who asks only whether the resolver exists.
func (p *part) pass(id string) (exists bool) {
	if p.next < p.end && p.rows.IDs[p.next] == id && p.rows.GroupNames[p.rows.Groups[p.next]] != "" {
		p.next++
		p.walk.Pass(id)
		return true
	}
	return p.record(id).Exists()
}

// records yields each resolver that has not been passed.
func (p *part) records(yield func(id string, record facts.Record) bool) {
	for id := p.nextID(); id != ""; id = p.nextID() {
		record := p.record(id)
		if record.Exists() && !yield(id, record) {
			return
		}
	}
}

// listedFields say whose a resolver is and how much it weighs.
const listedFields value.FieldSet = 1<<value.Owner | 1<<value.Users

// routedFields also say which caches it asks, and whether it leaves the checking to them.
const routedFields = listedFields |
	1<<value.Candidates | 1<<value.Software | 1<<value.Updates | 1<<value.Upstream | 1<<value.Validation
