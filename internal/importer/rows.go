package importer

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"maps"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
)

// Row is one resolver.
type Row struct {
	ID string
	// Cells may be shared with other rows.
	Cells Cells
	// own, which may be nil, outranks them where it is not empty.
	own *labels
}

// Cells maps an inventory's columns to their text.
type Cells map[string]string

// labels holds the cells of labelColumns, which differ among rows that share all others.
type labels [len(labelColumns)]string

var labelColumns = [...]string{"owner", labelUsers: "users", queriesColumn}

const labelUsers = 1

// sourceColumn says what a row can speak for.
const sourceColumn = "source"

// noteColumn says why a row is opaque. A rehearsal passes over it.
const noteColumn = "# note"

// Cell returns the text in one column.
func (r Row) Cell(name string) string {
	if i := slices.Index(labelColumns[:], name); i >= 0 && r.own != nil && r.own[i] != "" {
		return r.own[i]
	}
	return r.Cells[name]
}

// copyTo adds the row's cells to others.
func (r Row) copyTo(cells Cells) {
	maps.Copy(cells, r.Cells)
	for i, name := range labelColumns {
		if r.own != nil && r.own[i] != "" {
			cells[name] = r.own[i]
		}
	}
}

// MarshalJSON writes the id as one of the cells.
func (r Row) MarshalJSON() ([]byte, error) {
	cells := Cells{"id": r.ID}
	r.copyTo(cells)
	return json.Marshal(cells)
}

// CSV returns the rows under the headings that any of them uses.
func (inv *Inventory) CSV() []byte {
	parts := slices.Collect(slices.Chunk(inv.Rows, 1<<12))
	used := make([]Cells, len(parts))
	parallel.For(len(parts), func(i int) {
		used[i] = Cells{}
		for _, row := range parts[i] {
			row.copyTo(used[i])
		}
	})
	columns := slices.Concat([]string{"group"}, population.Fields(),
		[]string{sourceColumn, noteColumn, familyColumn, refetchColumn, queriesColumn, population.NoTotals})
	columns = slices.DeleteFunc(columns, func(name string) bool {
		return !slices.ContainsFunc(used, func(cells Cells) bool {
			_, ok := cells[name]
			return ok
		})
	})

	texts := make([][]byte, len(parts))
	parallel.For(len(parts), func(i int) {
		var out bytes.Buffer
		w, record := csv.NewWriter(&out), append([]string{"id"}, columns...)
		if i == 0 {
			_ = w.Write(record) // A Buffer takes every write.
		}
		for _, row := range parts[i] {
			record[0] = row.ID
			for c, name := range columns {
				record[c+1] = row.Cell(name)
			}
			_ = w.Write(record)
		}
		w.Flush()
		texts[i] = out.Bytes()
	})
	return bytes.Join(texts, nil)
}
