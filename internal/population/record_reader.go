package population

import (
	"slices"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
)

// A recordReader keeps a chunk open for as long as it is asked about ids in order.
type recordReader struct {
	roster *Roster
	part   *part
	chunk  int
	id     string
	last   facts.Record
	err    error
}

// record is empty for a stranger, and lasts until the next call.
func (c *recordReader) record(id string) facts.Record {
	chunk := c.roster.chunkWith(id)
	if chunk < 0 || c.err != nil {
		return facts.Record{}
	}
	if c.part == nil || chunk != c.chunk || id < c.id {
		c.part, c.err = c.roster.openWithColumns(c.roster.manifest.Inventory, chunk)
		if c.err != nil {
			return facts.Record{}
		}
	}
	if id != c.id {
		c.last = c.part.record(id)
	}
	c.chunk, c.id = chunk, id
	return c.last
}

// canRetract reports whether the resolver with an id has, or had, the facts of a row.
func (c *recordReader) canRetract(id string, r *inventory.Row) bool {
	given := facts.Row{Partial: true}
	r.Fill(&given)
	record := c.record(id)
	if given.Sender != "" { // The other senders' facts decide nothing, and may be many.
		record.Facts = slices.Concat(record.Facts.From(""), record.Facts.From(given.Sender))
	}
	_, refusal := c.roster.world.Retract(record, &given)
	return refusal == nil
}
