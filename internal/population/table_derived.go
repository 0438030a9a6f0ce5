package population

import (
	"slices"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// deriveTable is tableOf for parts of which some have facts.
func (r *Roster) deriveTable(fields value.FieldSet, parts []*part) (*table, error) {
	rows := 0
	for _, p := range parts {
		rows += p.wanted.end - p.wanted.first
	}
	b, derive := newTableBuilder(rows), r.world.DeriveWithFormers
	b.cells.LeftOut = value.AllFields &^ fields
	if fields&(1<<value.KnownBefore) == 0 {
		derive = r.world.Derive
	}
	for _, p := range parts {
		needed := fields // The others may not have been opened.
		if p.needsDeriving() {
			needed = value.AllFields
		}
		if err := p.readSome(needed); err != nil {
			return nil, err
		}
		if b.addPart(derive, p) != p.wanted.end {
			return nil, value.Damaged()
		}
	}
	return b.finish(r)
}

// addPart derives the wanted rows that have facts, and copies the others. It returns how many it has passed.
func (b *tableBuilder) addPart(derive func(facts.Record) facts.Derived, p *part) (count int) {
	copies := !derivesAlone(p.columns) && !slices.Contains(p.rows.GroupNames, "")
	for id := p.nextID(); id != "" && (count < p.wanted.end || count == p.chunk.Rows); id = p.nextID() {
		if count < p.wanted.first {
			if p.pass(id) {
				count++
			}
		} else if n := min(p.withoutFacts(), p.wanted.end-count); copies && n > 0 {
			b.copy(p, count, n)
			count += n
		} else if record := p.record(id); record.Exists() {
			b.add(id, count, derive(record))
			count++
		}
	}
	return count
}

// A tableBuilder makes a table of up to ShardSize derived rows.
type tableBuilder struct {
	table
	groupNames []string
	cells      *store.Builder
	// usual holds the first few distinct ones of stated. Most rows share those.
	usual []*facts.Stated
}

// newTableBuilder returns one that has room for so many rows before it grows.
func newTableBuilder(rows int) *tableBuilder {
	b := &tableBuilder{cells: store.NewBuilder(), groupNames: make([]string, 0, rows)}
	b.ids, b.numbers = make([]string, 0, rows), make([]int32, 0, rows)
	b.stated, b.dated = make([]*facts.Stated, 0, rows), make([]int64, 0, rows)
	return b
}

func (b *tableBuilder) add(id string, number int, row facts.Derived) {
	b.ids, b.groupNames = append(b.ids, id), append(b.groupNames, row.Group)
	b.stated, b.numbers = append(b.stated, b.share(row.Stated)), append(b.numbers, int32(number))
	b.dated = append(b.dated, row.Dated)
	b.cells.Add(&row.Row)
}

// copy passes a part's next few registered rows, and adds them as they are, from some number on.
func (b *tableBuilder) copy(p *part, number, rows int) {
	first, end := p.next, p.next+rows
	b.ids = append(b.ids, p.rows.IDs[first:end]...)
	for i, group := range p.rows.Groups[first:end] {
		b.groupNames, b.numbers = append(b.groupNames, p.rows.GroupNames[group]), append(b.numbers, int32(number+i))
	}
	b.stated, b.dated = append(b.stated, make([]*facts.Stated, rows)...), append(b.dated, make([]int64, rows)...)
	b.cells.Copy(p.columns, first, end)
	p.next = end
}

func (b *tableBuilder) share(stated facts.Stated) *facts.Stated {
	const few = 16
	if i := slices.IndexFunc(b.usual, func(known *facts.Stated) bool { return *known == stated }); i >= 0 {
		return b.usual[i]
	}
	b.usual = append(b.usual[:min(len(b.usual), few)], new(stated))
	return b.usual[len(b.usual)-1]
}

func (b *tableBuilder) finish(r *Roster) (*table, error) {
	b.columns, b.groups = b.cells.Finish(), make([]int32, len(b.ids))
	for i, name := range b.groupNames {
		group, known := slices.BinarySearch(r.groupNames, name)
		if !known && !r.IsOutdated() { // An earlier release counted its groups by other rules. CarryOver counts anew.
			return nil, value.Damaged()
		}
		b.groups[i] = int32(min(group, len(r.groupNames)-1))
	}
	return new(b.table), nil
}
