package population

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/inventory"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// A Chunk sums up its rows, so that most questions about a population need none of them.

func pack(rows []inventory.Row) (Chunk, []byte) {
	var room [store.MaxRows]store.Row
	stored := room[:len(rows)]
	for i, r := range rows {
		stored[i] = store.Row{ID: r.ID, Group: r.Group, Cells: r.Cells, Place: r.Number}
	}
	c := Chunk{FirstID: strings.Clone(rows[0].ID), Rows: len(rows)}
	data := store.Pack(stored, func(columns *store.Columns) {
		c.Users, c.Assumed = totalUsers(&columns[value.Users]), countAssumed(columns)
		c.Earliest, c.Signals = earliestIn(columns), derivesAlone(columns)
	})
	c.Hash = sha256.Sum256(data)
	return c, data
}

// derivesAlone reports whether any of some registered rows may need deriving even without facts.
func derivesAlone(columns *store.Columns) bool {
	return slices.ContainsFunc(columns[value.Source].Values, facts.IsSignal) ||
		slices.ContainsFunc(columns[value.Assumed].Values, facts.MarksSignal) ||
		slices.ContainsFunc(columns[value.Assumed].Values, facts.MarksHelper) ||
		slices.ContainsFunc(columns[value.Source].Values, facts.IsCopy) && len(columns[value.AnchorRefresh].Values) > 0
}

// totalUsers adds up a column of users, or returns nil if any is drawn.
func totalUsers(c *store.Column) *int64 {
	var total int64
	for _, pick := range c.Picks {
		if pick == 0 {
			total++
			continue
		}
		written := value.CursorAt(c.Values[pick-1])
		if value.Op(written.Byte()) != value.OpNumber {
			return nil
		}
		total += written.Int()
	}
	return &total
}

func countAssumed(columns *store.Columns) (counts map[string]int) {
	var row value.Row
	for i, pick := range columns[value.Assumed].Picks {
		if pick > 0 {
			columns.Read(i, &row)
			counts = addAssumed(counts, &row, 1)
		}
	}
	return counts
}

// revisable returns a copy of the part's Chunk whose summary may be changed.
func (p *part) revisable() Chunk {
	c := *p.chunk
	c.Earliest = nil
	c.Stored, c.Assumed = new(c.storedRows()), maps.Clone(c.Assumed)
	if c.Users != nil {
		c.Users = new(*c.Users)
	}
	return c
}

// count adds a row to the summary so many times: once, or minus once.
func (c *Chunk) count(row *facts.Derived, times int) {
	c.Rows += times
	c.Assumed, c.Signals = addAssumed(c.Assumed, &row.Row, times), c.Signals || row.Signalled
	switch users := value.CursorAt(row.Row[value.Users]); {
	case c.Users == nil:
	case users.Rest == "":
		*c.Users += int64(times)
	case value.Op(users.Byte()) == value.OpNumber:
		*c.Users += int64(times) * users.Int()
	default:
		c.Users = nil
	}
}
