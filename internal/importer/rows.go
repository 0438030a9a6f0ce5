package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population"
	"halvard.example/rollcall/internal/population/inventory"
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

// sourceColumn says what a row can speak for, and statedColumn which of its values are the user's word.
const sourceColumn, statedColumn = "source", "stated"

// noteColumn says why a row is opaque. A rehearsal passes over it.
const noteColumn = "# note"

func (r Row) label(k int) string {
	if r.own == nil || k < 0 {
		return ""
	}
	return r.own[k]
}

// Cell returns the text in one column.
func (r Row) Cell(name string) string {
	return cmp.Or(r.label(slices.Index(labelColumns[:], name)), r.Cells[name])
}

// whole returns a copy of the cells, with the id and the labels.
func (r Row) whole() Cells {
	cells := maps.Clone(r.Cells)
	cells["id"] = r.ID
	for k, name := range labelColumns {
		if text := r.label(k); text != "" {
			cells[name] = text
		}
	}
	return cells
}

// MarshalJSON writes the id as one of the cells.
func (r Row) MarshalJSON() ([]byte, error) { return json.Marshal(r.whole()) }

// inParts returns the rows in parts, for all cores to work on.
func (inv *Inventory) inParts() [][]Row { return slices.Collect(slices.Chunk(inv.Rows, 1<<13)) }

// WriteJSON writes what an indenting encoder would, without holding all of it.
func (inv *Inventory) WriteJSON(w io.Writer, indent string) error {
	rest := *inv
	rest.Rows = []Row{}
	frame, err := json.MarshalIndent(rest, "", indent)
	if err != nil {
		return err
	}
	head, tail, _ := bytes.Cut(frame, []byte("]"))
	parts, end := inv.inParts(), "\n"+indent+"]"
	err = parallel.InOrder(context.Background(), len(parts), func(i int) (parallel.Commit, error) {
		list, err := json.MarshalIndent(parts[i], indent, indent)
		return func() error {
			_, err := w.Write(slices.Concat(head, list[1:len(list)-len(end)]))
			head = []byte(",")
			return err
		}, err
	})
	if err == nil {
		_, err = fmt.Fprintf(w, "%s%s\n", end, tail)
	}
	return err
}

// identity is the same for the rows that share their cells.
func (cells Cells) identity() uintptr { return reflect.ValueOf(cells).Pointer() }

// usedColumns returns the headings that any row uses.
func usedColumns(parts [][]Row) []string {
	used := make([]Cells, len(parts))
	parallel.For(len(parts), func(i int) {
		known, all := map[uintptr]bool{}, Row{Cells: Cells{}, own: &labels{}}
		for _, row := range parts[i] {
			if shared := row.Cells.identity(); !known[shared] {
				known[shared] = true
				maps.Copy(all.Cells, row.Cells)
			}
			for k := range labelColumns {
				all.own[k] = cmp.Or(all.own[k], row.label(k))
			}
		}
		used[i] = all.whole()
	})
	columns := slices.Concat([]string{"group"}, population.Fields(),
		[]string{sourceColumn, statedColumn, noteColumn, familyColumn, refetchColumn, queriesColumn},
		[]string{inventory.NoTotals})
	return slices.DeleteFunc(columns, func(name string) bool {
		return !slices.ContainsFunc(used, func(cells Cells) bool {
			_, ok := cells[name]
			return ok
		})
	})
}

// CSV returns the rows under the headings that any of them uses.
func (inv *Inventory) CSV() []byte {
	parts := inv.inParts()
	columns, texts := append([]string{"id"}, usedColumns(parts)...), make([][]byte, 1+len(parts))
	texts[0] = []byte(strings.Join(columns, ",") + "\n")
	parallel.For(len(parts), func(i int) { texts[1+i] = csvOf(parts[i], columns) })
	return bytes.Join(texts, nil)
}

func csvOf(rows []Row, columns []string) []byte {
	var out bytes.Buffer
	var places [len(labelColumns)]int
	for k, name := range labelColumns {
		places[k] = slices.Index(columns, name)
	}
	w, record := csv.NewWriter(&out), make([]string, len(columns))
	records := map[uintptr][]string{}
	for _, row := range rows {
		if copy(record, records[row.Cells.identity()]) == 0 {
			for i, name := range columns {
				record[i] = row.Cells[name]
			}
			records[row.Cells.identity()] = slices.Clone(record)
		}
		record[0] = row.ID
		for k, place := range places {
			if text := row.label(k); text != "" {
				record[place] = text
			}
		}
		_ = w.Write(record) // A Buffer takes every write.
	}
	w.Flush()
	return out.Bytes()
}
