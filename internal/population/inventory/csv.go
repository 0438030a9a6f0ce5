package inventory

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"unsafe"

	"halvard.example/rollcall/internal/base/display"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/internal/population/value"
)

// csvFormat is an inventory as a spreadsheet saves it.
type csvFormat struct {
	separator rune
	headings  []string
	columns   []int
	// id is the position of that column, and width the cells that a row needs to reach the last one that is read.
	id, width int
}

// columnUnnamed has no heading, and so must stay empty.
const columnUnnamed = -2

// start looks for the headings, which may come after a title.
func (f *csvFormat) start(block []byte) (int, *fault.Error) {
	const mostTitleLines = 20
	var titles [][]byte
	end := 0
	for text := range bytes.Lines(block) {
		end += len(text)
		if len(titles) == mostTitleLines {
			break
		}
		for _, f.separator = range ",;\t|" {
			f.headings, _ = f.newReader(text).Read()
			f.id = slices.IndexFunc(f.headings, isIDHeading)
			if f.id < 0 {
				continue
			}
			if err := f.readHeadings(len(titles) + 1); err != nil {
				return 0, err
			}
			return end, f.checkTitles(titles)
		}
		titles = append(titles, text)
	}
	return 0, fault.BadInputf(`no row of headings with a column "id"`).At("", 1).
		WithFix("start the file with a row such as id,group,software,anchors, and save it as UTF-8")
}

// byteOrderMark starts each of several files that were joined.
const byteOrderMark = "\ufeff"

func isIDHeading(cell string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark)), "id")
}

// checkTitles refuses a resolver above the headings, where sorting a whole sheet leaves some.
func (f *csvFormat) checkTitles(titles [][]byte) *fault.Error {
	for i, text := range titles {
		b := newBatch(0)
		if f.rows(text, b) != nil || len(b.bounds) == 0 {
			continue
		}
		r := b.sorted()[0]
		resolver := !strings.Contains(r.ID, " ") && strings.ContainsAny(r.ID, "0123456789.")
		for field := range value.Cells(r.Cells) {
			resolver = resolver || field != value.Owner || !strings.Contains(r.ID, " ")
		}
		if resolver {
			return fault.BadInputf("%s looks like a resolver, but is above the headings", input.Quote(r.ID)).
				At("", i+1).
				WithFix("move the headings to the top, or remove this line if it is a title")
		}
	}
	return nil
}

func (f *csvFormat) readHeadings(line int) *fault.Error {
	for i, heading := range f.headings {
		column, err := columnUnnamed, (*fault.Error)(nil)
		f.headings[i] = strings.TrimSpace(heading)
		if f.headings[i] != "" {
			column, err = columnFor(f.headings[i])
		}
		switch {
		case err != nil:
			return err.At("", line)
		case column >= 0 && slices.Contains(f.columns, column):
			return fault.BadInputf("there are two columns %s", input.Quote(ColumnNames[column])).At("", line).
				WithFix("remove one")
		}
		f.columns = append(f.columns, column)
		if column >= 0 {
			f.width = i + 1
		}
	}
	return nil
}

func (f *csvFormat) newReader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma = f.separator
	r.FieldsPerRecord = -1
	r.ReuseRecord = true
	// Cells are trimmed anyway. Only a quote after a space needs the reader to do so, which is slow.
	r.TrimLeadingSpace = f.separator != '\t' && bytes.IndexByte(text, '"') >= 0
	return r
}

// cut finds the last line break outside quotes, which is one with an even number of them before it.
func (f *csvFormat) cut(block []byte) int {
	quote := []byte{'"'}
	quotes := bytes.Count(block, quote)
	for end := len(block); ; {
		lineBreak := bytes.LastIndexByte(block[:end], '\n')
		quotes -= bytes.Count(block[lineBreak+1:end], quote)
		if quotes%2 == 0 || lineBreak < 0 {
			return lineBreak + 1
		}
		end = lineBreak
	}
}

func (f *csvFormat) rows(block []byte, to *batch) *fault.Error {
	if bytes.IndexByte(block, '"') < 0 {
		if f.splitRows(block, to) {
			return nil
		}
		to.begin(to.before)
	}
	return f.parseRows(block, to)
}

