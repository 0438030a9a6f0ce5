// Package table reads a few named columns from a file that a spreadsheet has saved.
package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
)

// A Format is a kind of table: rows under headings, perhaps after a title.
type Format struct {
	// Headings are those of the columns that are read. A file may have them in any order, and others too.
	Headings []string
	// Example is a row, for messages.
	Example string
	// IsData reports whether a cell is of a row, and so of no title.
	IsData func(cell string) bool
}

// Read visits each row with its trimmed cells, in the order of Headings. It passes over empty rows, and headings that
// are repeated. The name is only for messages.
func (t Format) Read(name string, text []byte, visit func(line int, cells []string) error) error {
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	r, headings := t.findHeadings(text)
	if r == nil {
		wanted := strings.Join(t.Headings, ",")
		return fault.BadInputf("no row of headings with the columns %s", wanted).At(name, 1).
			WithFix("start the file with %s, and go on like %s", wanted, t.Example)
	}
	columns, cells := t.columnsIn(headings), make([]string, len(t.Headings))
	if line, _ := r.FieldPos(0); t.repeatsHeading(headings) {
		return fault.BadInputf("two columns have the same heading").At(name, line).WithFix("rename or remove one")
	}
	for {
		row, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fault.BadInputf("not valid CSV: %v", syntax.Err).At(name, syntax.StartLine)
		}
		line, _ := r.FieldPos(0)
		if isBlank(row) || slices.Equal(t.columnsIn(row), columns) {
			continue
		}
		if len(row) <= slices.Max(columns) || !isBlank(row[min(len(headings), len(row)):]) {
			return fault.BadInputf("the row has %s, and there are %d headings",
				display.Plural(len(row), "cell"), len(headings)).At(name, line).
				WithFix("give a cell for each, with quotes around one that holds %q", r.Comma)
		}
		for i, column := range columns {
			cells[i] = strings.TrimSpace(row[column])
		}
		if err := visit(line, cells); err != nil {
			return fault.From(err).At(name, line)
		}
	}
}

// findHeadings returns a reader of what follows them, or nil.
func (t Format) findHeadings(text []byte) (*csv.Reader, []string) {
	const mostTitleRows = 20
	isData := func(cell string) bool { return t.IsData(strings.TrimSpace(cell)) }
	for _, separator := range ",;\t|" {
		r := csv.NewReader(bytes.NewReader(text))
		r.Comma, r.FieldsPerRecord = separator, -1
		r.TrimLeadingSpace = separator != '\t'
		for range mostTitleRows {
			row, _ := r.Read() // A title need not be CSV.
			if !slices.Contains(t.columnsIn(row), -1) {
				return r, row
			} else if slices.ContainsFunc(row, isData) {
				break
			}
		}
	}
	return nil, nil
}

// columnsIn returns the place of each heading in a row, or -1.
func (t Format) columnsIn(row []string) []int {
	columns := make([]int, len(t.Headings))
	for i, heading := range t.Headings {
		columns[i] = slices.IndexFunc(row, func(cell string) bool {
			return strings.EqualFold(strings.Trim(cell, " \t\u00a0\ufeff"), heading)
		})
	}
	return columns
}

func (t Format) repeatsHeading(headings []string) bool {
	others := slices.Clone(headings)
	for _, column := range t.columnsIn(headings) {
		others[column] = ""
	}
	return slices.Max(t.columnsIn(others)) >= 0
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }
