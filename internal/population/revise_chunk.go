package population

import (
	"errors"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/keyset"
)

// A revisedChunk is what a revision does to one Chunk.
type revisedChunk struct {
	news []inventory.Row
	// chunks takes its place: none if all its rows have left, and several if it has grown too large.
	chunks  []Chunk
	entries []store.Entry
	changes []Change
	// moved counts the rows that each group has gained, and has every group that any row came into.
	moved map[string]int
	// renumbered is set if any row has joined or left.
	renumbered bool
	// upstreams holds the names that rows now forward to.
	upstreams *value.Encoder
	names     map[value.FieldSet][]string
	adder     facts.Adder
	// given is room for one row.
	given facts.Row
}

func (v *reviser) reviseChunk(i int) error {
	c := &v.revised[i]
	if len(c.news) == 0 {
		return nil
	}
	p, err := v.from.openWithColumns(v.inventory, i)
	if err != nil {
		return err
	}
	c.chunks, c.upstreams = []Chunk{p.revisable()}, value.NewEncoder()
	const derivedAnew = 4 // If one row in so many has news, it is quicker to derive them all once.
	if derivedAnew*len(c.news) > p.chunk.Rows {
		c.chunks[0].Derived = nil
	}
	c.moved, c.names = map[string]int{}, map[value.FieldSet][]string{}
	c.adder.World = v.from.world
	c.entries, c.changes = make([]store.Entry, 0, len(c.news)), make([]Change, 0, len(c.news))
	for news := c.news; len(news) > 0; {
		n := 1
		for n < len(news) && news[n].ID == news[0].ID {
			n++
		}
		if err := v.reviseRow(c, p.record(news[0].ID), news[:n]); err != nil {
			return err
		}
		news = news[n:]
	}
	switch rows := c.chunks[0].Rows; {
	case len(c.entries) == 0:
		c.chunks = v.inventory[i : i+1]
	case rows == 0:
		c.chunks = nil
	case rows > ShardSize || slices.ContainsFunc(c.entries, func(e store.Entry) bool { return e.Whole }):
		return v.recount(i)
	}
	return nil
}

func (r *Roster) openWithColumns(chunks []Chunk, i int) (*part, error) {
	p, err := r.openPart(chunks, r.manifest.Facts, i)
	if err != nil {
		return nil, err
	}
	return p, p.readColumns()
}

// reviseRow applies the rows of one id.
func (v *reviser) reviseRow(c *revisedChunk, known facts.Record, rows []inventory.Row) error {
	world, chunk := v.from.world, &c.chunks[0]
	record, entry := known, store.Entry{ID: rows[0].ID}
	given := &c.given
	given.Partial = !v.adding
	for _, r := range rows {
		r.Fill(given)
		if r.LeftBlank && given.Partial { // Its date would pass for a look at the keys.
			if v.retracts(&r) && world.HasRow(record, given) { // Earlier releases took it so.
				return fault.BadInputf("%s has a look of that date, which may be this row's or another's",
					input.Quote(r.ID)).At(v.files[r.File], int(r.Line)).
					WithFix("leave the row out, or retract the look with only the columns id and observed_at")
			}
			given.Row[value.ObservedAt] = ""
		}
		if err := v.apply(c, &record, &entry, given, v.retracts(&r)); err != nil {
			return value.Within(input.Quote(r.ID), err).At(v.files[r.File], int(r.Line))
		}
	}
	if last := &rows[len(rows)-1]; v.retracts(last) {
		if err := v.retracter.CheckLeft(known, record); err != nil {
			return value.Within(input.Quote(last.ID), err).At(v.files[last.File], int(last.Line))
		}
	}
	if slices.Equal(record.Facts, known.Facts) {
		return nil
	}
	if err := v.reweighSignals(known, &record, &entry); err != nil {
		return err
	}
	if entry.Whole {
		entry.Facts = slices.Clone(record.Facts)
	}
	c.entries = append(c.entries, entry)
	chunk.redate(world, known, record)
	if seen, prolongs := world.Prolongs(known, record); prolongs && len(rows) == 1 {
		if seen != keyset.Always {
			c.changes = append(c.changes, Change{ID: entry.ID, Fields: c.namesOf(1 << value.ObservedAt)})
		}
		return nil
	}
	if seen, follows := world.Follows(known, record); follows && seen == keyset.Always {
		chunk.Signals = true
		return nil
	}

	change := Change{ID: entry.ID, Added: !known.Exists(), Left: !record.Exists()}
	var was, is facts.Derived
	if !change.Added {
		was = world.Derive(known)
		chunk.count(&was, -1)
	}
	if !change.Left {
		is = world.Derive(record)
		chunk.count(&is, 1)
		chunk.FirstID = min(chunk.FirstID, entry.ID)
	}
	var outranked value.FieldSet
	if !v.retracts(&rows[len(rows)-1]) {
		outranked = value.FieldSet(world.Outranked(given, &is))
	}
	return c.note(change, &was, &is, outranked)
}

func (v *reviser) retracts(r *inventory.Row) bool {
	return v.carried == nil && int(r.File) <= v.retractions
}

func (v *reviser) apply(
	c *revisedChunk, record *facts.Record, entry *store.Entry, row *facts.Row, retracts bool,
) *fault.Error {
	if v.carried != nil {
		record.Facts, entry.Whole = v.carried[entry.ID], true
		return nil
	}
	if retracts {
		next, err := v.retracter.Retract(*record, row)
		*record, entry.Whole = next, true
		return err
	}
	if v.adding && record.Exists() {
		return fault.BadInputf("duplicate id").WithFix("remove or rename this row or the one in %s", storedName)
	}
	next, added, err := c.adder.Add(*record, row, v.now)
	*record, entry.Facts = next, slices.Grow(entry.Facts, len(added))
	for _, f := range added {
		entry.Facts = entry.Facts.With(f)
	}
	return err
}

func (c *revisedChunk) note(change Change, was, is *facts.Derived, outranked value.FieldSet) error {
	differing := differingFields(&was.Row, &is.Row)
	if differing&(1<<value.ObservedAt) != 0 {
		differing &^= 1 << value.SeenBefore // The last look's fields tell of that.
	}
	if was.Group != is.Group {
		differing |= groupBit
		c.moved[was.Group]--
		c.moved[is.Group]++
		delete(c.moved, "")
	}
	if differing&(groupBit|listedFields) != 0 {
		c.chunks[0].Relisted = true
	}
	if change.Added || change.Left {
		c.renumbered = true
	} else {
		change.Fields, change.Outranked = c.namesOf(differing), c.namesOf(outranked)
	}
	if differing|outranked != 0 {
		c.changes = append(c.changes, change)
	}
	if was.Stated == is.Stated && differing&(1<<value.Upstream) == 0 {
		return nil
	}
	return errors.Join(c.upstreams.NoteUpstreams(value.Upstream, is.Row[value.Upstream]),
		c.upstreams.NoteUpstreams(value.Candidates, is.Stated.Candidates))
}

func (c *revisedChunk) namesOf(fields value.FieldSet) []string {
	if fields != 0 && c.names[fields] == nil {
		c.names[fields] = fieldNames(fields)
	}
	return c.names[fields]
}

// recount sums a chunk up anew, since a retraction may have taken its last signal. It cuts one that newcomers have
// made too large. The pieces share its registered rows, so none is stored again.
func (v *reviser) recount(i int) error {
	p, err := v.from.openWithColumns(v.inventory, i)
	if err != nil {
		return err
	}
	c := &v.revised[i]
	whole, entries := c.chunks[0], c.entries
	c.chunks = nil
	pieceRows := whole.Rows
	if pieceRows > ShardSize {
		pieceRows = ShardSize / 2
	}
	for id := p.nextID(); id != "" || len(entries) > 0; id = p.nextID() {
		var entry store.Entry
		if len(entries) > 0 && (id == "" || entries[0].ID <= id) {
			entry, entries = entries[0], entries[1:]
			id = entry.ID
		}
		record := p.record(id)
		if entry.Whole {
			record.Facts = nil
		}
		for _, f := range entry.Facts {
			record.Facts = record.Facts.With(f)
		}
		if !record.Exists() {
			continue
		}
		if len(c.chunks) == 0 || c.chunks[len(c.chunks)-1].Rows == pieceRows {
			c.chunks = append(c.chunks, Chunk{
				Hash: whole.Hash, FirstID: strings.Clone(id), Users: new(int64), Stored: whole.Stored,
				Relisted: whole.Relisted,
			})
		}
		c.chunks[len(c.chunks)-1].count(new(v.from.world.Derive(record)), 1)
	}
	return nil
}