// splitRows is parseRows for a block without quotes, and copies none of its text. An error would outlive the block,
// so it only reports whether there is none.
func (f *csvFormat) splitRows(block []byte, to *batch) (sound bool) {
	text := unsafe.String(unsafe.SliceData(block), len(block)) //nolint:gosec // The batch copies what it hands on.
	record, number := make([]string, 0, len(f.columns)), 0
	for line := range strings.Lines(text) {
		record, number = record[:0], number+1
		start := 0
		for i := range len(line) {
			if rune(line[i]) == f.separator {
				record, start = append(record, line[start:i]), i+1
			}
		}
		record = append(record, line[start:])
		if f.row(record, number, to) != nil {
			return false
		}
	}
	return true
}

func (f *csvFormat) parseRows(block []byte, to *batch) *fault.Error {
	quoted := bytes.IndexByte(block, '"') >= 0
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
		if quoted && f.swallowsRows(record) {
			return fault.BadInputf("a quoted cell holds what look like further rows").At("", line).
				WithFix("remove the stray quote on this line, or the line breaks in the cell")
		}
		if err := f.row(record, line, to); err != nil {
			return err.At("", line)
		}
	}
}

func (f *csvFormat) row(record []string, line int, to *batch) *fault.Error {
	for i := range record {
		if cell := record[i]; cell != "" {
			record[i] = strings.TrimSpace(cell)
		}
	}
	filled := len(record)
	for filled > 0 && record[filled-1] == "" {
		filled--
	}
	switch {
	case filled == 0:
		return nil
	case f.id < filled &&
		(isIDHeading(record[f.id]) || f.isHeading(record[f.id]) && slices.ContainsFunc(record, isIDHeading)):
		return f.checkRepeatedHeadings(record[:filled])
	case filled > len(f.columns):
		return fault.BadInputf("the row has %s, and there are %d headings",
			display.Plural(filled, "cell"), len(f.columns)).
			WithFix("put quotes around a cell that holds %q", f.separator)
	case len(record) < f.width:
		return fault.BadInputf("the row has %s, and there are %d headings",
			display.Plural(len(record), "cell"), len(f.columns)).
			WithFix("end it with %q for each empty cell, or remove it if it is not a resolver", f.separator)
	}
	for i, text := range record[:max(filled, f.width)] {
		to.note(f.columns[i], text == "")
		if text == "" {
			continue
		}
		if f.columns[i] == columnUnnamed {
			return fault.BadInputf("%s is in a column without a heading", input.Quote(text)).
				WithFix("name the column, or # to have it ignored")
		}
		if err := to.setCell(f.columns[i], text); err != nil {
			return err
		}
	}
	return to.endRow(line)
}

func (f *csvFormat) isHeading(cell string) bool {
	cell = strings.TrimPrefix(cell, byteOrderMark)
	return slices.ContainsFunc(f.headings, func(h string) bool {
		return len(h) == len(cell) && strings.EqualFold(h, cell)
	})
}

// checkRepeatedHeadings lets files be joined, if they have the same columns.
func (f *csvFormat) checkRepeatedHeadings(record []string) *fault.Error {
	same := len(record) >= f.width && len(record) <= len(f.columns)
	for i := 0; same && i < len(record); i++ {
		heading := strings.TrimPrefix(record[i], byteOrderMark)
		column, err := columnFor(heading)
		same = heading == f.headings[i] || err == nil && column == f.columns[i]
	}
	if !same {
		return fault.BadInputf("these headings differ from the first ones").
			WithFix("give each table as a file of its own")
	}
	return nil
}

// swallowsRows reports whether a record that spans lines would be several whole rows without its quotes.
func (f *csvFormat) swallowsRows(record []string) bool {
	if !slices.ContainsFunc(record, func(cell string) bool { return strings.IndexByte(cell, '\n') >= 0 }) {
		return false
	}
	separator, whole := string(f.separator), 0
	for line := range strings.Lines(strings.Join(record, separator)) {
		if strings.Count(line, separator)+1 >= max(f.width, 2) {
			whole++
		}
	}
	return whole > 1
}
