package population

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// csvFormat is an inventory as a spreadsheet saves it.
type csvFormat struct {
	separator rune
	headings  []string
	columns   []int
}

// columnUnnamed has no heading, and so must stay empty.
const columnUnnamed = -2

// start looks for the headings, which may come after a title.
func (f *csvFormat) start(block []byte) (int, *fault.Error) {
	const mostTitleLines = 20
	end, line := 0, 0
	for text := range bytes.Lines(block) {
		if end, line = end+len(text), line+1; line > mostTitleLines {
			break
		}
		for _, f.separator = range ",;\t|" {
			f.headings, _ = f.newReader(text).Read()
			if slices.ContainsFunc(f.headings, func(h string) bool { return strings.EqualFold(strings.TrimSpace(h), "id") }) {
				return end, f.readHeadings(line)
			}
		}
	}
	return 0, fault.BadInputf(`no row of headings with a column "id"`).At("", 1).
		WithFix("start the file with a row such as id,group,software,anchors, and save it as UTF-8")
}

func (f *csvFormat) readHeadings(line int) *fault.Error {
	for i, heading := range f.headings {
		column, err := columnUnnamed, (*fault.Error)(nil)
		if f.headings[i] = strings.TrimSpace(heading); f.headings[i] != "" {
			column, err = columnFor(f.headings[i])
		}
		switch {
		case err != nil:
			return err.At("", line)
		case column >= 0 && slices.Contains(f.columns, column):
			return fault.BadInputf("there are two columns %s", input.Quote(columnNames[column])).At("", line).
				WithFix("remove one")
		}
		f.columns = append(f.columns, column)
	}
	return nil
}

func (f *csvFormat) newReader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = f.separator, -1, true, f.separator != '\t'
	return r
}

// cut finds the last line break outside quotes, which is one with an even number of them before it.
func (f *csvFormat) cut(block []byte) int {
	quote := []byte{'"'}
	quotes := bytes.Count(block, quote)
	for end := len(block); ; {
		lineBreak := bytes.LastIndexByte(block[:end], '\n')
		if quotes -= bytes.Count(block[lineBreak+1:end], quote); quotes%2 == 0 || lineBreak < 0 {
			return lineBreak + 1
		}
		end = lineBreak
	}
}

func (f *csvFormat) rows(block []byte, to *batch) *fault.Error {
	for r := f.newReader(block); ; {
		record, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fault.BadInputf("not valid CSV: %v", syntax.Err).At("", syntax.StartLine).
				WithFix("put quotes around the whole cell, and double each quote inside it")
		}
		line, _ := r.FieldPos(0)
		if err := f.row(record, line, to); err != nil {
			return err.At("", line)
		}
	}
}

func (f *csvFormat) row(record []string, line int, to *batch) *fault.Error {
	for i := range record {
		record[i] = strings.TrimSpace(record[i])
	}
	filled := len(record)
	for filled > 0 && record[filled-1] == "" {
		filled--
	}
	switch {
	case filled == 0 || slices.Equal(record, f.headings):
		return nil
	case filled > len(f.columns):
		return fault.BadInputf("the row has %s, and there are %d headings", display.Plural(filled, "cell"), len(f.columns)).
			WithFix("put quotes around a cell that holds %q", f.separator)
	case len(record) < len(f.columns) && slices.Max(f.columns[len(record):]) >= 0:
		return fault.BadInputf("the row has %s, and there are %d headings",
			display.Plural(len(record), "cell"), len(f.columns)).
			WithFix("end it with %q for each empty cell, or remove it if it is not a resolver", f.separator)
	}
	for i, text := range record[:filled] {
		if text == "" {
			continue
		}
		if f.columns[i] == columnUnnamed {
			return fault.BadInputf("%s is in a column without a heading", input.Quote(text)).
				WithFix("name the column, or # to have it ignored")
		}
		if err := to.setText(f.columns[i], text); err != nil {
			return err
		}
	}
	if isTotal(to.id) {
		return fault.BadInputf("%s looks like a row of totals", input.Quote(to.id)).
			WithFix("remove it, or give the resolver another id")
	}
	return to.endRow(line)
}

// isTotal spots a spreadsheet's last row, which as a resolver would double the users.
func isTotal(id string) bool {
	return slices.ContainsFunc([]string{"total", "totals", "subtotal", "grand total", "sum"}, func(label string) bool {
		return strings.EqualFold(strings.TrimSuffix(id, ":"), label)
	})
}
