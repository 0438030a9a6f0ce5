// Package inventory turns the text of inventories, CSV or JSON Lines, into rows with encoded cells, on all cores.
// It knows nothing of plans, groups or storage.
package inventory

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/value"
)

// Row is one resolver of an inventory.
type Row struct {
	ID, Group string
	// Cells is what Encoder.Cell wrote for its fields.
	Cells string
	// Sender is set for a signal that goes to the prefix of its address.
	Sender string
	Origin
	// Number is its position in its chunk of the inventory.
	Number int32
	// Unanswered is set if it is opaque only because it left its software blank.
	Unanswered bool
	// LeftBlank is set if it has only a date, beside empty cells for other fields and none for the keys.
	LeftBlank bool
	// Given holds the fields and the group that its file fills in, even with their defaults.
	Given value.FieldSet
}

// Key returns what rows are sorted by.
func (r *Row) Key() string { return r.ID }

// An inventory has these columns beside the fields of a resolver.
const (
	ColumnID = value.FieldCount + iota
	ColumnGroup
	columnCount
	columnIgnored = -1
)

// ColumnNames holds the heading of each column.
var ColumnNames = append(slices.Clone(value.FieldNames), "id", "group")

// columnFor returns the column that a heading names. One that starts with # is the user's own.
func columnFor(heading string) (int, *fault.Error) {
	if strings.HasPrefix(heading, "#") {
		return columnIgnored, nil
	}
	column := value.IndexOf(heading, ColumnNames)
	if column < 0 {
		err := input.Unknown("field", heading, ColumnNames)
		return 0, err.WithFix("%s", cmp.Or(err.Fix, "remove it, or start its name with # to have it ignored"))
	}
	return column, nil
}

// OpaqueValue is how "updates: opaque" is stored.
var OpaqueValue = string(binary.AppendVarint([]byte{byte(value.OpNumber)}, value.Opaque))

// CheckName refuses a resolver's id or a group's name that could not be typed or printed.
func CheckName(name string) *fault.Error {
	switch {
	case name == "":
		return fault.BadInputf("it is empty").WithFix("give each one its own")
	case strings.ContainsFunc(name, unicode.IsControl):
		return fault.BadInputf("%s holds a control character", input.Quote(name)).
			WithFix("remove it, or look for a missing quote")
	}
	return value.CheckText(name)
}

// Origin is a line of one of the files that were read.
type Origin struct{ File, Line int32 }

// Fill writes the row as package facts takes it.
func (r *Row) Fill(given *facts.Row) {
	given.Row = value.RowOf(r.Cells)
	given.Group, given.Unanswered = r.Group, r.Unanswered
	given.Sender = r.Sender
	given.Grouped = r.Given&facts.GroupBit != 0
}

// HasDatedSignal reports whether the row has a date, and keys that were signalled in a log or in traffic.
func (r *Row) HasDatedSignal() bool {
	const needed = 1<<value.ObservedAt | 1<<value.Source
	return r.Given&needed == needed && r.Given&(1<<value.Anchors|1<<value.Learned) != 0 &&
		facts.IsSignal(value.RowOf(r.Cells)[value.Source])
}

// SetCells replaces the row's fields.
func (r *Row) SetCells(cells *value.Row) {
	r.Cells, r.Given = cells.Encode(), r.Given&facts.GroupBit
	for f, stored := range cells {
		if stored != "" {
			r.Given |= 1 << f
		}
	}
}

// IsDatedSignal reports whether the row has a date, and no other source than a key-tag signal.
func (r *Row) IsDatedSignal() bool {
	const needed = 1<<value.ObservedAt | 1<<value.Source
	return r.Given&needed == needed && facts.IsOnlySignal(value.RowOf(r.Cells)[value.Source])
}
